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
    std::vector<std::uint8_t> first_channels;  ///< As in `GatewayConfig`.
    std::optional<UtcTime> certificate_ends;   ///< Of the gateway's own. Likewise.
    Duration running_for{};                    ///< Of the plant, as in `Pulse`.
    static auto fields(auto& self) {
        return std::tie(self.directory, self.revoked, self.flows_used, self.whole, self.keys, self.first_channels,
                        self.certificate_ends, self.running_for);
    }
};

/// What `apply` waits for between the stages of a change of gateways or channels.
struct ChangeProgress {
    /// Of the lists that the rest holds for. Absent until the gateway has saved them and told its clients.
    std::optional<DirectoryStamp> lists;
    bool serving = false;
    bool whole = false;      ///< As in `PollAnswer`.
    bool caught_up = false;  ///< As in its metrics.
    /// Under a joint quorum: its disk has every checkpoint and revocation that was confirmed under earlier lists.
    bool merged = false;
    bool has_copies = false;             ///< Its disk has all that its peers have offered under these lists.
    bool hears_controllers = false;      ///< Each one with valves that a peer hears.
    std::vector<Address> cells;          ///< The gateways in the mesh's plan.
    std::vector<Address> stranded;       ///< The devices that can't do without the gateway that is leaving.
    std::vector<std::uint8_t> channels;  ///< Those that the whole mesh uses. None while it changes over.
    bool declines_history = false;  ///< The gateway that changes has rows that this one's limits leave no room for.
    bool owes_hop_key = false;      ///< As in `Coverage`.

    bool operator==(const ChangeProgress&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.lists, self.serving, self.whole, self.caught_up, self.merged, self.has_copies,
                        self.hears_controllers, self.cells, self.stranded, self.channels, self.declines_history,
                        self.owes_hop_key);
    }
};

/// What the gateway's disk has. It opens the link, and is sent again whenever it changes.
struct ListsSaved {
    DirectoryStamp directory;
    std::vector<std::string> revoked;
    bool disk_fails = false;  ///< So there is nothing to wait for.
    ChangeProgress progress;
    /// It has started from a backup, and serves nobody until it is sent the revoked names.
    bool unsure = false;

    bool operator==(const ListsSaved&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.directory, self.revoked, self.disk_fails, self.progress, self.unsure);
    }
};

/// For the audit trail: a client has been given a credential.
struct Issued {
    std::string client;
    std::string rights;
    static auto fields(auto& self) { return std::tie(self.client, self.rights); }
};

using FromAdministrator = std::variant<ListsRequest, Revoked, DirectoryUpdate, Renewal, Issued>;
using ToAdministrator = std::variant<Lists, ListsSaved, RenewalState>;

}  // namespace punctual::wire
