#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::Le;

class RecalledValves : public ::testing::Test {
protected:
    void fail_safe(std::uint64_t id) {
        cluster.act(0, [&](WiredSide& side, Instant now) {
            side.on_fail_safes(now, {{.flow = valve, .id = FailSafeId{id}, .at = now}});
        });
        cluster.run_for(100ms);
    }
    void obey() {
        last = cluster.hear(0, valve);
        cluster.run_for(100ms);
    }
    /// The last recall of any of these gateways since the last call.
    wire::FailSafes recalled(const std::set<std::size_t>& gateways = {0}) {
        wire::FailSafes found;
        for (const auto& [from, message] : std::exchange(cluster.received, {})) {
            const auto* known = std::get_if<wire::FailSafes>(&message);
            if (known != nullptr && known->recalled && gateways.contains(from)) found = *known;
        }
        return found;
    }
    static std::vector<Serial> serials(const wire::FailSafes& known) {
        std::vector<Serial> found;
        for (const wire::HistoryRow& row : known.rows) found.push_back(row.serial);
        return found;
    }
    void cut_power() {
        for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
        cluster.run_for(1min);
        cluster.received.clear();
        for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.start(gateway);
        cluster.run_for(1s);
    }

    Cluster cluster{3};
    Serial last = 0;
};

TEST_F(RecalledValves, OutlastAPowerCutThatFollowsAtOnce) {
    obey();
    cluster.run_with_readings(20s, 100ms);
    fail_safe(777);
    obey();
    cut_power();
    const wire::FailSafes known = recalled();
    ASSERT_THAT(serials(known), ElementsAre(last, 777));
    EXPECT_THAT(known.ages[0], AllOf(Ge(60s), Le(62s)));
}

TEST_F(RecalledValves, OutlastTheirRowsAndAPowerCut) {
    obey();
    fail_safe(777);
    const LogPosition after_them = cluster[0].disk.end;
    cluster.run_with_readings(20s, 100ms);
    for (LogPosition position = 0; position < after_them; ++position) cluster[0].disk.entries.erase(position);
    cut_power();
    EXPECT_THAT(serials(recalled()), ElementsAre(last, 777));
}

TEST_F(RecalledValves, KeepTheirDatesAndTheirOrderAcrossAStepOfTheClocks) {
    constexpr std::uint64_t next_start = std::uint64_t{1} << fail_safe_count_bits;
    const UtcTime obeyed = cluster.utc();
    obey();
    fail_safe(777);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].clock_step = -10min;
    cluster.run_for(5s);
    fail_safe(next_start);
    cluster.send(0, wire::Hello{1, "controller", false});
    cluster.run_for(100ms);
    const wire::FailSafes known = recalled();
    ASSERT_THAT(serials(known), ElementsAre(last, 777, next_start));
    EXPECT_LT(abs(known.rows[0].at - obeyed), 100ms);
    EXPECT_THAT(known.ages[0], AllOf(Ge(5s), Le(6s)));
    cut_power();
    EXPECT_GT(recalled().ages.at(0), std::chrono::years{10}) << "its date lies ahead";
}

TEST_F(RecalledValves, ComeAgainToAClientThatWasPaused) {
    fail_safe(776);
    fail_safe(777);
    cluster.client_stopped = true;
    cluster.run_for(2s);
    obey();
    cluster.received.clear();
    cluster.client_stopped = false;
    cluster.run_for(500ms);
    EXPECT_THAT(serials(recalled()), ElementsAre(last, 776, 777));
}

TEST_F(RecalledValves, ComeAgainWithNewLists) {
    fail_safe(777);
    cluster.received.clear();
    Directory next = cluster[0].side->directory();
    ++next.version;
    cluster.propose(0, next);
    cluster.run_for(1s);
    EXPECT_THAT(serials(recalled()), ElementsAre(777));
}

TEST_F(RecalledValves, ComeFromTheSecondDiskTooForAClientThatLacksTheFirst) {
    fail_safe(777);
    cluster.run_for(2s);
    EXPECT_THAT(serials(recalled({1, 2})), ElementsAre(777));
    obey();
    cluster.run_for(2s);
    EXPECT_THAT(serials(recalled({1, 2})), ::testing::Contains(last));
}

}  // namespace
}  // namespace punctual::testing
