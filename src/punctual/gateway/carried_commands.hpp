#pragma once

#include <map>

#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/replicator.hpp"

namespace punctual {

/// A controller writes a command's row only once it knows the outcome, and may be killed or cut off before then, with
/// or without the gateway that carried the command. So that gateway first sends a copy to two peers, and waits for
/// neither. All three note it on their disks at their next beat, and forget it once the controller has said that the
/// row is written. They store it in history only if the controller falls silent or is too long about that, or if they
/// find the note at a start.
/// See journal/carried-commands.md.
class CarriedCommands {
public:
    struct Ports {
        BatchLog& log;
        Ring& ring;
        Wire& wire;
        Replicator& replicator;
        const Clients& clients;
    };

    CarriedCommands(const Notes& notes, const Ports& ports);

    /// Call it before the command goes to the mesh.
    void add(Instant now, const Clients::Client& issuer, const FlowSpec& flow, wire::HistoryRow row);
    void add_copy(Instant now, wire::CarriedCommand command);
    /// Call it at each beat, and before the disk is closed.
    void tick(Instant now);

private:
    struct Carried {
        std::optional<std::uint64_t> controller;  ///< As in its `Hello`. None if the command is from before this start.
        std::optional<Instant> sent_by;           ///< On that controller's clock.
        Instant forget_at = Instant::min();       ///< At the earliest.
        Instant store_at;                         ///< Unless its controller has written its row by then.
        bool has_row = false;                     ///< In history.
        wire::HistoryRow row;
    };
    using Page = std::vector<Carried>;

    void send_to_peers(Instant now, const wire::CarriedCommand& command);
    void save_new_page();

    Ports ports_;
    Page new_page_;
    /// Each has the commands of one beat, and is written once, as the note of that name.
    std::map<std::string, Page> pages_;
};

}  // namespace punctual
