#pragma once

#include <memory>
#include <optional>
#include <tuple>
#include <vector>

#include "punctual/core/bare_receipts.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/core/drops.hpp"
#include "punctual/core/evidence.hpp"
#include "punctual/core/grant.hpp"
#include "punctual/core/job.hpp"
#include "punctual/core/plant_keys.hpp"
#include "punctual/mesh/coverage.hpp"
#include "punctual/mesh/station_config.hpp"
#include "punctual/wire/links.hpp"

namespace punctual {

/// The most that one gateway's mesh may send another's at once.
inline constexpr std::size_t most_peer_bytes = std::size_t{8} << 20;

/// What the mesh tells the rest of its gateway. These must not call back into the root.
class RootListener {
public:
    virtual ~RootListener() = default;
    /// Most copies are removed before this, but not all, and another gateway may hear the same one.
    virtual void on_arrival(Instant now, const Arrival& arrival) = 0;
    /// Likewise. Their commands may have gone through any gateway.
    virtual void on_bare_receipts(Instant now, const BareReceipts& bare) = 0;
    virtual void on_proof(Instant now, const Proof& proof) = 0;
    /// Some of one valve's, oldest first. It repeats them, to any gateway, until `Root::confirm` has reached it.
    virtual void on_fail_safes(Instant now, const std::vector<FailSafeEvidence>& actions) = 0;
    /// This gateway's way down to a valve: once a second while there is one, and at once when it is lost.
    /// Of several gateways, the one with the least `cost` is best placed to send.
    virtual void on_route_down(Instant now, FlowId flow, const std::optional<PathReport>& path, Duration cost) = 0;
    /// A flow's serials have entered a new block, or a sensor's a new stride of 32. A gateway takes only serials near
    /// the latest that it knows, so pass this to the others' `learn_serial`, and new blocks to this one's next start.
    virtual void on_serial_news(FlowId flow, Serial serial) = 0;
    /// For that gateway's `Root::on_peer`, if their link is up. Only a mesh that is planned needs this and the next.
    virtual void send_to_peer(Address /*gateway*/, ByteView /*bytes*/) {}
    /// Each job is answered by one `Root::on_job_done`, in order.
    virtual void start_job(Job /*job*/) {}  // NOLINT(performance-unnecessary-value-param): an override keeps it.
    /// A few KiB for `Root::on_stored_page` at the next starts. They replace that page, and may be lost.
    virtual void store_page(std::uint16_t /*page*/, ByteView /*bytes*/) {}
};

/// What a reading takes from when a gateway hears it until it is on two disks, and so leaves for the controller.
struct WiredTime {
    Duration mean{};
    Duration deviation{};
};

/// A gateway's place in the mesh: what its next start needs in order to carry on as if it had never stopped.
struct MeshPlace {
    std::vector<Serial> latest_serials;  ///< By flow number.
    std::vector<std::uint8_t> carrier;   ///< In the carrier's own format.

    static auto fields(auto& self) { return std::tie(self.latest_serials, self.carrier); }
};

struct RootConfig {
    StationConfig station;
    Key plant_key{};
};

/// A gateway's side of the mesh: all its radios, and the tags of all flows.
class Root final : public RadioHost {
public:
    Root(Instant now, const RootConfig& config, const std::vector<Radio*>& radios, BootCounter& boot_counter,
         RootListener& listener, DropSink& drops);
    ~Root() override;

    /// Messages of flows that are not listed are dropped. Call it first, and after each change.
    void set_directory(const Directory& directory);
    void set_keys(const PlantKeys& keys);
    /// Nothing if the router can't change keys.
    [[nodiscard]] std::optional<KeyProgress> key_progress() const;
    /// Call it for each page that is on the disk, before any event.
    void on_stored_page(ByteView bytes);
    /// The highest value that its boot counter has reached.
    [[nodiscard]] std::uint64_t boot_count() const;
    /// A root neither sends nor listens before this. If its life began below `first_count`, a new one begins there.
    void go_on_air(Instant now, std::uint64_t first_count);
    /// Whether devices should send here. A root starts with false. Withdrawing moves a whole cell to other
    /// gateways, which takes a second or two, so don't do it for a hiccup.
    void set_serving(Instant now, bool serving);
    /// While it does not serve: whether most devices in earshot have found no other way, and still said so at `since`.
    [[nodiscard]] bool cell_is_stranded(Instant since) const;
    [[nodiscard]] Coverage coverage(Instant now) const;
    /// It stands until the next. A sensor is told when it is next heard.
    void set_grant(const Grant& grant);
    /// Nothing while the gateway has no recent measure of it. It then tells the usual time.
    void set_wired_time(const std::optional<WiredTime>& measured);
    void learn_serial(FlowId flow, Serial serial);
    /// Tells a valve that this action and those reported with it are on two disks, if there is air for that.
    /// `date` is the earliest that the time of day can be.
    void confirm(Instant now, const FailSafeEvidence& last, UtcTime date);
    /// The valve hands it over only before `expires`, and only if it has seen no higher serial.
    /// `expires` must be within `longest_life` of its issue, or a valve that restarts may obey it twice.
    void send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                      Handling handling);

    /// A page of the survey and the plan.
    [[nodiscard]] wire::LinkPage links(Instant now, const wire::LinksWanted& wanted) const;
    /// Whether it holds no command.
    [[nodiscard]] bool idle() const;
    /// Tells the other gateways that this one is about to stop in order, so that they keep its cell for a restart.
    void begin_parting(Instant now);
    /// Has the other gateways start the standby plan for this one, which serves its cell until that start.
    void hand_over(Instant now);
    /// Also true if no standby plan can start.
    [[nodiscard]] bool has_handed_over(Instant now) const;
    /// It may leave out what it had learnt before `since`. `resume` must then be called again, with a place from that
    /// time.
    [[nodiscard]] MeshPlace place(Instant since = Instant::min()) const;
    /// Takes the place of the last start, which must have let go of the radios. Call it before any event.
    /// False if another carrier or release has left it, and then nothing has changed.
    bool resume(Instant now, const MeshPlace& place);

    /// The link to another gateway is up, or down. The two must alternate.
    void on_peer_link(Instant now, Address gateway, bool up);
    void on_peer(Instant now, Address gateway, ByteView bytes);
    void on_job_done(Instant now);

    void on_frame(Instant now, std::size_t radio, const Reception& reception) override;
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    void on_energy(Instant now, std::size_t radio, Channel channel, float dbm) override;
    void on_window_failed(Instant now, std::size_t radio, const WindowFailure& failure) override;
    void on_wakeup(Instant now) override;
    [[nodiscard]] Instant next_wakeup() const override;

private:
    class Logic;
    std::unique_ptr<Logic> logic_;
};

}  // namespace punctual
