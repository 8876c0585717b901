#include <gtest/gtest.h>

#include "punctual/controller/history/flow_changes.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/wire/fail_safe_rows.hpp"

namespace punctual::control {
namespace {

// A primary that is cut off goes on sending, and so do its standby's higher serials, from before the action on.
TEST(PagedFailSafes, ComeOnceThoughTwoControllersSentAroundThem) {
    std::vector<HistoryRow> commands;
    for (const Serial first : {100, 200}) {
        for (int second = 0; second < 6; ++second) {
            commands.push_back({.kind = RowKind::command,
                                .serial = first + second,
                                .at = UtcTime{second * 1s},
                                .code = number(CommandOutcome::unknown)});
        }
    }
    wire::HistoryReply reply{.changes = {wire::fail_safe_row({.next_serial = 100}, UtcTime{3s}, 5ms)}};
    FlowChanges changes;
    changes.take(reply);
    std::size_t actions = 0;
    for (std::size_t page = 0; page < commands.size(); ++page) {
        History answer{.rows = {commands[page]}};
        const HistoryQuery query{.from_serial = page == 0 ? 0 : commands[page].serial};
        changes.interleave(answer, query, page + 1 < commands.size() ? &commands[page + 1] : nullptr, 100ms);
        actions += answer.rows.size() - 1;
    }
    EXPECT_EQ(actions, 1);
}

}  // namespace
}  // namespace punctual::control
