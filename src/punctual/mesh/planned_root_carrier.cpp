#include <fmt/core.h>

#include "punctual/core/status_timing.hpp"
#include "punctual/mesh/frame/frame_kind.hpp"
#include "punctual/mesh/manage/coordinator.hpp"
#include "punctual/mesh/planned_node.hpp"
#include "punctual/mesh/root_carrier.hpp"
#include "punctual/wire/tagged.hpp"

namespace punctual::mesh {
namespace {

/// The first byte of what goes to a peer.
enum class Addressee : std::uint8_t { joining, coordinator };

/// A gateway that has resumed links with all its peers at once, and then tells them its serials once and not for each.
constexpr Duration time_to_relink = 500ms;

struct SavedPlace {
    /// A place under another air format has a plan that no device can run, and that a gateway would wait on for good.
    static std::string format() { return fmt::format("planned mesh 1, air {}", air_version); }

    std::string name = format();
    Buffer joining;
    Buffer data_plane;
    Buffer coordinator;

    static auto fields(auto& self) { return std::tie(self.name, self.joining, self.data_plane, self.coordinator); }
};

class PlannedRootCarrier final : public PlannedNode<RootCarrier> {
public:
    PlannedRootCarrier(Instant now, const RootCarrierPorts& ports)
        : PlannedNode(now, ports.config, ports.keys, ports.radios, ports.host, ports.tags, ports.drops),
          started_at_(now),
          self_(ports.config.address),
          host_(ports.host),
          coordinator_(now, ports, joining(), data(),
                       [this](Address gateway, ByteView bytes) { send(gateway, Addressee::coordinator, bytes); }) {}

    void set_directory(const Directory& directory) override {
        coordinator_.set_directory(directory);
        joining().set_plant(coordinator_.lists().gateways, coordinator_.lists().devices.size());
        joining().watch(coordinator_.lists().devices);
        joining().set_band(directory.band);
    }
    [[nodiscard]] std::optional<std::uint32_t> hop_renewals() const override { return coordinator_.hop_key().renewals; }
    void on_stored_page(ByteView bytes) override { coordinator_.on_stored_page(bytes); }
    void go_on_air(Instant now, bool /*new_life*/) override {
        const std::vector<Address>& gateways = coordinator_.lists().gateways_ever;
        const RadioGroup group = radio_group(std::ranges::lower_bound(gateways, self_) - gateways.begin());
        joining().go_on_air(now, group, coordinator_.past_epoch());
        coordinator_.go_on_air(group);
    }
    void set_serving(Instant now, bool serving) override {
        data().set_serving(now, serving);
        joining().set_serving(now, serving);
        coordinator_.set_serving(serving);
    }
    /// The other gateways plan for every device that they can reach, so those that still send here have no other way.
    [[nodiscard]] bool cell_is_stranded(Instant since) const override { return data().last_received() >= since; }
    [[nodiscard]] wire::LinkPage links(Instant now, const wire::LinksWanted& wanted) const override {
        return coordinator_.links(now, wanted);
    }
    [[nodiscard]] Coverage coverage(Instant now) const override { return coordinator_.coverage(now); }
    void set_wired_time(const WiredTime& time) override { data().set_wired_time(time); }
    void set_grant(const Grant& /*grant*/) override {}
    void carry(Instant /*now*/, const Grant& grant) override { grants_.push_back(grant); }
    void on_sign_of_life(Address device) override { coordinator_.on_sign_of_life(device); }
    [[nodiscard]] bool idle() const override { return data().queued() == 0; }
    void report_ways_down(Instant now) override {
        data().report_ways_down(now, coordinator_.may_be_deaf(now));
        disown_ways_down(now);
    }

    void submit(Instant now, const Message& message) override {
        coordinator_.on_command(now, message.payload.size());
        PlannedNode::submit(now, message);
    }
    void hand_over(Instant now) override { coordinator_.hand_over(now); }
    [[nodiscard]] bool has_handed_over(Instant now) const override { return coordinator_.has_handed_over(now); }
    void begin_parting(Instant now) override { coordinator_.begin_parting(now); }
    [[nodiscard]] Buffer save(Instant since) const override {
        return tagged::encoded(SavedPlace{
            .joining = joining().save(), .data_plane = data().save(), .coordinator = coordinator_.save(since)});
    }
    bool resume(Instant now, ByteView saved) override {
        const std::optional<SavedPlace> place = tagged::decode<SavedPlace>(saved);
        if (!place || place->name != SavedPlace::format()) return false;
        // An earlier place only adds to its knowledge.
        if (!joining().time()) {
            if (!joining().resume(now, place->joining)) return false;
            data().resume(now, place->data_plane);
        }
        coordinator_.resume(now, place->coordinator);
        relinked_at_ = now + time_to_relink;
        return true;
    }

    void on_peer_link(Instant now, Address gateway, bool up) override {
        joining().on_peer_link(now, gateway, up);
        coordinator_.on_peer_link(now, gateway, up);
        owes_serials_ |= up && data().active() != nullptr;
        share_serials(now);
    }
    void on_peer(Instant now, Address gateway, ByteView bytes) override {
        if (bytes.empty()) return;
        if (bytes.front() == number(Addressee::joining)) joining().on_peer(now, gateway, bytes.subspan(1));
        if (bytes.front() == number(Addressee::coordinator)) coordinator_.on_peer(now, gateway, bytes.subspan(1));
    }

    void on_frame(Instant now, std::size_t radio, const Reception& reception) override {
        if (kind_of(reception.frame) == FrameKind::data) coordinator_.on_traffic(now, reception.frame.body.size());
        if (!std::ranges::binary_search(coordinator_.lists().gateways, reception.frame.source))
            coordinator_.on_device_heard(now);
        PlannedNode::on_frame(now, radio, reception);
    }

    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override {
        if (result.outcome == TransmitResult::Outcome::acknowledged) coordinator_.on_device_heard(now);
        PlannedNode::on_transmit_done(now, radio, result);
    }
    void on_wakeup(Instant now) override {
        for (const Grant& grant : std::exchange(grants_, {})) coordinator_.send_grant(now, grant);
        share_serials(now);
        coordinator_.run(now);
        run_parts(now);
    }
    [[nodiscard]] Instant next_wakeup() const override { return std::min(parts_wakeup(), coordinator_.next_wakeup()); }

private:
    void on_parcel_arrived(Instant now, const Parcel& parcel) override { coordinator_.on_parcel(now, parcel); }
    void send_to_peer(Address gateway, ByteView bytes) override { send(gateway, Addressee::joining, bytes); }
    void send(Address gateway, Addressee addressee, ByteView bytes) {
        Buffer message(1 + bytes.size(), number(addressee));
        std::ranges::copy(bytes, message.begin() + 1);
        host_.send_to_peer(gateway, message);
    }
    void share_serials(Instant now) {
        if (now >= relinked_at_ && std::exchange(owes_serials_, false)) host_.share_serials();
    }
    /// A controller may still hold the ways of this gateway's last start, and send commands along them.
    void disown_ways_down(Instant now) {
        if (now < disown_at_ || now > started_at_ + timing::way_down_life) return;
        disown_at_ = now + timing::way_down_gap / 10;
        const NodePlan* plan = data().active();
        for (const FlowSpec& flow : coordinator_.lists().flows) {
            if (flow.direction == Direction::down &&
                (plan == nullptr || std::ranges::count(plan->routes, flow.id, &CommandRoute::flow) == 0))
                host_.on_route_down(now, flow.id, std::nullopt, {});
        }
    }

    Instant started_at_;
    Instant disown_at_ = started_at_;
    Instant relinked_at_ = Instant::min();
    bool owes_serials_ = false;
    Address self_;
    RootCarrierHost& host_;
    Coordinator coordinator_;
    /// They come while the data plane is taking a frame in, and go at the wake-up that follows.
    std::vector<Grant> grants_;
};

}  // namespace

std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports) {
    return std::make_unique<PlannedRootCarrier>(now, ports);
}

}  // namespace punctual::mesh
