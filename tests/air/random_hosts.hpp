#pragma once

#include <set>

#include "air/bench.hpp"
#include "punctual/core/random.hpp"

namespace punctual {

/// Hosts that ask anything that the contract allows, at any moment, on three channels.
class RandomHosts {
public:
    struct Setup {
        std::uint64_t seed = 1;  ///< The air's.
        std::uint64_t orders_seed = 1;
        double clock_ppm = 40;
        bool delays_host = true;
    };

    explicit RandomHosts(Setup setup)
        : bench(plant(setup.clock_ppm), {.seed = setup.seed, .delays_host = setup.delays_host}),
          random_(setup.orders_seed) {}

    /// One host may give an order.
    void act() { act(random_.below(devices)); }
    Duration pause() { return random_.between(0us, 300us); }

    static constexpr std::size_t devices = 6;
    Bench bench;
    std::array<std::size_t, devices> transmissions{};
    std::array<std::size_t, devices> measurements{};
    std::array<std::set<Duration>, devices> window_starts;

private:
    static Plant plant(double clock_ppm) {
        Plant plant = plant_at({{0, 0}, {20, 0}, {40, 0}, {0, 20}, {20, 20}, {40, 20}});
        plant.radio.hardware.clock_ppm = clock_ppm;
        return plant;
    }

    Channel channel() { return static_cast<Channel>(11 + random_.below(3)); }

    void act(std::size_t device) {
        Radio& radio = bench.radio(device);
        const bool transmitting = transmissions.at(device) > bench.hosts[device].results.size();
        const bool measuring = measurements.at(device) > bench.hosts[device].energies.size();
        const std::uint32_t choice = random_.below(100);
        if (choice < 2) {
            radio.listen(channel());
        } else if (choice < 6) {
            radio.cancel();
        } else if (choice < 10) {
            radio.load_ack(AckBody(random_.below(2) * std::size_t{10}), 0);
        } else if (choice < 13 && !transmitting && !measuring) {
            ++measurements.at(device);
            radio.measure_energy(channel());
        } else if (choice < 30 && !transmitting) {
            ++transmissions.at(device);
            radio.transmit(any_transmission(device));
        } else if (choice >= 96) {
            const Duration from = bench.now() + random_.between(-1ms, 4ms);
            window_starts.at(device).insert(bench.air.clock(device).when(bench.local(device, from)) - Bench::zero);
            bench.open_window(device, channel(), from, random_.between(1us, 3ms));
        }
    }

    Transmission any_transmission(std::size_t device) {
        Transmission any = on_channel(channel(), frame(device, address_of(random_.below(devices)), -40, 20));
        any.wants_ack = random_.chance(0.7);
        any.retries = static_cast<std::uint8_t>(random_.below(2));
        if (random_.chance(0.3)) any.at = bench.local(device, bench.now() + random_.between(-1ms, 2ms));
        if (random_.chance(0.7)) any.csma = Csma{.min_exponent = 1, .listen_meanwhile = random_.chance(0.5)};
        return any;
    }

    Random random_;
};

}  // namespace punctual
