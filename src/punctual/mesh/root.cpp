#include "punctual/mesh/root.hpp"

#include <map>
#include <set>

#include "punctual/mesh/admission/grant_issuer.hpp"
#include "punctual/mesh/ends/sink.hpp"
#include "punctual/mesh/place.hpp"
#include "punctual/mesh/station.hpp"
namespace punctual {

using namespace mesh;

namespace {

constexpr Duration route_check_gap = 250ms;
constexpr int checks_per_report = 4;
/// What a perfect hop costs a command, to state ranks as times.
constexpr Duration hop_time = 4ms;
/// While all its ways to a valve are failing, a gateway claims this many more, so that another may take over.
constexpr double failing_hops = 6;

}  // namespace

class Root::Logic {
public:
    Logic(Instant now, const RootConfig& config, const std::vector<Radio*>& radios, BootCounter& boot_counter,
          RootListener& listener, DropSink& drops)
        : blocks_(boot_counter),
          sink_(config.plant_key, listener, drops,
                [this](Instant at, const Grant& held) { grants_.on_held(at, held); }),
          objections_(sink_, drops),
          station_(now, config.station, Station::Role::root, derive_keys(config.plant_key, config.station.address, 0),
                   radios, blocks_, drops, [this](Instant at, const Message& message) { on_message(at, message); }),
          listener_(listener),
          drops_(drops),
          clock_ppm_(config.station.hardware.clock_ppm),
          check_routes_at_(now) {
        station_.use(objections_);
        station_.use(census_);
        station_.set_on_air(now, false);
    }

    void go_on_air(Instant now, std::uint64_t first_count) {
        if (first_count > blocks_.first()) {
            blocks_.begin_again(first_count);
            station_.guard().begin_epoch();
        }
        station_.set_on_air(now, true);
    }

    void send_command(Instant now, FlowId id, Serial serial, const Payload& payload, Instant expires,
                      Handling handling) {
        const Sink::Flow* flow = sink_.find(id);
        if (flow == nullptr || flow->spec.direction != Direction::down) {
            drops_.on_drop(id, DropReason::no_route);
            return;
        }
        sink_.note_serial(id, serial);
        // The clocks that count its life down may all run slow.
        const Duration life = scaled(std::min(expires - now, longest_life), 1 - 2e-6 * clock_ppm_);
        const bool spare = (grants_.grant(id).spare && !handling.promised) || is_too_heavy_for_a_trial(now, flow->spec);
        Message command = make_message(spare ? Kind::spare_command : Kind::command, flow->spec, serial, payload,
                                       now + life, flow->key);
        command.whole_serial = handling.in_doubt;
        // A flow on trial gets air, but after the promised ones of its priority.
        if (!handling.promised && command.priority < lowest_priority) ++command.priority;
        command.urgent = handling.urgent;
        command.on_trial = !admitted_.contains(id);
        station_.forwarder().submit(now, command);
    }

    void set_grant(const Grant& grant) {
        grants_.set(grant);
        grant.state == FlowState::admitted ? void(admitted_.insert(grant.flow)) : void(admitted_.erase(grant.flow));
    }

    void run(Instant now) {
        if (now >= check_routes_at_) check_routes(now);
        station_.run(now);
    }

    [[nodiscard]] Instant next_wakeup() const { return std::min(station_.next_wakeup(), check_routes_at_); }
    [[nodiscard]] const Blocks& blocks() const { return blocks_; }
    Station& station() { return station_; }
    Census& census() { return census_; }
    Sink& sink() { return sink_; }

private:
    void on_message(Instant now, const Message& message) {
        const bool taken = sink_.on_message(now, message);
        if (const std::optional<Grant> grant = answer_to(now, message, taken)) station_.grants().carry(now, *grant);
    }

    std::optional<Grant> answer_to(Instant now, const Message& message, bool taken) {
        const Sink::Flow* flow = sink_.find(message.flow);
        if (flow == nullptr) return grants_.on_stray(now, message.flow);
        const auto grant = flow->spec.direction == Direction::up ? grants_.on_message(now, message) : std::nullopt;
        // A brief reading is followed by one that is not, whose window is wide.
        return grant || taken || message.brief ? grant : grants_.on_refused(now, message.flow);
    }

    [[nodiscard]] bool is_too_heavy_for_a_trial(Instant now, const FlowSpec& valve) {
        if (air_of(valve.payload_bytes) <= scaled(valve.period, most_for_a_trial) || admitted_.contains(valve.id))
            return false;
        const Downlinks& downlinks = station_.topology().downlinks();
        const Downlinks::Route* route = downlinks.find(valve.id);
        const Ways ways = route != nullptr ? downlinks.ways(now, *route) : Ways();
        return !ways.empty() && ways.front().advert.rank != 0;
    }

    /// A relay that this gateway sends to may carry any of them, to or from another gateway.
    void note_promises(Instant now) {
        for (const FlowId id : admitted_) {
            if (const Sink::Flow* flow = sink_.find(id)) station_.forwarder().on_promise(now, id, flow->spec.priority);
        }
    }

    void check_routes(Instant now) {
        check_routes_at_ = now + route_check_gap;
        const bool report_all = ++checks_ % checks_per_report == 0;
        if (report_all) note_promises(now);
        std::map<FlowId, bool> lost = std::exchange(reachable_, {});
        const Downlinks& downlinks = station_.topology().downlinks();
        for (const Downlinks::Route& route : downlinks.routes()) {
            const Sink::Flow* flow = sink_.find(route.flow);
            const Ways ways = downlinks.ways(now, route);
            if (flow == nullptr || flow->spec.direction != Direction::down || ways.empty()) continue;
            const bool failing = !has_open_way(now, ways);
            reachable_[route.flow] = failing;
            const auto before = lost.extract(route.flow);
            if (!before || before.mapped() != failing || report_all) {
                listener_.on_route_down(
                    now, route.flow, station_.forwarder().assess(now, flow->spec),
                    scaled(hop_time, rank_through(ways.front()) / rank_per_hop + (failing ? failing_hops : 0)));
            }
        }
        for (const auto& [flow, failing] : lost) listener_.on_route_down(now, flow, std::nullopt, {});
    }

    Blocks blocks_;
    Sink sink_;
    Objections objections_;
    GrantIssuer grants_;
    Census census_;
    std::set<FlowId> admitted_;
    Station station_;
    RootListener& listener_;
    DropSink& drops_;
    double clock_ppm_;
    Instant check_routes_at_;
    std::uint64_t checks_ = 0;
    std::map<FlowId, bool> reachable_;  ///< Whether all its ways are failing for the moment.
};

Root::Root(Instant now, const RootConfig& config, const std::vector<Radio*>& radios, BootCounter& boot_counter,
           RootListener& listener, DropSink& drops)
    : logic_(std::make_unique<Logic>(now, config, radios, boot_counter, listener, drops)) {}

Root::~Root() = default;

void Root::set_directory(const Directory& directory) {
    logic_->sink().set_directory(directory);
    logic_->census().set_directory(directory);
}

void Root::learn_serial(FlowId flow, Serial serial) { logic_->sink().learn_serial(flow, serial); }

std::uint64_t Root::boot_count() const { return logic_->blocks().highest(); }

void Root::go_on_air(Instant now, std::uint64_t first_count) { logic_->go_on_air(now, first_count); }

void Root::set_grant(const Grant& grant) { logic_->set_grant(grant); }

void Root::set_wired_time(const std::optional<WiredTime>& measured) {
    // An old measure would keep away the very readings that could correct it.
    const WiredTime time = measured.value_or(WiredTime{.mean = 3200us, .deviation = 1ms});
    // More is a fault of the disks or the wire, for which the mesh should neither blame its paths nor drop readings.
    constexpr Duration longest_mean = 20ms;
    const double deviation_ms = to_ms(std::min(time.deviation, longest_mean / 2));
    logic_->station().set_wired_time({to_ms(std::min(time.mean, longest_mean)) + 0.3, deviation_ms * deviation_ms});
}

void Root::set_serving(Instant now, bool serving) {
    logic_->census().set_serving(serving);
    logic_->station().topology().set_serving(now, serving);
    logic_->station().run(now);
}

bool Root::cell_is_stranded(Instant since) const { return logic_->census().is_stranded(since); }

bool Root::idle() const { return logic_->station().forwarder().idle(); }

Place Root::place() const {
    Station& station = logic_->station();
    const std::span<const Neighbour> neighbours = station.topology().neighbours().all();
    Place place{.lifetime = station.guard().lifetime(),
                .recent_senders = station.guard().recent_senders(),
                .neighbours = {neighbours.begin(), neighbours.end()},
                .latest_serials = logic_->sink().latest_serials()};
    for (const Downlinks::Route& route : station.topology().downlinks().routes()) {
        for (const Downlinks::Hop& hop : route.hops) place.ways_down.push_back({route.flow, hop});
    }
    return place;
}

void Root::resume(Instant now, const Place& place) {
    Station& station = logic_->station();
    station.guard().resume(place.lifetime, place.recent_senders);
    station.topology().neighbours().resume(place.neighbours);
    for (const auto& [flow, hop] : place.ways_down) station.topology().downlinks().resume(now, flow, hop);
    for (std::size_t flow = 0; flow < place.latest_serials.size(); ++flow) {
        learn_serial(static_cast<FlowId>(flow), place.latest_serials[flow]);
    }
}

void Root::send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                        Handling handling) {
    logic_->send_command(now, flow, serial, payload, expires, handling);
    logic_->station().run(now);
}

void Root::on_frame(Instant now, std::size_t radio, const Reception& reception) {
    logic_->station().on_frame(now, radio, reception);
    logic_->run(now);
}

void Root::on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) {
    logic_->station().on_transmit_done(now, radio, result);
    logic_->run(now);
}

void Root::on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) {}

void Root::on_window_failed(Instant /*now*/, std::size_t /*radio*/, const WindowFailure& failure) {
    logic_->station().on_window_failed(failure);
}

void Root::on_wakeup(Instant now) { logic_->run(now); }

Instant Root::next_wakeup() const { return logic_->next_wakeup(); }

}  // namespace punctual
