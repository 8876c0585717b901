#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/wire/codec.hpp"

// A running gateway's store is copied a page at a time, oldest rows first, so that no reader holds its writer up.
// Entries never change, so it is enough that the last page and the notes are of one instant. The copy then differs from
// the store of that instant only by the entries that were trimmed meanwhile, which its notes no longer list.
namespace punctual {

struct CopyPage {
    /// Where a page begins.
    struct Place {
        LogPosition entry = 0;
        std::uint64_t index_key = 0;
        static auto fields(auto& self) { return std::tie(self.entry, self.index_key); }
    };
    struct Row {
        std::uint64_t key = 0;
        Buffer bytes;
        static auto fields(auto& self) { return std::tie(self.key, self.bytes); }
    };
    struct Note {
        std::string name;
        Buffer bytes;
        static auto fields(auto& self) { return std::tie(self.name, self.bytes); }
    };

    std::vector<Row> entries;
    std::vector<Row> index;
    std::optional<Place> next;  ///< Nothing in the last page, which alone has the next two.
    std::vector<Note> notes;
    std::uint64_t version = 0;
    std::string failure;  ///< Why the store can't be read.
    static auto fields(auto& self) {
        return std::tie(self.entries, self.index, self.next, self.notes, self.version, self.failure);
    }
};

}  // namespace punctual
