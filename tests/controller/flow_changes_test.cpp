#include "punctual/controller/history/flow_changes.hpp"

#include <gtest/gtest.h>

#include "punctual/controller/status.hpp"
#include "punctual/wire/fail_safe_rows.hpp"

namespace punctual::control {
namespace {

HistoryRow issued_command(Serial serial, Duration at, CommandOutcome outcome) {
    return {.kind = RowKind::command, .serial = serial, .at = UtcTime{at}, .code = number(outcome)};
}

/// How many of the commands come before an action of that time, by which the valve had reached `next_serial`.
/// Without `since_start`, its row is as 0.4.0 stored it.
std::ptrdiff_t place_of_action(const std::vector<HistoryRow>& commands, Duration at, Serial next_serial,
                               std::optional<Duration> since_start = 0s) {
    const FailSafeEvidence action{.next_serial = next_serial, .since_start = since_start.value_or(0s)};
    wire::HistoryReply reply{.changes = {wire::fail_safe_row(action, UtcTime{at}, 10ms)}};
    if (!since_start) reply.changes[0].text = std::to_string(next_serial);
    FlowChanges changes;
    changes.take(reply);
    History answer{commands};
    changes.interleave(answer, {}, nullptr, 60ms);
    EXPECT_EQ(answer.rows.size(), commands.size() + 1);
    return std::ranges::find(answer.rows, RowKind::fail_safe, &HistoryRow::kind) - answer.rows.begin();
}

TEST(FlowChanges, AnActionComesBeforeTheCommandThatWasOnItsWayAndAfterThoseThatWereLost) {
    using enum CommandOutcome;
    const std::vector commands{issued_command(1, 1s, confirmed), issued_command(2, 2s, unknown),
                               issued_command(3, 2980ms, confirmed)};
    EXPECT_EQ(place_of_action(commands, 3s, 2), 2);
}

TEST(FlowChanges, AReplacedControllerThatGoesOnSendingPutsNoActionBeforeItsSuccessorsCommands) {
    using enum CommandOutcome;
    const std::vector commands{issued_command(1, 1s, confirmed), issued_command(2, 9s, unknown),
                               issued_command(100, 3s, confirmed), issued_command(101, 10s, confirmed)};
    // The valve has restarted, with its flash or without.
    for (const Serial next_serial : {100, 0}) {
        EXPECT_EQ(place_of_action(commands, 7s, next_serial, 2s), 3);
        EXPECT_EQ(place_of_action(commands, 7s, next_serial, std::nullopt), 3);
    }
}

}  // namespace
}  // namespace punctual::control
