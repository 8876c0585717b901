// History has every command that a valve obeyed, though its controller could not write the row as usual.
#include <gmock/gmock.h>

#include "stories/story.hpp"

namespace punctual {
namespace {

using swarm::Mishap;

/// The parameter moves the fault across a command's way to the valve and back, in milliseconds.
class ObeyedCommands : public Story, public testing::WithParamInterface<int> {
protected:
    ObeyedCommands() {
        two_gateways();
        gateway(0, 0);
        FlowSpec fast = command;
        fast.period = 50ms;
        valve = flow(0, 1, fast);
    }

    void expect_whole_history() {
        begin(90s);
        run_until(75s);
        std::optional<History> answer;
        const HistoryQuery query{valve, RowKind::command, sim::midnight + 20s, sim::midnight + 45s};
        run().simulation().controller().act(
            [&](ControlPort& port) { port.history(query, [&](History given) { answer = std::move(given); }); });
        run().simulation().run_for(1s);
        EXPECT_EQ(answer.value().incomplete, "");
        std::size_t obeyed = 0;
        for (const swarm::Ledger::Message& message : messages(valve)) {
            const Duration sent = message.sent.time_since_epoch();
            if (!message.arrived() || sent < 21s || sent > 44s) continue;
            ++obeyed;
            const auto is_its_row = [&](const HistoryRow& row) { return abs(row.at - sim::midnight - sent) < 20ms; };
            EXPECT_TRUE(std::ranges::any_of(answer.value().rows, is_its_row)) << to_seconds(sent);
        }
        EXPECT_GT(obeyed, 150U);
        end();
    }

    FlowId valve;
    const Duration fault_at = 30s + std::chrono::milliseconds(GetParam());
    const std::size_t survivor = GetParam() % 3;
};

TEST_P(ObeyedCommands, AreStoredIfTwoGatewaysCrashWithTheValveAndTheControllerIsKilledBeforeTheyReturn) {
    happens(fault_at, 20s, event::PowerOff{{(survivor + 1) % 3, (survivor + 2) % 3, device_of(valve)}});
    trial.mishaps.push_back({Mishap::Kind::controller_off, fault_at + 8s, 20s});
    expect_whole_history();
}

INSTANTIATE_TEST_SUITE_P(, ObeyedCommands, testing::Range(0, 50, 2));

}  // namespace
}  // namespace punctual
