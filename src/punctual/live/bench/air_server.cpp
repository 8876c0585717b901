#include "punctual/live/bench/air_server.hpp"

#include <fmt/core.h>

#include <bitset>
#include <boost/container/flat_map.hpp>

#include "punctual/core/overloaded.hpp"
#include "punctual/host/host_clock.hpp"
#include "punctual/host/send.hpp"

namespace punctual::live {
namespace {

using host::ToHost;

/// A breach of the protocol, which ends the link.
using Breach = std::invalid_argument;

constexpr std::size_t longest_refusal = 200;

template <class Command>
std::size_t kind_of() {
    return host::RadioCommand{.what = Command{}}.what.index();
}

bool may_be(const std::optional<net::Identity>& peer, const DeviceEntry& node) {
    if (!peer) return true;
    if (node.role != Role::gateway) return peer->rights == net::Rights::device_host;
    return peer->rights == net::Rights::gateway && peer->address == node.address;
}

}  // namespace

struct AirServer::Host {
    std::unique_ptr<net::Link> link;
    std::optional<std::size_t> device;
    /// Absent if the host runs on the clock that the model gives its radios.
    std::optional<PeerClock> clock;
    bool beaten = false;
    bool paused = false;
    /// For a new model: which radios have yet to answer a transmission, and by radio and kind, each setting and each
    /// other command that has yet to be answered.
    std::bitset<256> transmitting;
    boost::container::flat_map<std::pair<std::size_t, std::size_t>, host::RadioCommand> standing;
    std::optional<net::Timer> silence;
};

AirServer::Model::Model(Plant given, std::uint64_t seed, AirListener& listener)
    : plant(std::move(given)), air(plant, {.seed = seed, .delays_host = false}, listener) {
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) air.set_power(i, false);
}

AirServer::AirServer(net::Loop& loop, const Plant& plant, const Scenario& scenario)
    : loop_(loop),
      seed_(scenario.seed),
      events_(scenario.events),
      drift_ppm_(host::drift_allowance_ppm(plant.radio.hardware.clock_ppm)),
      model_(build(plant)),
      timer_(loop, [this] {
          catch_up();
          set_timer();
      }) {
    list_nodes();
}

AirServer::~AirServer() = default;

std::unique_ptr<AirServer::Model> AirServer::build(const Plant& plant) {
    auto model = std::make_unique<Model>(plant, seed_, static_cast<AirListener&>(*this));
    for (const Event& event : events_) model->air.schedule(event);
    return model;
}

void AirServer::list_nodes() {
    for (const DeviceEntry& node : model_->plant.directory.devices) places_.emplace(node.address, places_.size());
    attached_.resize(places_.size());
}

std::unique_ptr<AirServer::Model> AirServer::replace(std::unique_ptr<Model> model) {
    catch_up();
    earlier_frames_ = frames();
    model->air.advance_to(air().now());
    std::swap(model_, model);
    list_nodes();
    for (Host* host : attached_) {
        if (host != nullptr) carry_over(*host);
    }
    set_timer();
    return model;
}

void AirServer::carry_over(Host& host) {
    const std::size_t device = host.device.value();
    air().set_power(device, true);
    air().set_paused(device, host.paused);
    for (const auto& [key, command] : std::exchange(host.standing, {})) obey(host, command);
    for (std::size_t radio = 0; radio < host.transmitting.size(); ++radio) {
        if (!host.transmitting[radio]) continue;
        // Its frame may have been on the air already, and a second one would reuse the nonce.
        tell(air().now(), {device, radio},
             TransmitResult{.outcome = TransmitResult::Outcome::no_ack,
                            .transmissions = 1,
                            .started_at = air().clock(device).local(air().now())});
    }
}

void AirServer::start(net::MachineTime zero, bool polled) {
    zero_ = zero;
    polled_ = polled;
    set_timer();
}

void AirServer::catch_up() { air().advance_to(true_now()); }

void AirServer::set_timer() {
    if (polled_) return;
    const TrueTime next = air().next_event();
    timer_.set(next == end_of_time ? net::MachineTime::max() : zero_ + next.time_since_epoch());
}

void AirServer::set_paused(Address node, bool paused) {
    catch_up();
    const auto place = places_.find(node);
    if (place != places_.end() && attached_[place->second] != nullptr) {
        attached_[place->second]->paused = paused;
        air().set_paused(place->second, paused);
    }
    set_timer();
}

void AirServer::accept(std::unique_ptr<net::Link> link) {
    auto owned = std::make_unique<Host>();
    Host& host = *owned;
    hosts_[&host] = std::move(owned);
    host.link = std::move(link);
    host.link->start({[this, &host](ByteView bytes) { on_message(host, bytes); },
                      [this, &host](const std::string& reason) { dismiss(host, reason); }});
}

void AirServer::on_message(Host& host, ByteView bytes) {
    catch_up();
    try {
        // The version comes first in an Attach, so that it can be read whatever follows.
        if (!host.device && bytes.size() >= 2 && bytes[1] != host::radio_protocol_version) {
            throw Breach(fmt::format("the air speaks version {} of the radio protocol", host::radio_protocol_version));
        }
        const auto message = decode<host::ToRadio>(bytes);
        if (!message) throw Breach("a malformed message");
        std::visit(Overloaded{[&](const host::Attach& request) { attach(host, request); },
                              [&](const host::Approach& request) { greet(host, request.as); },
                              [&](const ClockBeat& beat) { on_beat(host, beat); },
                              [&](const host::RadioCommand& command) { obey(host, command); }},
                   *message);
    } catch (const std::logic_error& error) {  // The model's own complaints about a command are such too.
        dismiss(host, error.what());
    }
    set_timer();
}

bool AirServer::is_attached(const Host& host) const { return host.device && attached_[*host.device] == &host; }

void AirServer::attach(Host& host, const host::Attach& request) {
    if (!host.device || is_attached(host)) greet(host, request);
    const std::size_t device = host.device.value();
    if (attached_[device] != nullptr) dismiss(*attached_[device], "another host has taken these radios");
    attached_[device] = &host;
    air().set_power(device, true);
}

void AirServer::greet(Host& host, const host::Attach& request) {
    if (host.device) throw Breach("attach first, and once");
    const auto place = places_.find(request.address);
    if (place == places_.end()) throw Breach("the air's plant has no such node");
    const std::size_t device = place->second;
    if (!may_be(host.link->peer(), model_->plant.directory.devices[device]))
        throw Breach("this credential is not for that node");
    host.device = device;
    if (request.shares_clock) return;
    host.clock.emplace(drift_ppm_);
    host.silence.emplace(loop_, [this, &host] { dismiss(host, "no clock beat came in time"); });
    host.silence->set_after(host::radio_silence_limit);
}

void AirServer::on_beat(Host& host, const ClockBeat& beat) {
    if (!host.device) throw Breach("attach first, and once");
    if (!host.clock) throw Breach("a clock beat from a host that shares its radio's clock");
    const Instant now = air().clock(*host.device).local(true_now());
    host.clock->on_beat(now, beat);
    host.beaten = true;
    host::send<ToHost>(*host.link, host.clock->beat(now));
    host.silence->set_after(host::radio_silence_limit);
}

void AirServer::obey(Host& host, const host::RadioCommand& command) {
    if (!is_attached(host)) throw Breach("attach first, and once");
    if (command.radio >= air().radio_count(*host.device)) throw Breach("the air's plant has fewer radios on this node");
    if (host.clock && !host.beaten) throw Breach("a command before the first clock beat");
    Radio& radio = air().radio({*host.device, command.radio});
    std::visit(Overloaded{[&](const host::Listen& order) { radio.listen(order.channel); },
                          [&](const host::SetOverhearing& order) { radio.set_overhearing(order.all_frames); },
                          [&](const host::JoinGroup& order) { radio.join_group(order.group); },
                          [&](const host::LoadAck& order) { radio.load_ack(order.body, order.power_dbm); },
                          [&](const host::LoadKey& order) { radio.load_key(order.key); },
                          [&](const Transmission& transmission) { radio.transmit(transmission); },
                          [&](const host::Cancel& /*order*/) { radio.cancel(); },
                          [&](const host::MeasureEnergy& order) { radio.measure_energy(order.channel); },
                          [&](const ReceiveWindow& window) { radio.open_window(window); },
                          [&](const WindowTable& table) { radio.load_windows(table); }},
               command.what);
    if (std::holds_alternative<Transmission>(command.what)) {
        host.transmitting.set(command.radio);
    } else if (!std::holds_alternative<host::Cancel>(command.what) &&
               !std::holds_alternative<ReceiveWindow>(command.what)) {
        host.standing[{command.radio, command.what.index()}] = command;
    }
}

void AirServer::dismiss(Host& host, const std::string& reason) {
    catch_up();
    host::send<ToHost>(*host.link, host::Refusal{reason.substr(0, longest_refusal)});
    host.link->flush();
    if (is_attached(host)) {
        attached_[*host.device] = nullptr;
        air().set_power(*host.device, false);
        air().set_paused(*host.device, false);
    }
    hosts_.erase(&host);
}

template <class Event>
void AirServer::tell(TrueTime at, RadioPlace place, Event event) {
    Host* host = attached_[place.device];
    if (host == nullptr) return;
    if constexpr (std::is_same_v<Event, TransmitResult>) host->transmitting.reset(place.radio);
    if constexpr (std::is_same_v<Event, host::Energy>)
        host->standing.erase({place.radio, kind_of<host::MeasureEnergy>()});
    Instant happened = air().clock(place.device).local(at);
    if (host->clock) {
        happened = host->clock->earliest_there(happened);
        if constexpr (requires { event.started_at; }) event.started_at = host->clock->earliest_there(event.started_at);
    }
    host::send<ToHost>(*host->link,
                       host::RadioEvent{static_cast<std::uint8_t>(place.radio), happened, std::move(event)});
    if constexpr (!std::is_same_v<Event, host::Energy>) lags_.add(true_now() - at);
}

void AirServer::on_frame(TrueTime now, RadioPlace place, const Reception& reception) { tell(now, place, reception); }

void AirServer::on_transmit_done(TrueTime now, RadioPlace place, const TransmitResult& result) {
    tell(now, place, result);
}

void AirServer::on_energy(TrueTime now, RadioPlace place, Channel channel, float dbm) {
    tell(now, place, host::Energy{channel, dbm});
}

void AirServer::on_window_failed(TrueTime now, RadioPlace place, const WindowFailure& failure) {
    tell(now, place, failure);
}

}  // namespace punctual::live
