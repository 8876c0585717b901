#include <gmock/gmock.h>

#include "gateway/cluster.hpp"
#include "punctual/values/payload_format.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class FailSafeRows : public ::testing::Test {
protected:
    void report(std::size_t gateway, Duration age) {
        cluster.act(gateway, [&](WiredSide& side, Instant now) {
            side.on_fail_safes(now, {{.flow = valve, .id = FailSafeId{7}, .at = now - age, .uncertainty = 5ms}});
        });
    }
    std::vector<wire::HistoryRow> stored_at(std::size_t gateway) {
        return cluster.ask(gateway, {1, valve, wire::RowKind::fail_safe, {}, cluster.utc() + 1h, 0, 10}).rows;
    }
    [[nodiscard]] auto times_told() const {
        return std::ranges::count_if(cluster.received, [](const auto& message) {
            return std::holds_alternative<wire::FailSafes>(message.second);
        });
    }

    Cluster cluster{3};
};

TEST_F(FailSafeRows, AreToldOnlyOnceTheyAreOnTwoDisks) {
    cluster[1].sync_time = cluster[2].sync_time = 300ms;
    report(0, 0s);
    cluster.run_for(250ms);
    EXPECT_EQ(times_told(), 0);
    cluster.run_for(500ms);
    EXPECT_EQ(times_told(), 1);
}

TEST_F(FailSafeRows, ThatAreReportedAgainToAnotherGatewayAreOneWithTheTrueTime) {
    const UtcTime happened = cluster.utc() - 1h;
    report(0, 1h);
    cluster.run_for(10s);
    report(1, 1h + 10s);
    cluster.run_for(1s);
    const std::vector<wire::HistoryRow> rows = stored_at(2);
    ASSERT_THAT(rows, SizeIs(1));
    EXPECT_LE(rows[0].at, happened);
    EXPECT_GE(rows[0].at + rows[0].uncertainty, happened);
    EXPECT_LT(rows[0].uncertainty, 2s);
}

TEST_F(FailSafeRows, TakeAValueThatWasTooLongForItsReportFromTheLists) {
    cluster.directory.instruments.add({.flow = valve, .fail_safe = {42}});
    ++cluster.directory.version;
    const Payload listed = format_of(cluster.directory, valve).fail_safe().value();
    const std::uint32_t digest = fail_safe_digest(listed);
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, cluster.directory); });
    cluster.run_for(1s);
    cluster.act(0, [&](WiredSide& side, Instant now) {
        side.on_fail_safes(now, {{.flow = valve, .id = FailSafeId{7}, .at = now, .value_digest = digest}});
        side.on_fail_safes(now, {{.flow = valve, .id = FailSafeId{8}, .at = now, .value_digest = digest + 1}});
    });
    cluster.run_for(1s);
    const std::vector<wire::HistoryRow> rows = stored_at(0);
    ASSERT_THAT(rows, SizeIs(2));
    EXPECT_EQ(rows[0].payload, listed);
    EXPECT_THAT(rows[1].payload, IsEmpty()) << "the valve's file has another value";
}

TEST_F(FailSafeRows, ThatAreReportedWithAndWithoutTheirValueAreOneWithIt) {
    const Payload value{{1, 2, 3, 4, 5}, {Meaning::bare_float}};
    for (const auto& [id, payload] : {std::pair{7, value}, {7, {}}, {8, {}}, {8, value}}) {
        cluster.act(0, [&, id = id, payload = payload](WiredSide& side, Instant now) {
            side.on_fail_safes(now,
                               {{.flow = valve, .id = static_cast<FailSafeId>(id), .at = now, .payload = payload}});
        });
    }
    cluster.run_for(1s);
    const auto has_value = ::testing::Field(&wire::HistoryRow::payload, value);
    EXPECT_THAT(stored_at(1), ::testing::ElementsAre(has_value, has_value));
}

// The valve fails safe as it is removed, and no gateway takes its device's key any more.
TEST_F(FailSafeRows, KnownIssueOfAValveThatIsRemovedWithItsDeviceAreMissingWithNoWarning) {
    cluster.hear(0, valve);
    cluster.run_for(100ms);
    Directory& lists = cluster.directory;
    const Address device = lists.flows.at(number(valve)).spec.device;
    std::erase_if(lists.flows, [&](const FlowEntry& flow) { return flow.spec.device == device; });
    std::erase_if(lists.devices, [&](const DeviceEntry& node) { return node.address == device; });
    ++lists.version;
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, lists); });
    cluster.run_for(10s);
    ASSERT_EQ(cluster[1].side->directory().version, lists.version);
    const wire::HistoryReply reply = cluster.ask(1, {1, valve, wire::RowKind::fail_safe, {}, cluster.utc(), 0, 10});
    expect_known_issue(reply.rows.size() + reply.changes.size(), {.right = ::testing::Gt(0U), .at_worst = 0U});
}

TEST_F(FailSafeRows, CannotBeWrittenByAClient) {
    cluster.send(0, wire::Notes{1, {{valve, wire::RowKind::fail_safe, 5, cluster.utc()}}});
    cluster.run_for(10ms);
    EXPECT_THAT(stored_at(0), IsEmpty());
}

}  // namespace
}  // namespace punctual::testing
