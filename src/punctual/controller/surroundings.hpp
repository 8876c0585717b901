#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <variant>
#include <vector>

#include "punctual/controller/controller.hpp"
#include "punctual/controller/explain/mirror.hpp"
#include "punctual/controller/explain/outages.hpp"
#include "punctual/controller/explain/roster.hpp"
#include "punctual/controller/history/note_writer.hpp"
#include "punctual/controller/promise/grant_writer.hpp"
#include "punctual/controller/promise/pool.hpp"
#include "punctual/controller/promise/silence_watch.hpp"
#include "punctual/controller/standby/others.hpp"
#include "punctual/controller/standby/owner_views.hpp"
#include "punctual/controller/wired_delays.hpp"

namespace punctual::control {

struct DirectoryChange {};

/// A reading that is counted as on time. If a listener before it blocks past `expires`, it is a miss after all.
struct DueReading {
    Reading reading;
    bool withheld = false;
};

/// A controller of 0.2.0 left no date of its exit, but it exited less than `period` after this reading was sent.
struct ExitBound {
    Duration period{};
    FlowId flow{};
    Serial serial = 0;

    auto operator<=>(const ExitBound&) const = default;
};

/// A callback that is put off until the controller's state is consistent, since a listener may call back.
using Notice =
    std::variant<DueReading, FlowStatus, GatewayStatus, CommandResult, ChargeChange, FailSafe, DirectoryChange>;

/// What all the flows of one controller share.
struct Surroundings {
    ControllerConfig config;
    DropSink& drops;
    GatewayLinks gateways;
    Instant now;
    Instant started;
    /// The plant has run since then at least.
    Instant cold_start = started;
    /// This machine's time of day less the clock's reading.
    Duration day_offset{};
    /// Set while the controller catches up after a pause that outlasted every lease.
    bool thawing = false;
    /// The last pause that was long enough to make the gateways seem lost, and when it ended.
    Duration stall{};
    Instant stall_ended = long_ago;
    /// The same for every flow, so it is worked out once.
    Cause gateway_trouble = Cause::no_gateway;
    /// It writes the history of status: a primary, or a standby that is in charge of a valve or alone.
    bool keeper = config.role == ControllerRole::primary;
    /// When it last took a valve, or came back to the gateways without one. Until then, another may have been in
    /// charge.
    Instant took_over = long_ago;
    /// Set in a standby, or a primary that was away, that has no valve. It takes on the account of any that stops.
    bool stands_by = config.role == ControllerRole::standby;
    Roster roster;
    GatewayWatch gateway_states;
    WiredDelays wired_delays;
    Outages outages;
    StatusFeed feed;
    Others others;
    OwnerViews owners;
    Pools pools;
    NoteWriter notes;
    GrantWriter grants;
    std::vector<Notice> notices;
    /// The flows whose last reading did not reach every listener.
    std::set<FlowId> withholding;
    /// The sensors that wait for their turn to ask the gateways' disks.
    std::deque<FlowId> awaiting_rows;
    /// The closest bound on each exit that the gateways' disks have yet to date, by controller.
    std::map<std::uint64_t, ExitBound> undated_exits;
    /// The flows whose checkpoints are out of date, once each, by direction.
    std::array<std::vector<FlowId>, 2> unsaved;
    /// A flow waits for its checkpoint, which should not wait for the next beat.
    bool checkpoint_awaited = false;
    /// When the oldest checkpoint was sent that no majority has answered for.
    Instant saving_since = never;
    /// What a majority's disks may add to the time until a checkpoint is confirmed, or a receipt comes.
    Duration disk_wait{};
    /// Commands that have no outcome yet, and so no row.
    std::size_t commands_in_flight = 0;
    /// Set as the controller winds up: it takes no valve any more, and awaits no receipt beyond this.
    Instant last_receipt = never;
    std::string handshake_refusal{};  ///< See `Controller::set_handshake_refusal`.

    NumberSet deferred{};  ///< The sensors, if the config `defers_sensors`.

    /// Whether this controller writes the flow's changes of status, whatever other controllers do.
    [[nodiscard]] bool keeps(FlowId flow) const { return keeper && !deferred.contains(number(flow)); }
    /// Only the keeper writes to the history, but this controller may be about to become it.
    void note(wire::HistoryRow row) {
        const bool is_own = row.kind == wire::RowKind::status ? keeps(row.flow) : keeper;
        is_own ? notes.add(std::move(row)) : notes.set_aside(std::move(row));
    }
    /// Why the gateways turn this controller away, if they do.
    [[nodiscard]] std::string refusal() const {
        const std::optional<Address> gateway = gateways.refuser(now);
        return gateway ? roster.name(*gateway) + " says that " + gateways.refusal(now, *gateway) : handshake_refusal;
    }
    /// So many links have closed that the gateways may tell a successor that this controller has stopped.
    [[nodiscard]] bool may_seem_stopped() const {
        const Quorum& quorum = gateways.quorum();
        return quorum.voters().size() > 1 && quorum.may_be_majority([this](Address gateway) {
            return gateways.find(gateway) == nullptr && !gateways.has_parted(gateway);
        });
    }
    /// The link to the gateway that the device was last heard through, if there is one.
    [[nodiscard]] const GatewayLink* gateway_of(Address device) const {
        const std::optional<Address> gateway = outages.gateway_of(device);
        return gateway ? gateways.find(*gateway) : nullptr;
    }
    /// The link to the flow's gateway. A valve's is its `way_down`.
    [[nodiscard]] const GatewayLink* gateway_of(const FlowSpec& flow, std::optional<Address> way_down) const {
        return way_down ? gateways.find(*way_down) : gateway_of(flow.device);
    }
    [[nodiscard]] bool observer() const { return config.role == ControllerRole::observer; }
    /// The gateways', by which history is dated.
    [[nodiscard]] UtcTime time_of_day(Instant at) { return notes.date(at, day_offset, now, gateways); }
    [[nodiscard]] UtcTime own_time_of_day(Instant at) const { return UtcTime{at.time_since_epoch() + day_offset}; }
};

}  // namespace punctual::control
