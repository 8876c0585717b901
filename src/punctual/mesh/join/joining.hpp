#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/shared_radios.hpp"
#include "punctual/mesh/plan/plan_runner.hpp"
#include "punctual/mesh/plan/survey.hpp"
#include "punctual/mesh/plan/tuning.hpp"
#include "punctual/mesh/station_config.hpp"

namespace punctual::mesh {

/// The last time that a parent's signal rose or fell for good.
struct SignalStep {
    Address parent{};
    Instant at = Instant::min();
};

/// Names one run of network time, from 0. Gateways that start with no peer's time draw a new one.
enum class Epoch : std::uint32_t {};

struct SharedTime {
    Epoch epoch{};
    ClockMapping mapping;
    std::optional<Tuning> tuning;
};

/// What a gateway's disk says of the last epoch that had a plan.
struct PastEpoch {
    Epoch epoch{};
    Key hop_key{};
    double rate = 1;  ///< As in this gateway's `ClockMapping`.
};

/// How many parcels a node has dropped, by reason.
struct ParcelDrops {
    std::uint64_t copies = 0;
    std::uint64_t no_room = 0;
    std::uint64_t unanswered = 0;  ///< The next node took none of many tries.
    std::uint64_t expired = 0;     ///< It waited too long, or its epoch ended.
    std::uint64_t astray = 0;      ///< It went round a loop, or its route does not lead through this node.
};

/// These may call back into `Joining`.
class JoiningListener {
public:
    virtual ~JoiningListener() = default;
    /// A parcel's journey ends here: one going up at a gateway, or one going down at its device.
    virtual void on_parcel_arrived(Instant now, const Parcel& parcel) = 0;
    /// Only at a device that has missed the survey, has no plan, and is in no crowd: a neighbour is probing its links.
    virtual void on_probed(Instant /*now*/) {}
    /// Only at a gateway. As `RootCarrierHost::send_to_peer`; the peer's `Joining::on_peer` is given them.
    virtual void send_to_peer(Address /*gateway*/, ByteView /*bytes*/) {}
};

/// What a node does with or without a plan: it finds and keeps network time, sends and hears beacons, measures its
/// links, and moves parcels. It gives the `PlanRunner` its time, and calls `abandon` when the epoch changes.
///
/// Its owner passes events in, and then calls `run`.
class Joining final : public ParcelHandler {
public:
    /// A device's is on the air from `now`. A gateway's is from `go_on_air`.
    Joining(Instant now, const StationConfig& config, bool is_gateway, const Key& join_key, SharedRadios& radios,
            PlanRunner& runner, JoiningListener& listener);
    ~Joining() override;

    /// For beacons, and frames of `FrameKind::joining`.
    void on_frame(Instant now, std::size_t radio, const Reception& reception);
    void on_energy(Instant now, std::size_t radio, Channel channel, float dbm);
    void on_parcel(Instant now, const Parcel& parcel) override;
    void on_returned(Instant now, const Parcel& parcel) override;
    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

    [[nodiscard]] const std::optional<SharedTime>& time() const;
    /// When this node will have measured enough of its links for a plan, and parcels can travel: at the end of a cold
    /// start's survey, or for a node that came later, once it has heard its neighbours. `never` while that is unknown.
    [[nodiscard]] Instant surveyed_at() const;
    /// Over how long a time devices should spread their reports from `surveyed_at` on. Zero for one that came later.
    [[nodiscard]] Duration report_spread() const;
    /// Whether a beacon of the present epoch has shown that its sender has started a plan.
    [[nodiscard]] bool hears_a_plan() const;
    /// One for each radio, with the links that matter most to a plan first.
    [[nodiscard]] std::vector<RadioSurvey> survey(Instant now) const;
    /// A node that has no plan measures its links and the noise. That takes a few seconds, in which
    /// `surveyed_at` is unknown again.
    void survey_late(Instant now);
    /// The same for a device whose neighbours may all have changed. It drops its plan, and what it has measured.
    void start_afresh(Instant now);
    /// A device calls all its neighbours.
    void search(Instant now);
    /// The least time between its searches. It is zero unless many neighbours search too.
    [[nodiscard]] Duration search_gap(Instant now) const;
    /// A device's survey, with only the neighbours whose beacons have shown a way to a serving gateway since then.
    [[nodiscard]] RadioSurvey ways_up(Instant now, Instant since) const;
    /// By how much a crowd stretches the waits before the node contends. At least 1.
    [[nodiscard]] double caution() const;
    /// When the noise in the survey last changed.
    [[nodiscard]] Instant noise_changed_at() const;
    /// As `HearingCheck::mended_at`.
    [[nodiscard]] Instant hearing_mended_at() const;
    [[nodiscard]] SignalStep signal_step() const;
    [[nodiscard]] const LinkLosses& losses() const;
    /// When a link was last lost, or found mended.
    [[nodiscard]] Instant losses_changed_at() const;

    /// A parcel that starts here. It is dropped if `backlog` is at the hardware's `queue_messages` for a device, or at
    /// `most_gateway_backlog`.
    void send(Instant now, const Parcel& parcel);
    /// The parcels that wait to contend.
    [[nodiscard]] std::size_t backlog() const;
    static constexpr std::size_t most_gateway_backlog = 1024;
    [[nodiscard]] const ParcelDrops& drops() const;

    // Only at a gateway.

    /// `gateways` are all that are listed, this one too. The number of devices sets the length of a cold start.
    void set_plant(const std::vector<Address>& gateways, std::size_t devices);
    /// While a plan runs, it listens for the beacons of these sorted devices in its free time.
    void watch(std::vector<Address> devices);
    /// What has come of that since the last call, oldest first.
    std::vector<Sighting> take_sightings();
    /// The mesh changes to these channels at a time that its beacons announce.
    void set_band(const ChannelList& band);
    /// It joins each radio to its address in this group. If no peer has the time, it first asks the devices for that of
    /// the `past` epoch.
    void go_on_air(Instant now, RadioGroup group, const std::optional<PastEpoch>& past = {});
    /// Whether it has asked them, and so no gateway has kept running.
    [[nodiscard]] bool has_asked_devices() const;
    /// One that does not serve still keeps time and sends parcels down, but draws no parcels up.
    void set_serving(Instant now, bool serving);
    /// Makes all linked gateways end the epoch. The next one begins with a survey.
    void start_again(Instant now);
    void on_peer_link(Instant now, Address gateway, bool up);
    void on_peer(Instant now, Address gateway, ByteView bytes);
    /// As in `RootCarrier`.
    [[nodiscard]] std::vector<std::uint8_t> save() const;
    bool resume(Instant now, ByteView saved);

    void list_hot_memory(HotMemory& hot) const;

private:
    class Logic;
    std::unique_ptr<Logic> logic_;
};

}  // namespace punctual::mesh
