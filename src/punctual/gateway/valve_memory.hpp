#pragma once

#include <map>

#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/plant_clock.hpp"

namespace punctual {

/// Each valve's last receipt, start and few fail-safe actions that this disk has, for clients that did not hear of
/// them. A note has them as of one place in the log, and a start reads the log from there. See journal/valve-state.md.
class ValveMemory {
public:
    struct Ports {
        BatchLog& log;
        const DirectoryKeeper& directory;
        const PlantClock& clock;
        Clients& clients;
    };

    ValveMemory(Instant now, const Notes& found, Store& store, const Ports& ports);

    /// This gateway has heard it and has told its clients, and it is on two disks. Readings are passed over.
    void add(const Arrival& arrival);
    /// An action, or a start. Clients learn of a start only from here.
    void add(Instant now, const wire::HistoryRow& row);
    /// A peer has just heard these.
    void add_copies(Instant now, const wire::Batch& batch) { add_rows(now, batch, true); }
    /// Repair has brought these.
    void add_old(Instant now, const wire::Batch& batch) { add_rows(now, batch, false); }

    /// Whether one of the valve's last few actions has that `FailSafeAnswer::digest_of`.
    [[nodiscard]] bool has_action(FlowId valve, std::uint32_t digest) const;
    /// All that it has of the listed valves.
    [[nodiscard]] wire::FailSafes recall(Instant now) const;
    [[nodiscard]] wire::FailSafes recall_removed(Instant now) const;
    /// By the last lists that had the valve. Zero if none has since this gateway's start.
    [[nodiscard]] Duration last_watchdog(FlowId valve) const;
    /// Tells clients what copies have shown, in case they lack a link to the gateway that heard it, and saves the note.
    void tick(Instant now);

private:
    struct Kept {
        wire::HistoryRow row;
        /// For a receipt the earliest, and for an action the latest, that it can have happened.
        Instant happened;
        /// Otherwise `happened` is only when this start came by it, and its date has to say how much older it is.
        bool is_timed = false;
    };
    struct Valve {
        std::optional<Kept> receipt;
        std::optional<Kept> start;
        std::vector<Kept> actions;  ///< The oldest first.
    };

    [[nodiscard]] bool is_valve(FlowId flow) const;
    [[nodiscard]] bool lists_valves() const;
    [[nodiscard]] Duration age_by_date(Instant now, const wire::HistoryRow& row) const;
    [[nodiscard]] Duration age_of(Instant now, const Kept& kept) const;
    /// A valve that has been replaced has not obeyed its last command, as if it had restarted.
    void note_replacements(Instant now);
    void add_rows(Instant now, const wire::Batch& batch, bool are_fresh);
    /// Returns true for an action or start that is new here, and for a receipt that may have ended a fail-safe.
    bool keep(Kept kept);
    void add_to(wire::FailSafes& known, Instant now, const Valve& valve) const;
    void save(LogPosition complete_to);

    Ports ports_;
    std::map<FlowId, Valve> valves_;
    std::map<FlowId, std::uint64_t> hardware_;  ///< Which device each valve is, by the lists with `stamp_`.
    std::map<FlowId, Duration> watchdogs_;
    wire::DirectoryStamp stamp_;
    std::map<FlowId, Instant> pass_on_at_;
    Instant save_at_;
    LogPosition saved_to_ = 0;
    LogPosition last_end_ = 0;  ///< The log's, when the note was last due.
};

}  // namespace punctual
