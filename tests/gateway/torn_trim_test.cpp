// A power cut may keep a trim and lose any of the notes that went with it. The hole is no damage.
#include "gateway/lost_disks.hpp"

namespace punctual::testing {
namespace {

bool is_segment(const Notes::value_type& note) { return note.first.starts_with("segment/"); }

/// Cuts the power if a trim is being written. The segment's note and the other notes may each be saved with it.
void tear_any_trim(Cluster& cluster, std::size_t gateway, bool saves_segment, bool saves_others) {
    std::optional<StoreWrite>& write = cluster[gateway].writing;
    if (!write || write->trim_from == write->trim_to) return;
    std::erase_if(write->notes, [&](const auto& note) { return !(is_segment(note) ? saves_segment : saves_others); });
    cluster[gateway].disk.apply(*write);
    write.reset();
    cluster.power_off(gateway);
}

class TornTrim : public ::testing::TestWithParam<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(PowerCut, TornTrim, ::testing::Combine(::testing::Bool(), ::testing::Bool()));

// The first power cut tears an entry. The next start trims it, as a segment with no rows, and the second tears that.
TEST_P(TornTrim, OnTwoDisksLeavesHistoryWhole) {
    const auto [saves_segment, saves_others] = GetParam();
    Cluster cluster(2);
    for (const std::size_t gateway : {0, 1}) cluster.hear(gateway);
    cluster.run_for(500us);
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    for (const Instant limit = cluster.now() + 10s; cluster[0].side || cluster[1].side; cluster.run_for(100us)) {
        ASSERT_LT(cluster.now(), limit) << "no trim";
        for (const std::size_t gateway : {0, 1}) tear_any_trim(cluster, gateway, saves_segment, saves_others);
    }
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_with_readings(10s, 100ms);
    cluster.run_for(1s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole) << reply_of(cluster, 0).loss;
    EXPECT_EQ(answer.serials.size(), cluster.heard.size() - 2) << "all but the two torn readings";
    for (const std::size_t gateway : {0, 1}) EXPECT_TRUE(std::ranges::none_of(cluster[gateway].disk.notes, is_segment));
}

TEST(PowerCut, InTheTrimOfASegmentThatHasJustBeenFilledIsNotTakenForDamage) {
    Cluster cluster(2);
    cluster[0].crowded = true;
    for (const Instant limit = cluster.now() + 1min; cluster[0].side; tear_any_trim(cluster, 0, false, false)) {
        ASSERT_LT(cluster.now(), limit) << "no trim";
        cluster.run_with_readings(500us, 500us);
    }
    cluster.start(0);
    EXPECT_EQ(cluster[0].counters().torn_entries, 0);
}

}  // namespace
}  // namespace punctual::testing
