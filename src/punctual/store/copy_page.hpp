#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/wire/codec.hpp"

// A running gateway's store is copied a page at a time, oldest rows first, so that no reader holds its writer up.
// Entries never change, and a pack takes the place of its last entry, so the pages miss none that is packed meanwhile.
// It is enough that the last page and the notes are of one instant. The copy then differs from the store of that
// instant only by what was packed or trimmed after it had been copied.
namespace punctual {

struct CopyPage {
    /// Where a page begins.
    struct Place {
        LogPosition entry = 0;
        static auto fields(auto& self) { return std::tie(self.entry); }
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
    std::optional<Place> next;  ///< Nothing in the last page, which alone has the next two.
    std::vector<Note> notes;
    std::uint64_t version = 0;
    std::string failure;  ///< Why the store can't be read.
    static auto fields(auto& self) { return std::tie(self.entries, self.next, self.notes, self.version, self.failure); }
};

}  // namespace punctual
