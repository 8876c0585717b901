#include "air/bench.hpp"
#include "punctual/core/random.hpp"

namespace punctual {
namespace {

/// Hosts that ask anything that the contract allows, at any moment, on three channels.
class RandomHosts {
public:
    explicit RandomHosts(std::uint64_t seed)
        : bench(plant_at({{0, 0}, {20, 0}, {40, 0}, {0, 20}, {20, 20}, {40, 20}}), {.seed = seed}) {
        for (int step = 0; step < 100'000; ++step) {
            act(random_.below(devices));
            bench.run_for(random_.between(0us, 300us));
        }
        bench.run_for(1s);
    }

    static constexpr std::size_t devices = 6;
    Bench bench;
    std::array<std::size_t, devices> transmissions{};
    std::array<std::size_t, devices> measurements{};

private:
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

    Random random_{1};
};

TEST(RandomUse, EveryRequestGetsOneAnswerAndNoRadioHearsWhileItSends) {
    const RandomHosts run(1);
    for (std::size_t device = 0; device < RandomHosts::devices; ++device) {
        const Bench::Host& host = run.bench.hosts[device];
        EXPECT_EQ(host.results.size(), run.transmissions.at(device));
        EXPECT_EQ(host.energies.size(), run.measurements.at(device));
        EXPECT_GT(host.frames.size(), 10);

        std::vector<Instant> starts;
        for (const auto& told : host.results) {
            if (told.event.transmissions > 0) starts.push_back(told.event.started_at);
        }
        constexpr Duration drift = 1us;
        for (std::size_t i = 1; i < starts.size(); ++i) ASSERT_GE(starts[i] - starts[i - 1], 1184us + 640us - drift);
        for (const auto& told : host.frames) {
            for (const Instant start : starts) {
                ASSERT_GE(std::chrono::abs(told.event.started_at - start), 1184us + 192us - drift);
            }
        }
    }
}

TEST(RandomUse, TheSameSeedGivesTheSameRun) {
    const auto strengths = [](std::uint64_t seed) {
        const RandomHosts run(seed);
        std::vector<std::pair<Duration, float>> all;
        for (const auto& told : run.bench.hosts[0].frames) all.emplace_back(told.at, told.event.rssi_dbm);
        return all;
    };
    EXPECT_EQ(strengths(3), strengths(3));
    EXPECT_NE(strengths(3), strengths(4));
}

}  // namespace
}  // namespace punctual
