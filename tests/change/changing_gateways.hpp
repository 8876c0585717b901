#pragma once

#include <gmock/gmock.h>

#include "change/simulated_apply.hpp"
#include "stories/story.hpp"

namespace punctual::change {

using swarm::Mishap;
using Stage = GatewayChange::Stage;

inline constexpr Duration start = 25s;

/// Twelve devices, and gateways 0 to 2 among them. A `spare` one is off, and on no list.
class ChangingGateways : public Story {
protected:
    explicit ChangingGateways(bool has_a_third = true) {
        trial.standby = true;
        gateway(0, 0);
        gateway(1.5, 0);
        has_a_third ? gateway(0, 1.5) : repeater(0, 1.5);
        for (int x = 0; x < 4; ++x) {
            for (int y = 0; y < 3; ++y)
                flows.push_back(flow(0.5 * x, 0.25 + 0.5 * y, flows.size() % 4 == 3 ? command : reading));
        }
    }

    void add_spare(Duration on_at) {
        spare = gateway(1.5, 1.5);
        trial.options.spare_gateways = {spare};
        happens(0s, on_at, event::PowerOff{{spare}});
    }

    /// Runs until `start`. History is asked for all the while.
    sim::Simulation& set_out(Duration duration) {
        for (Duration at = start; at < duration - 10s; at += 700ms) trial.history_queries.push_back(at);
        sim::Simulation& simulation = begin(duration);
        apply.emplace(simulation, trial.first_gateways());
        run_until(start);
        return simulation;
    }

    void expect_two_copies_on(const DeviceIndexes& gateways) {
        std::size_t short_of_copies = 0;
        for (const FlowId flow : flows) {
            short_of_copies += std::ranges::count_if(messages(flow), [&](const swarm::Ledger::Message& message) {
                const auto has_it = [&](std::size_t gateway) { return message.disks.contains(gateway); };
                return message.acknowledged && std::ranges::count_if(gateways, has_it) < 2;
            });
        }
        EXPECT_EQ(short_of_copies, 0) << apply->log;
    }

    void expect_finished_with(const DeviceIndexes& gateways) { EXPECT_EQ(losses_when_finished_with(gateways), 0); }

    /// The most that any of them has on record as possible.
    std::uint64_t losses_when_finished_with(const DeviceIndexes& gateways) {
        std::uint64_t losses = 0;
        EXPECT_TRUE(apply->finished_at) << apply->log;
        EXPECT_EQ(gateway_names(apply->lists()).size(), gateways.size()) << apply->log;
        expect_two_copies_on(gateways);
        for (const std::size_t gateway : gateways) {
            const GatewayCounters& counters = run().simulation().gateway(gateway).gateway().counters();
            EXPECT_EQ(counters.trouble, "");
            losses = std::max<std::uint64_t>(losses, counters.possible_losses);
        }
        return losses;
    }

    /// A leaver is switched off as soon as it is off the lists.
    void expect_a_change_that_nobody_notices(const DeviceIndexes& wanted) {
        sim::Simulation& simulation = set_out(85s);
        apply->on_step = [&](const GatewayStep& step) {
            if (step.is_listed) return;
            expect_two_copies_on(wanted);
            simulation.gateway(0).power_off();
        };
        apply->want(wanted);
        EXPECT_EQ(end().tally.at("history_answers_unsure"), 0);
        expect_finished_with(wanted);
        for (const FlowId flow : flows) {
            EXPECT_TRUE(held(flow, start, 80s)) << apply->log;
            EXPECT_GE(arrived(flow, start, 80s), 0.98);
            EXPECT_FALSE(run().ledger().ever_in_charge(swarm::Party::standby, flow));
        }
    }

    std::vector<FlowId> flows;
    std::size_t spare = 0;
    std::optional<SimulatedApply> apply;
};

}  // namespace punctual::change
