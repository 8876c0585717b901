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
///
/// They also keep it in memory for as long as its receipt can come, which may be without the payload.
class CarriedCommands {
public:
    /// No receipt is of a command that is older than this, and none is kept for longer on a receipt's account.
    static constexpr Duration longest_memory = longest_life + 3s;

    struct Ports {
        BatchLog& log;
        Ring& ring;
        Wire& wire;
        Replicator& replicator;
        const Clients& clients;
    };

    CarriedCommands(Instant now, const Notes& notes, const Ports& ports);

    /// Call it before the command goes to the mesh.
    void add(Instant now, const Clients::Client& issuer, const FlowSpec& flow, wire::HistoryRow row);
    void add_copy(Instant now, wire::CarriedCommand command);
    /// Keeps a command of which a peer has told, and which is not this gateway's to store.
    void learn(Instant now, const wire::HistoryRow& row);
    /// Null if it is not known. Of several commands with that serial, it is the one that was learnt last.
    [[nodiscard]] const Payload* payload_of(FlowId flow, Serial serial) const;
    [[nodiscard]] wire::KnownCommands answer(const wire::CommandsWanted& wanted) const;
    /// Call it at each beat.
    void tick(Instant now);
    /// The disk is about to be closed.
    void close(Instant now);
    /// Those that have come since then, and that their controllers have not written. The next start has to keep them.
    [[nodiscard]] const std::vector<wire::CarriedCommand>& unsaved() const { return unsaved_; }

private:
    struct Carried {
        std::optional<std::uint64_t> controller;  ///< As in its `Hello`. None if the command is from before this start.
        std::optional<Instant> sent_by;           ///< On that controller's clock.
        Instant forget_at;                        ///< At the earliest.
        Instant store_at;                         ///< Unless its controller has written its row by then.
        bool has_row = false;                     ///< In history.
        wire::HistoryRow row;
    };
    using Commands = std::multimap<std::pair<FlowId, Serial>, Carried>;
    using Page = std::vector<Commands::iterator>;

    Commands::iterator keep(Carried command);
    void send_to_peers(Instant now, const wire::CarriedCommand& command);
    void save_new_page();
    void forget_old(Instant now, Page& page);

    Ports ports_;
    Commands commands_;
    Page learnt_;  ///< Those that are in no note.
    Page new_page_;
    /// Each has the commands of one beat, and is written once, as the note of that name.
    std::map<std::string, Page> pages_;
    bool is_closed_ = false;
    std::vector<wire::CarriedCommand> unsaved_;
};

}  // namespace punctual
