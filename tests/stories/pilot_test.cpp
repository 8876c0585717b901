// How the planned mesh recovers, played on the pilot plant.
#include <gtest/gtest.h>

#include "punctual/swarm/checked_run.hpp"
#include "support/first_seed.hpp"

namespace punctual {
namespace {

/// Each test takes the worst of several runs, so that it does not depend on one draw.
constexpr std::uint64_t seeds = 4;

swarm::Trial pilot(std::uint64_t seed, Duration duration) {
    swarm::Trial trial{.plant = load_plant(PUNCTUAL_SOURCE_DIR "/plants/pilot")};
    trial.scenario.seed = seed;
    trial.scenario.duration = duration;
    trial.scenario.score_until = duration;
    return trial;
}

/// The mean length of the paths, if the devices start within a second from `delay` after the gateways.
double mean_hops(std::uint64_t seed, std::optional<Duration> delay) {
    swarm::Trial trial = pilot(seed, 60s);
    const Directory& lists = trial.plant.directory;
    Random random(seed);
    for (std::size_t device = 0; delay && device < lists.devices.size(); ++device) {
        if (lists.devices[device].role == Role::gateway) continue;
        trial.scenario.events.push_back({0s, random.between(*delay, *delay + 1s), event::PowerOff{{device}}});
    }
    swarm::CheckedRun run(trial);
    run.simulation().run_until(TrueTime{50s});
    double hops = 0;
    for (const FlowEntry& flow : lists.flows)
        hops += run.simulation().controller().controller().status(flow.spec.id).hops;
    return hops / static_cast<double>(lists.flows.size());
}

TEST(PlannedPilot, DevicesThatStartDuringTheSurveyGetShortPaths) {
    const double together = mean_hops(first_seed(), std::nullopt);
    ASSERT_GT(together, 1);
    double late = 0;
    for (std::uint64_t seed = first_seed(); seed < first_seed() + seeds; ++seed)
        late = std::max(late, mean_hops(seed, 2s));
    EXPECT_LE(late, 1.25 * together);
}

TEST(PlannedPilot, AReplacedTransmitterDeliversWithinFiveSeconds) {
    constexpr Duration replaced_at = 20s;
    Duration silence{};
    for (std::uint64_t seed = first_seed(); seed < first_seed() + seeds; ++seed) {
        swarm::Trial trial = pilot(seed, 60s);
        const Directory& lists = trial.plant.directory;
        const FlowSpec flow = std::ranges::find(lists.flows, "PT-1021.PV", &FlowEntry::name)->spec;
        const auto device = static_cast<std::size_t>(
            std::ranges::find(lists.devices, flow.device, &DeviceEntry::address) - lists.devices.begin());
        trial.mishaps.push_back({.kind = swarm::Mishap::Kind::replaced, .at = replaced_at, .devices = {device}});
        trial.scenario.events.push_back({replaced_at, 500ms, event::PowerOff{{device}}});
        swarm::CheckedRun run(trial);
        run.simulation().run_until(TrueTime{56s});
        const auto& messages = run.ledger().messages(flow.id);
        const auto first = std::ranges::find_if(
            messages, [&](const auto& message) { return message.sent > TrueTime{replaced_at} && message.arrived(); });
        ASSERT_NE(first, messages.end());
        silence = std::max(silence, first->sent - TrueTime{replaced_at});
    }
    EXPECT_LE(silence, 5s);
}

TEST(PlannedPilot, LossesEndWithinThreeSecondsOfASplitOfTheWire) {
    double lost_share = 0;
    for (std::uint64_t seed = first_seed(); seed < first_seed() + seeds; ++seed) {
        swarm::Trial trial = pilot(seed, 45s);
        trial.scenario.events.push_back({20s, 5s, event::Partition{{{{0}, true}, {{1, 2}}}}});
        swarm::CheckedRun run(trial);
        run.simulation().run_until(TrueTime{42s});
        double sent = 0;
        double lost = 0;
        for (const FlowEntry& flow : trial.plant.directory.flows) {
            for (const auto& message : run.ledger().messages(flow.spec.id)) {
                if (message.sent < TrueTime{28s} || message.sent >= TrueTime{38s}) continue;
                sent += 1;
                lost += message.arrived() ? 0 : 1;
            }
        }
        ASSERT_GT(sent, 0);
        lost_share = std::max(lost_share, lost / sent);
    }
    EXPECT_LE(lost_share, 0.02);
}

}  // namespace
}  // namespace punctual
