#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/shared_radios.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/plan/plan_runner.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {

/// Follows a node's plan: it queues messages, picks each one's next hop by the bound, and sends and receives in slots.
///
/// Its owner passes events in, and then calls `run`. The methods that have no comment are `Carrier`'s and
/// `RootCarrier`'s, under their contracts.
class DataPlane final : public PlanRunner {
public:
    /// A device's.
    DataPlane(Instant now, const StationConfig& config, SharedRadios& radios, ParcelHandler& parcels,
              CarrierListener& listener, DropSink& drops);
    /// A gateway's. Neither kind touches its radios or calls `parcels` before it has a plan.
    DataPlane(Instant now, const StationConfig& config, SharedRadios& radios, ParcelHandler& parcels,
              RootCarrierHost& host, TagJudge& tags, DropSink& drops);
    ~DataPlane() override;

    /// For `FrameKind::data` and `FrameKind::clock`.
    void on_frame(Instant now, std::size_t radio, const Reception& reception);
    /// A frame has come outside the plan. For a while acknowledgements have full power, since the planned power reaches
    /// only the planned senders. Polls pause too.
    void on_contender(Instant now);
    /// Whether the frame is for another node. A polled device hears those too, since a poll may ride in them.
    [[nodiscard]] bool is_overheard(const Frame& frame) const;
    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

    void submit(Instant now, const Message& message);
    [[nodiscard]] std::size_t queued() const;
    /// As in `HopGuard`.
    [[nodiscard]] const KeyMarks& key_marks() const;

    // Only at a device.

    std::optional<PathReport> assess(Instant now, const FlowSpec& flow, const Offered& offered);
    [[nodiscard]] bool warns_of_way_up(Instant now) const;
    [[nodiscard]] bool is_shaky(Instant now) const;
    [[nodiscard]] bool is_crowded() const;
    [[nodiscard]] bool has_waiting(FlowId flow, Instant since) const;

    // Only at a gateway.

    /// While it does not serve, it reports no way down, and its acknowledgements send devices to their other ways.
    void set_serving(Instant now, bool serving);
    void set_wired_time(const WiredTime& time);
    /// With `withdraws`, it reports that it has none.
    void report_ways_down(Instant now, bool withdraws = false);
    /// When it last accepted a frame with messages.
    [[nodiscard]] Instant last_received() const;
    /// Its life clock and its neighbours'. Its owner saves the plan, and calls `adopt` after `resume`.
    [[nodiscard]] std::vector<std::uint8_t> save() const;
    bool resume(Instant now, ByteView saved);

    void set_time(Instant now, const std::optional<ClockMapping>& time) override;
    void adopt(Instant now, Assignment assignment) override;
    void set_crowd(double nodes) override;
    void expect(std::span<const Address> neighbours) override;
    [[nodiscard]] std::vector<WantedClock> wanted_clocks(Instant now) const override;
    [[nodiscard]] std::vector<Address> missing_clocks(Instant now) const override;
    [[nodiscard]] Instant wayless_since() const override;
    [[nodiscard]] Instant parentless_since() const override;
    void doubt_parent(Instant now) override;
    void mark_dead_end() override;
    void close_windows(bool closed) override;
    void abandon(Instant now) override;
    [[nodiscard]] const NodePlan* active() const override;
    [[nodiscard]] Instant cut_off_since() const override;
    [[nodiscard]] BrokenLinks broken_links() const override;
    [[nodiscard]] CleanRun clean_run() const override;
    [[nodiscard]] Instant next_gap(std::size_t radio, Instant from, Duration length) const override;
    bool carry(Instant now, const Parcel& parcel) override;
    [[nodiscard]] ClockStatement state_clock(ByteView beacon, Instant first_bit) const override;
    bool take_clock(const Reception& reception, ByteView beacon, ByteView statement) override;

    void list_hot_memory(HotMemory& hot) const;

private:
    class Logic;
    std::unique_ptr<Logic> logic_;
};

}  // namespace punctual::mesh
