#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/access/host_lateness.hpp"
#include "punctual/mesh/join/clock_servo.hpp"
#include "punctual/mesh/join/lost_links.hpp"
#include "punctual/mesh/plan/crowd.hpp"

namespace punctual::mesh {

/// What the parts of `Joining` share. Each part has a `run`, which does what is due and returns when to run again.
struct JoinState {
    /// What a node has while it has the time.
    struct Synced {
        Epoch epoch{};
        Timetable timetable;
        ClockEstimate clock;
        Instant since;
        Stamp stamp = 0;
        Instant stamp_rose_at;
        Instant upstream_heard_at;         ///< When a neighbour nearer to the gateways last agreed with this time, or
                                           ///< corrected it.
        bool is_minority = false;          ///< As in `Beacon`.
        bool hears_a_plan = false;         ///< As in `Joining`.
        Address stamp_source = broadcast;  ///< The neighbour that first brought `stamp`.
    };

    JoinState(const StationConfig& config, bool at_gateway, const Key& join_key, SharedRadios& its_radios,
              PlanRunner& its_runner);

    /// Begins to keep this time, in place of any other. The plan goes if it is of another epoch.
    void start_time(Instant now, Epoch epoch, Timetable timetable, const ClockEstimate& clock);
    /// Takes it, unless it has a later one. Returns whether it has.
    bool retune(Instant now, const std::optional<Tuning>& tuning);
    /// Gives `hardware` the timetable's present channels. Returns whether they have changed.
    bool follow_band(Instant now);
    void drop_time(Instant now);
    /// Tells the runner and the owner of a change to `synced`.
    void publish_time(Instant now);
    /// Keeps the time from the runner, which then opens no windows.
    void pause_plan(Instant now, bool paused);

    // These need `synced`.

    [[nodiscard]] NetworkTime network(Instant instant) const { return time->mapping.to_network(instant); }
    [[nodiscard]] Instant local(NetworkTime network) const { return time->mapping.to_local(network); }
    [[nodiscard]] bool is_surveying(Instant now) const { return network(now) < synced->timetable.survey_end(); }
    /// Whether it has the time, and the cold start is over.
    [[nodiscard]] bool is_steady(Instant now) const {
        return synced && (synced->hears_a_plan || network(now) >= synced->timetable.setup_end());
    }
    /// How far from this node's time a neighbour's beacon may be, and be of the present.
    [[nodiscard]] Duration tolerance(Instant now) const;
    /// From then on a device takes it that it has no way to a gateway, unless a newer stamp comes.
    [[nodiscard]] Instant orphaned_at() const;
    /// If the device's plan leads nowhere: a later stamp than this has come round whatever broke the plan.
    [[nodiscard]] std::optional<Stamp> last_doubtful_stamp() const;

    /// Stretches the waits before a node contends. A crowd's links break together, and it can't all react at once.
    [[nodiscard]] double caution() const { return std::max(1.0, crowd / harmless_crowd); }
    [[nodiscard]] Rank rank(Instant now) const;
    /// The plan's parent, or without a plan the neighbour with the cheapest way.
    [[nodiscard]] std::optional<Address> parent() const;
    [[nodiscard]] const Link* planned_link(Address neighbour) const;
    /// How long before its first bit a timed frame is ordered.
    [[nodiscard]] Duration lead() const { return timing.turn + 2 * timing.tick + lateness.allowance(); }
    [[nodiscard]] bool has_hop_key(Instant now) const { return !runner.state_clock({}, now).empty(); }
    /// As `PlanRunner::next_gap`, with or without a plan.
    [[nodiscard]] Instant next_gap(std::size_t radio, Instant from, Duration length) const;
    /// False if this radio's one pending window is taken.
    bool open_window(Instant now, std::size_t radio, const ReceiveWindow& window);
    /// At full power.
    Transmission transmission(const JoinFrame& contents, Address to, Channel channel);
    /// One assessment and no backoff, so that the host knows when the radio is taken. A channel that has been found
    /// busy several times has a crowd or an interferer, and only what is ever louder then counts.
    [[nodiscard]] Csma assessment(int times_busy) const;

    const Address self;
    const bool is_gateway;
    Hardware hardware;  ///< Its channels are those that the plant was last known to use.
    const Timing timing;
    const JoinCodec codec;
    SharedRadios& radios;
    PlanRunner& runner;
    Random random;
    HostLateness lateness;

    std::optional<Synced> synced;
    std::optional<SharedTime> time;      ///< As last published.
    std::optional<Epoch> last_epoch;     ///< Stays when the time is lost.
    std::vector<NeighbourTable> tables;  ///< One for each radio.
    LostLinks lost;
    FadingRate sweeps_heard{64 * timing.cycle()};  ///< Neighbours' calls to all.
    std::optional<GatewayRadios> gateway;          ///< Once a gateway is on the air.
    double crowd = 0;                              ///< Nodes in earshot, for each channel.
    bool serving = true;
    Instant wakeup = never;  ///< When the parts next run. An event brings it forward.

private:
    bool plan_is_paused_ = false;
    std::uint8_t sequence_;
    std::vector<Instant> windows_end_;  ///< For each radio.
};

}  // namespace punctual::mesh
