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

/// The valve fails safe as it is removed, and may have no way left to say so.
class RemovedValve : public ::testing::Test {
protected:
    void remove(bool with_device, Duration then = 10s) {
        Directory& lists = cluster.directory;
        const Address device = lists.flows.at(number(valve)).spec.device;
        std::erase_if(lists.flows, [&](const FlowEntry& flow) {
            return flow.spec.id == valve || (with_device && flow.spec.device == device);
        });
        std::erase_if(lists.devices, [&](const DeviceEntry& node) { return with_device && node.address == device; });
        ++lists.version;
        cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, lists); });
        removed_at = cluster.utc();
        cluster.run_for(then);
        ASSERT_EQ(cluster[1].side->directory().version, lists.version);
    }
    void list_watchdog(Duration watchdog) {
        cluster.directory.instruments.add({.flow = valve, .watchdog = watchdog});
        ++cluster.directory.version;
        cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, cluster.directory); });
        cluster.run_for(1s);
        cluster.directory.instruments = {};
    }
    void obey(std::size_t gateway) {
        obeyed = cluster.hear(gateway, valve);
        cluster.run_for(100ms);
    }
    void report(std::size_t gateway) {
        cluster.act(gateway, [&](WiredSide& side, Instant now) {
            side.on_fail_safes(now, {{.flow = valve, .id = FailSafeId{7}, .at = now, .next_serial = obeyed + 1}});
        });
        cluster.run_for(3s);
    }
    /// How many gateways warn about a second from so long after the removal.
    std::size_t warnings(Duration after = 0s) {
        std::size_t count = 0;
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
            const UtcTime from = removed_at + after;
            count += cluster.ask(gateway, {1, valve, wire::RowKind::fail_safe, from, from + 1s, 0, 10}).changes.size();
        }
        return count;
    }

    /// So that some lack its receipts.
    static constexpr std::size_t gateways = 5;
    Cluster cluster{gateways};
    Serial obeyed = 0;
    UtcTime removed_at;
};

TEST_F(RemovedValve, ThatGoesWithItsDeviceLeavesAWarningForJustThatTime) {
    obey(0);
    remove(true);
    for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
        cluster.power_off(gateway);
        cluster.start(gateway);
        cluster.run_for(10s);
    }
    EXPECT_EQ(warnings(), gateways);
    EXPECT_EQ(warnings(-2s), 0);
    EXPECT_EQ(warnings(10s), 0);
}

TEST_F(RemovedValve, WithALongWatchdogIsWarnedOfUntilThatHasRunOut) {
    list_watchdog(20s);
    obey(0);
    remove(true);
    cluster.run_for(30s);
    EXPECT_EQ(warnings(19500ms), gateways);
    EXPECT_EQ(warnings(25s), 0);
}

TEST_F(RemovedValve, KnownIssueIsNotWarnedOfUntilItsWatchdogIfAllGatewaysRestartAsItGoes) {
    list_watchdog(20s);
    obey(0);
    remove(true, 1s);
    for (std::size_t gateway = 0; gateway < gateways; ++gateway) cluster.power_off(gateway);
    for (std::size_t gateway = 0; gateway < gateways; ++gateway) cluster.start(gateway);
    cluster.run_for(40s);
    expect_known_issue(warnings(19500ms), {.right = gateways, .at_worst = 0});
}

TEST_F(RemovedValve, IsWarnedOfUntilItReportsToAnyGateway) {
    obey(0);
    remove(false);
    EXPECT_EQ(warnings(), gateways);
    report(3);
    EXPECT_EQ(warnings(), 0);
}

TEST_F(RemovedValve, ThatHadFailedSafeAtAnotherGatewayLeavesNoWarning) {
    obey(0);
    obey(2);
    report(2);
    remove(true);
    EXPECT_EQ(warnings(), 0);
}

TEST_F(RemovedValve, ThatWasNeverCommandedLeavesNoWarning) {
    remove(true);
    EXPECT_EQ(warnings(), 0);
}

TEST_F(FailSafeRows, CannotBeWrittenByAClient) {
    cluster.send(0, wire::Notes{1, {{valve, wire::RowKind::fail_safe, 5, cluster.utc()}}});
    cluster.run_for(10ms);
    EXPECT_THAT(stored_at(0), IsEmpty());
}

}  // namespace
}  // namespace punctual::testing
