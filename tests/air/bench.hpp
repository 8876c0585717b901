#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "punctual/air/air.hpp"

namespace punctual {

using Outcome = TransmitResult::Outcome;

constexpr Address address_of(std::size_t device) { return static_cast<Address>(device); }

/// Devices D0, D1, ... at these places, with every default.
inline Plant plant_at(const std::vector<Position>& positions) {
    Plant plant;
    for (const Position position : positions) {
        const std::size_t device = plant.positions.size();
        plant.directory.devices.push_back({.name = fmt::format("D{}", device), .address = address_of(device)});
        plant.positions.emplace_back(position);
    }
    return plant;
}

/// The same with nothing random in a link or a clock's rate, and no host delay.
inline Plant steady_plant(const std::vector<Position>& positions) {
    Plant plant = plant_at(positions);
    RadioSettings& radio = plant.radio;
    radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
    radio.hardware.clock_ppm = 0;
    radio.host_delay = 0us;
    return plant;
}

/// Steady devices in one spot, so that each hears every other 40 dB under its power.
inline Plant huddle(std::size_t devices) { return steady_plant(std::vector<Position>(devices)); }

/// In a huddle, this arrives at `dbm`. With the default body it is on the air for 1,184 us.
inline Transmission frame(std::size_t from, Address to, float dbm = -60, std::size_t body_bytes = 20) {
    return {.frame = {address_of(from), to, 0, FrameBody(body_bytes)}, .power_dbm = dbm + 40};
}

inline Transmission acked(Transmission transmission) {
    transmission.wants_ack = true;
    return transmission;
}

inline Transmission on_channel(Channel channel, Transmission transmission) {
    transmission.channel = channel;
    return transmission;
}

/// With no backoff, so that times are exact.
inline Transmission assessed(Transmission transmission, Csma csma = {.backoffs = 0}) {
    csma.min_exponent = csma.max_exponent = 0;
    transmission.csma = csma;
    return transmission;
}

/// An Air whose radios all listen on channel 11, and all that they have told their hosts.
/// Times count from `zero`, when the radios have long been tuned.
class Bench : public AirListener {
public:
    static constexpr TrueTime zero{1s};

    template <class Event>
    struct Told {
        Duration at;
        std::size_t radio = 0;
        Event event;
    };
    struct Host {
        std::vector<Told<Reception>> frames;
        std::vector<Told<TransmitResult>> results;
        std::vector<Told<float>> energies;
        std::vector<Told<WindowFailure>> failures;
    };

    explicit Bench(const Site& site, const AirOptions& options = {})
        : air(site, options, *this), hosts(site.devices().size()) {
        for (std::size_t device = 0; device < hosts.size(); ++device) radio(device).listen(11);
        run_to(0us);
    }

    Radio& radio(std::size_t device) { return air.radio({device, 0}); }
    void run_to(Duration time) { air.advance_to(zero + time); }
    void run_for(Duration time) { air.advance_to(air.now() + time); }
    [[nodiscard]] Duration now() const { return air.now() - zero; }
    [[nodiscard]] Instant local(std::size_t device, Duration time) const {
        return air.clock(device).local(zero + time);
    }

    void send(const Transmission& transmission) { radio(number(transmission.frame.source)).transmit(transmission); }
    /// Without CSMA, `time` is the first bit.
    void send_at(Duration time, Transmission transmission) {
        transmission.at = local(number(transmission.frame.source), time);
        send(transmission);
    }
    void open_window(std::size_t device, Channel channel, Duration from, Duration length, std::uint8_t id = 0) {
        radio(device).open_window({channel, local(device, from), length, id});
    }
    /// Sends, waits until the air is quiet, and gives the result.
    TransmitResult complete(const Transmission& transmission) {
        send(transmission);
        air.advance_to(end_of_time);
        run_for(1ms);
        return hosts[number(transmission.frame.source)].results.back().event;
    }
    float energy_dbm(std::size_t device, Channel channel) {
        radio(device).measure_energy(channel);
        run_for(320us);
        return hosts[device].energies.back().event;
    }

    /// When the device's last frame began.
    [[nodiscard]] Duration started(std::size_t device) const {
        return air.clock(device).when(hosts[device].results.back().event.started_at) - zero;
    }
    [[nodiscard]] Outcome outcome(std::size_t device) const { return hosts[device].results.back().event.outcome; }
    /// The senders of the frames that the device got.
    [[nodiscard]] std::vector<int> heard(std::size_t device) const {
        std::vector<int> senders;
        for (const auto& told : hosts[device].frames) senders.push_back(number(told.event.frame.source));
        return senders;
    }
    [[nodiscard]] std::uint64_t tries(TryFate fate) const { return air.counters().to_devices.at(number(fate)); }

    void on_frame(TrueTime time, RadioPlace place, const Reception& reception) override {
        hosts[place.device].frames.push_back({time - zero, place.radio, reception});
    }
    void on_transmit_done(TrueTime time, RadioPlace place, const TransmitResult& result) override {
        hosts[place.device].results.push_back({time - zero, place.radio, result});
    }
    void on_energy(TrueTime time, RadioPlace place, Channel /*channel*/, float dbm) override {
        hosts[place.device].energies.push_back({time - zero, place.radio, dbm});
    }
    void on_window_failed(TrueTime time, RadioPlace place, const WindowFailure& failure) override {
        hosts[place.device].failures.push_back({time - zero, place.radio, failure});
    }

    Air air;
    std::vector<Host> hosts;
};

using testing::ElementsAre;
using testing::IsEmpty;

}  // namespace punctual
