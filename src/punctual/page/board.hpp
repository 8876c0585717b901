#pragma once

#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "punctual/controller/gateway_status.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/links/history.hpp"
#include "punctual/report/flow_rows.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::page {

/// One flow during one step of time. Small, since there is one for every flow and step.
struct Slot {
    static constexpr float unknown = std::numeric_limits<float>::quiet_NaN();

    std::uint32_t on_time = 0;
    std::uint32_t missed = 0;
    std::uint32_t timed = 0;  ///< The messages whose delay is known.
    float total_delay_ms = 0;
    float longest_delay_ms = unknown;
    float bound_ms = unknown;
    float budget_left = unknown;
    float commands_per_second = 0;  ///< As the valve's controller states it. A record has the commands themselves.
    std::optional<Address> via;
    std::uint8_t hops = 0;
};

/// A time for which a gateway was in one state, other than working.
struct Spell {
    Address gateway{};
    std::string state;
    std::string reason;
    TrueTime from;
    std::optional<TrueTime> until;  ///< Absent while it lasts.
    bool first_known = false;       ///< Nothing is known of the gateway before it.

    [[nodiscard]] bool lost() const { return state == name(GatewayState::lost); }
    /// Whether the gateway itself needs looking at.
    [[nodiscard]] bool at_fault() const { return state != name(GatewayState::alone); }
};

/// What the plant's list said of a flow from some time on.
struct Listing {
    TrueTime from;
    FlowEntry entry;
    bool listed = true;  ///< If not, `entry` is the nearest in time that was.
};

/// What the page shows: each flow's states, delays and path over the newest steps of time. Older steps are forgotten.
/// Flows are named by their places in the directory, and steps count from time 0.
class Board {
public:
    using Step = std::int64_t;
    static constexpr std::size_t most_changes = 1000;  ///< Of one flow or gateway. The oldest goes first.

    Board(Directory directory, Duration step, std::size_t steps);

    /// Everything keeps its past. What is new begins `now`, unless the directory was empty. What is no longer listed
    /// ends `now`, and follows the rest in `directory()`.
    void set_directory(Directory directory, TrueTime now);
    /// Drops the flows and devices that were removed before the first step, and says whether there were any.
    bool forget_removed();
    /// Makes room for everything up to `time`.
    void advance(TrueTime time);
    /// These three take what falls in a step that is held, and ignore the rest.
    void add_on_time(std::size_t flow, TrueTime sent, std::optional<Duration> delay);
    void add_misses(std::size_t flow, TrueTime sent, std::uint32_t count);
    void add_path(std::size_t flow, const PathRow& path, double commands_per_second = 0);
    /// Never before the last change. What a mark or a loop's loss that is still held began with is kept.
    void add_change(std::size_t flow, report::Change change);
    void add_gateway(const GatewayRow& row);
    /// What a gateway says that it hears each second. It stands until the next.
    void add_load(Address gateway, TrueTime at, double load);
    void add_links(TrueTime at, wire::NodeLinks node) { survey_.add(at, std::move(node)); }
    void set_survey(links::History survey) { survey_ = std::move(survey); }

    [[nodiscard]] const Directory& directory() const { return directory_; }
    [[nodiscard]] Duration step_length() const { return step_; }
    [[nodiscard]] Step first_step() const { return std::max<Step>(0, last_ - std::ssize(totals_) + 1); }
    [[nodiscard]] Step last_step() const { return last_; }
    [[nodiscard]] Step step_of(TrueTime time) const { return time.time_since_epoch() / step_; }
    [[nodiscard]] TrueTime end_of(Step step) const { return TrueTime{(step + 1) * step_}; }
    [[nodiscard]] const links::History& survey() const { return survey_; }

    /// For a step that is held.
    [[nodiscard]] const Slot& slot(std::size_t flow, Step step) const { return flows_[flow].slots[place(step)]; }
    /// The messages of all flows together.
    [[nodiscard]] const Slot& total(Step step) const { return totals_[place(step)]; }
    /// The newest slot up to `step` for which a path was stated, looking back a few seconds at most.
    [[nodiscard]] const Slot& path(std::size_t flow, Step step) const;
    /// In order. The first holds from the start.
    [[nodiscard]] const std::deque<report::Change>& changes(std::size_t flow) const { return flows_[flow].changes; }
    /// What held at the end of `step`. A step of over a second gives its first mark, if it had any, or an incident
    /// could hide in it.
    [[nodiscard]] const report::Change& state(std::size_t flow, Step step) const;
    /// In order. The first holds from the start.
    [[nodiscard]] const std::deque<Listing>& listings(std::size_t flow) const { return flows_[flow].listings; }
    /// What held at the end of `step`.
    [[nodiscard]] const Listing& listing(std::size_t flow, Step step) const;
    /// Each gateway's, in order.
    [[nodiscard]] const std::map<Address, std::deque<Spell>>& spells() const { return spells_; }
    /// The spell that `step` shows, by the same rule as for marks. Of several, the gateway's loss comes first.
    [[nodiscard]] const Spell* spell(Address gateway, Step step) const;
    /// Nothing for a device that states no load of its own.
    [[nodiscard]] std::optional<double> load(Address device, Step step) const;
    /// The times for which it was not on the plant's list, in order.
    [[nodiscard]] const Spans& absences(Address device) const;
    [[nodiscard]] bool is_listed(Address device, Step step) const;
    /// The last step that shows a mark or spell which ended at this time.
    [[nodiscard]] Step last_showing(TrueTime until) const { return step_of(until) - (step_ > 1s ? 0 : 1); }

private:
    struct Flow {
        std::vector<Slot> slots;
        std::deque<report::Change> changes{1};
        std::deque<Listing> listings;
    };

    [[nodiscard]] std::size_t place(Step step) const { return static_cast<std::size_t>(step) % totals_.size(); }
    [[nodiscard]] std::optional<std::size_t> place(TrueTime time) const;
    void relist(std::size_t flow, Listing listing);
    void relist_devices(const Directory& old, TrueTime now);
    void forget_gateway(Address gateway);

    Directory directory_;
    Duration step_;
    Step last_ = 0;
    std::vector<Flow> flows_;
    std::vector<Slot> totals_;
    std::map<Address, std::deque<Spell>> spells_;
    std::map<Address, std::map<Step, double>> loads_;
    std::set<Address> known_gateways_;
    std::map<Address, Spans> absences_;
    links::History survey_;
};

}  // namespace punctual::page
