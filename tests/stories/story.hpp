#pragma once

#include <gtest/gtest.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/swarm/checked_run.hpp"

namespace punctual {

inline constexpr FlowSpec reading{.period = 250ms, .deadline = 250ms, .q = 0.95};
inline constexpr FlowSpec fast_reading{.period = 50ms, .deadline = 250ms, .q = 0.95};
inline constexpr FlowSpec command{.direction = Direction::down, .period = 250ms, .deadline = 250ms, .q = 0.95};

/// Builds a plant on a grid, plays faults on it, and at the end checks every promise as the swarm does.
///
/// Signals fade so fast here that the grid fixes the links: one step is a good link, a diagonal is a poor one, and two
/// steps are none.
class Story : public testing::Test, protected sim::Tap, private RowSink {
protected:
    Story();

    std::size_t gateway(double x, double y) { return builder_.add_device(Role::gateway, at_steps(x, y)); }
    std::size_t repeater(double x, double y) { return builder_.add_device(Role::repeater, at_steps(x, y)); }
    /// A new device with one flow.
    FlowId flow(double x, double y, const FlowSpec& spec);
    RadioSettings& radio() { return builder_.plant.radio; }
    Hardware& hardware() { return builder_.plant.radio.hardware; }
    /// Two gateways at (0, 0).
    void two_gateways();
    /// A gateway at each of three corners, and a flow at every other point, of which each fifth is a valve's.
    std::vector<FlowId> grid(int side);
    void happens(Duration at, Duration lasts, decltype(Event::what) what);

    /// Ends the building. Time starts to move with the first `run_until` or `end`.
    sim::Simulation& begin(Duration duration);
    void run_until(Duration time) { run_->simulation().run_until(TrueTime{time}); }
    /// Expects every promise to have been kept.
    swarm::Outcome end();
    /// Like `end`, but counts the flows that break the rule `not_readmitted`, for a gate on seeds to judge.
    double end_and_count_late_returns();

    [[nodiscard]] std::size_t device_of(FlowId flow) const;
    [[nodiscard]] const std::vector<swarm::Ledger::Message>& messages(FlowId flow) const;
    /// The share that was handed over, of what a controller or device sent in this time.
    [[nodiscard]] double arrived(FlowId flow, Duration from, Duration until,
                                 swarm::Party issuer = swarm::Party::primary) const;
    [[nodiscard]] double least_arrived(const std::vector<FlowId>& flows, Duration from, Duration until) const;
    /// Whether it was admitted throughout.
    [[nodiscard]] testing::AssertionResult held(FlowId flow, Duration from, Duration until) const;
    /// The second from which all were admitted without a break until `until`, or `until` itself if one was marked then.
    [[nodiscard]] double held_from(const std::vector<FlowId>& flows, Duration until) const;
    [[nodiscard]] FlowStatus status(FlowId flow);
    [[nodiscard]] swarm::CheckedRun& run() { return *run_; }

    swarm::Trial trial;  ///< Its plant is filled in by `begin`.
    Random random{1};

private:
    struct Change {
        Duration at;
        std::string state;
        std::string reason;
    };

    /// Shows the report of a story that has failed.
    void TearDown() override;
    swarm::Outcome finish();
    static Position at_steps(double x, double y);
    void add(const StatusRow& row) override;
    void add(const MessageRow& /*row*/) override {}
    void add(const PathRow& /*row*/) override {}
    void add(const StoredRow& /*row*/) override {}

    sim::PlantBuilder builder_;
    std::map<FlowId, std::vector<Change>> changes_;
    std::optional<swarm::CheckedRun> run_;
    std::string report_;
};

}  // namespace punctual
