#include "stories/story.hpp"
#include "support/first_seed.hpp"
#include "support/key_renewer.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

class RenewingKeys : public Story {
protected:
    RenewingKeys() {
        gateway(0, 0);
        gateway(0.5, 0);
        gateway(0, 0.5);
        repeater(0.5, 0.5);
        for (int i = 0; i < 16; ++i) flows.push_back(flow(0.5 * (i % 4), 0.125 * i, i % 3 == 0 ? command : reading));
    }

    std::vector<FlowId> flows;
};

TEST_F(RenewingKeys, TwiceInARowLosesNothing) {
    KeyRenewer renewer(begin(100s));
    run_until(30s);
    for (int stage = 0; stage < 8; ++stage) {
        renewer.next_stage();
        ASSERT_TRUE(renewer.await(15s)) << stage;
    }
    end();
    for (const FlowId flow : flows) {
        EXPECT_EQ(arrived(flow, 30s, 98s), 1) << number(flow);
        EXPECT_TRUE(held(flow, 30s, 98s));
    }
}

TEST_F(RenewingKeys, AfterwardsTheOldKeyIsOfNoUse) {
    const FlowId left_out = flow(0.2, 0.2, reading);
    sim::Simulation& simulation = begin(80s);
    KeyRenewer renewer(simulation);
    run_until(30s);
    for (int stage = 0; stage < 4; ++stage) {
        renewer.next_stage(device_of(left_out));
        EXPECT_EQ(renewer.await(stage == 1 ? 10s : 20s), stage != 1);
    }
    simulation.device(device_of(flows.back())).give_keys({});
    end();
    EXPECT_GT(arrived(left_out, 30s, 43s), 0.95);
    EXPECT_EQ(arrived(left_out, 70s, 78s), 0);
    EXPECT_EQ(arrived(flows.back(), 70s, 78s), 0);
    EXPECT_TRUE(held(flows.front(), 70s, 78s));
}

/// The parameter is the stage at whose start a valve and a gateway lose power for a moment.
class RenewingKeysThroughRestarts : public RenewingKeys, public testing::WithParamInterface<int> {};

TEST_P(RenewingKeysThroughRestarts, BringsEveryFlowBack) {
    const auto start_of = [](int stage) { return 30s + stage * 20s; };
    happens(start_of(GetParam()) - 200ms, 300ms, event::PowerOff{{0, device_of(flows[6])}});
    KeyRenewer renewer(begin(130s));
    for (int stage = 0; stage < 4; ++stage) {
        run_until(start_of(stage));
        renewer.next_stage();
        ASSERT_TRUE(renewer.await(19s)) << stage;
    }
    end();
    for (const FlowId flow : flows) EXPECT_GT(arrived(flow, 110s, 128s), 0.95) << number(flow);
}

INSTANTIATE_TEST_SUITE_P(AtEachStage, RenewingKeysThroughRestarts, testing::Range(0, 4));

/// Only the first gateway reaches the cell, which is four hops deep.
class ChangingTheHopKey : public Story {
protected:
    ChangingTheHopKey() {
        gateway(0, 0);
        gateway(20, 0);
        gateway(20, 0.5);
        for (int i = 0; i < 8; ++i) cell.push_back(flow(0.5 + 0.5 * i, 0, reading));
        flow(20.5, 0, reading);
        repeater(20.5, 0.5);
    }

    /// When the last of the cell's readings was sent that did not arrive, before `until`.
    [[nodiscard]] Duration last_loss(Duration until) const {
        Duration last{};
        for (const FlowId flow : cell) {
            for (const swarm::Ledger::Message& message : messages(flow)) {
                if (!message.arrived() && message.sent < TrueTime{until})
                    last = std::max(last, message.sent.time_since_epoch());
            }
        }
        return last;
    }

    std::vector<FlowId> cell;
};

TEST_F(ChangingTheHopKey, ReachesADeviceThatHasMissedIt) {
    happens(29s, 20s, event::Obstruct{{device_of(cell.back())}, 100});
    sim::Simulation& simulation = begin(75s);
    run_until(30s);
    simulation.gateway(1).give_keys(PlantKeys{}.with_new_hop_key());
    run_until(49s);
    ASSERT_EQ(simulation.gateway(0).gateway().key_progress().value().hop_renewals, 1);
    end();
    expect_on_most_seeds(to_seconds(last_loss(73s)), wrong_on_1_in_300,
                         {.right = testing::Lt(57), .at_worst = testing::Lt(62)});
}

void remove_device(Directory& lists, Address device) {
    std::erase_if(lists.devices, [&](const DeviceEntry& entry) { return entry.address == device; });
    std::erase_if(lists.flows, [&](const FlowEntry& entry) { return entry.spec.device == device; });
}

Duration longest_silence(const std::vector<swarm::Ledger::Message>& messages, TrueTime from) {
    Duration longest{};
    std::optional<TrueTime> since;
    for (const swarm::Ledger::Message& message : messages) {
        since = message.arrived() || message.sent < from ? std::nullopt : std::optional(since.value_or(message.sent));
        longest = std::max(longest, message.sent - since.value_or(message.sent));
    }
    return longest;
}

/// On half of the pilot, the other gateways can barely reach GW-1's cell. The parameter counts the seeds.
class RevokingAsAGatewayBlinks : public testing::TestWithParam<int> {};

TEST_P(RevokingAsAGatewayBlinks, StrandsNoCell) {
    swarm::Trial trial;
    trial.plant = load_plant(PUNCTUAL_SOURCE_DIR "/plants/pilot", {"radio.gateway_radios=2"});
    Directory& lists = trial.plant.directory;
    while (lists.devices.size() > 36) remove_device(lists, lists.devices.back().address);
    trial.plant.positions.resize(lists.devices.size());
    trial.scenario.seed = first_seed() + GetParam();
    trial.scenario.duration = trial.scenario.score_until = 70s;
    trial.scenario.events.push_back({40600ms, 4s, event::PowerOff{{0}}});
    swarm::CheckedRun run(trial);
    run.simulation().run_until(TrueTime{40s});
    remove_device(lists, std::ranges::find(lists.devices, "TT-1033", &DeviceEntry::name)->address);
    ++lists.version;
    run.simulation().controller().act([&](ControlPort& port) { port.propose(lists); });
    run.simulation().run_until(TrueTime{68s});
    for (const FlowEntry& flow : lists.flows)
        EXPECT_LT(to_seconds(longest_silence(run.ledger().messages(flow.spec.id), TrueTime{40s})), 9) << flow.name;
}

INSTANTIATE_TEST_SUITE_P(OnHalfThePilot, RevokingAsAGatewayBlinks, testing::Range(0, 3));

}  // namespace
}  // namespace punctual
