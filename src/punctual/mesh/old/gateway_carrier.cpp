#include <map>
#include <set>

#include "punctual/core/status_timing.hpp"
#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/old/place.hpp"
#include "punctual/mesh/old/station.hpp"

namespace punctual::mesh::old {
namespace {

constexpr int checks_per_report = 4;
constexpr Duration route_check_gap = timing::way_down_gap / checks_per_report;
/// What a perfect hop costs a command, to state ranks as times.
constexpr Duration hop_time = 4ms;
/// While all its ways to a valve are failing, a gateway claims this many more, so that another may take over.
constexpr double failing_hops = 6;

class GatewayCarrier final : public RootCarrier {
public:
    GatewayCarrier(Instant now, const RootCarrierPorts& ports)
        : host_(ports.host),
          objections_(ports.tags, ports.drops),
          station_(now, ports.config, Station::Role::root, ports.keys, ports.radios, ports.blocks, ports.drops,
                   [this](Instant at, const Message& message) { host_.on_message(at, message); }),
          check_routes_at_(now) {
        station_.use(objections_);
        station_.use(census_);
        station_.set_on_air(now, false);
    }

    void set_directory(const Directory& directory) override { census_.set_directory(directory); }

    void go_on_air(Instant now, bool new_life) override {
        if (new_life) guard_.begin_epoch();
        station_.set_on_air(now, true);
    }

    void set_serving(Instant now, bool serving) override {
        census_.set_serving(serving);
        topology_.set_serving(now, serving);
    }

    [[nodiscard]] bool cell_is_stranded(Instant since) const override { return census_.is_stranded(since); }

    void set_wired_time(const WiredTime& time) override {
        station_.set_wired_time({to_ms(time.mean) + 0.3, to_ms(time.deviation) * to_ms(time.deviation)});
    }

    void set_grant(const Grant& grant) override {
        grant.state == FlowState::admitted ? void(admitted_.insert(grant.flow)) : void(admitted_.erase(grant.flow));
    }

    void submit(Instant now, const Message& command) override { forwarder_.submit(now, command); }
    void carry(Instant now, const Grant& grant) override { station_.grants().carry(now, grant); }
    [[nodiscard]] bool idle() const override { return forwarder_.idle(); }

    void report_ways_down(Instant now) override {
        if (now < check_routes_at_) return;
        check_routes_at_ = now + route_check_gap;
        const bool report_all = ++checks_ % checks_per_report == 0;
        if (report_all) note_promises(now);
        std::map<FlowId, bool> lost = std::exchange(reachable_, {});
        const Downlinks& downlinks = topology_.downlinks();
        for (const Downlinks::Route& route : downlinks.routes()) {
            const FlowSpec* flow = host_.find_flow(route.flow);
            const Ways ways = downlinks.ways(now, route);
            if (flow == nullptr || flow->direction != Direction::down || ways.empty()) continue;
            const bool failing = !has_open_way(now, ways);
            reachable_[route.flow] = failing;
            const auto before = lost.extract(route.flow);
            if (!before || before.mapped() != failing || report_all) {
                host_.on_route_down(
                    now, route.flow, forwarder_.assess(now, *flow),
                    scaled(hop_time, rank_through(ways.front()) / rank_per_hop + (failing ? failing_hops : 0)));
            }
        }
        for (const auto& [flow, failing] : lost) host_.on_route_down(now, flow, std::nullopt, {});
    }

    [[nodiscard]] Buffer save() const override {
        const std::span<const Neighbour> neighbours = topology_.neighbours().all();
        Place place{.lifetime = guard_.lifetime(),
                    .recent_senders = guard_.recent_senders(),
                    .neighbours = {neighbours.begin(), neighbours.end()}};
        for (const Downlinks::Route& route : topology_.downlinks().routes()) {
            for (const Downlinks::Hop& hop : route.hops) place.ways_down.push_back({route.flow, hop});
        }
        return encoded(place);
    }

    bool resume(Instant now, ByteView saved) override {
        const std::optional<Place> place = punctual::decode<Place>(saved);
        if (!place || place->format != Place::this_format) return false;
        guard_.resume(place->lifetime, place->recent_senders);
        topology_.neighbours().resume(place->neighbours);
        for (const auto& [flow, hop] : place->ways_down) topology_.downlinks().resume(now, flow, hop);
        return true;
    }

    /// Its grants take no appointment's time.
    [[nodiscard]] int readings_for_two_grants() const override { return 0; }
    [[nodiscard]] double busy_share() const override { return std::numeric_limits<double>::infinity(); }
    [[nodiscard]] bool is_too_heavy_for_a_trial(Instant now, const FlowSpec& valve) override {
        if (air_of(valve.payload_bytes) <= scaled(valve.period, most_for_a_trial) || admitted_.contains(valve.id))
            return false;
        const Downlinks& downlinks = topology_.downlinks();
        const Downlinks::Route* route = downlinks.find(valve.id);
        const Ways ways = route != nullptr ? downlinks.ways(now, *route) : Ways();
        return !ways.empty() && ways.front().advert.rank != 0;
    }

    void on_frame(Instant now, std::size_t radio, const Reception& reception) override {
        station_.on_frame(now, radio, reception);
    }
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override {
        station_.on_transmit_done(now, radio, result);
    }
    void on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) override {}
    void on_window_failed(Instant /*now*/, std::size_t /*radio*/, const WindowFailure& failure) override {
        station_.on_window_failed(failure);
    }
    void on_wakeup(Instant now) override { station_.run(now); }
    [[nodiscard]] Instant next_wakeup() const override { return std::min(station_.next_wakeup(), check_routes_at_); }

private:
    /// A relay that this gateway sends to may carry any of them, to or from another gateway.
    void note_promises(Instant now) {
        for (const FlowId id : admitted_) {
            if (const FlowSpec* flow = host_.find_flow(id)) forwarder_.on_promise(now, id, flow->priority);
        }
    }

    RootCarrierHost& host_;
    Objections objections_;
    Census census_;
    std::set<FlowId> admitted_;
    Station station_;
    Forwarder& forwarder_ = station_.forwarder();
    Topology& topology_ = station_.topology();
    FrameGuard& guard_ = station_.guard();
    Instant check_routes_at_;
    std::uint64_t checks_ = 0;
    std::map<FlowId, bool> reachable_;  ///< Whether all its ways are failing for the moment.
};

}  // namespace

std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports) {
    return std::make_unique<GatewayCarrier>(now, ports);
}

}  // namespace punctual::mesh::old
