#pragma once

#include "punctual/wire/replication.hpp"

// What the holder of a plant's authority and a gateway say to each other: `provision`, `apply` and `credential` read
// the lists and the revoked clients from enough gateways to meet every majority, and write them to a majority.
namespace punctual::wire {

/// Asks for `Lists`.
struct ListsRequest {
    static auto fields(auto& /*self*/) { return std::tie(); }
};

struct Lists {
    Directory directory;
    std::vector<std::string> revoked;
    /// Flows below this number may have history, even if no list remembers their names.
    std::uint32_t flows_used = 0;
    bool whole = false;  ///< As in `PollAnswer`.
    PlantKeys keys;
    static auto fields(auto& self) {
        return std::tie(self.directory, self.revoked, self.flows_used, self.whole, self.keys);
    }
};

/// What the gateway's disk has. It opens the link, and is sent again whenever it changes.
struct ListsSaved {
    DirectoryStamp directory;
    std::vector<std::string> revoked;
    bool disk_fails = false;  ///< So there is nothing to wait for.

    bool operator==(const ListsSaved&) const = default;
    static auto fields(auto& self) { return std::tie(self.directory, self.revoked, self.disk_fails); }
};

using FromAdministrator = std::variant<ListsRequest, Revoked, DirectoryUpdate, Renewal>;
using ToAdministrator = std::variant<Lists, ListsSaved, RenewalState>;

}  // namespace punctual::wire
