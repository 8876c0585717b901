#include "punctual/mesh/manage/plan_keeper.hpp"

#include <gtest/gtest.h>

#include "manage/sample_plan.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh::plan_keeper_test {
namespace {

constexpr Address node{20};
constexpr Address gateway{1};
constexpr Epoch epoch{3};
constexpr Key hop_key{2};

/// It runs edition 1.
class APlanKeeper : public testing::Test {
protected:
    APlanKeeper() {
        store(1, hop_key);
        keeper.start(1, 0);
        keeper.take_assignment();
    }

    void store(Edition edition, const std::optional<Key>& its_key, std::optional<Address> absent = {}) {
        SealedAssignment sealed{.plan = encode_plan(sample_plan(node), Timing(hardware)), .absent = absent};
        if (its_key) sealed.wrapped_key = key.wrap(*its_key, edition);
        sealed.key_name = name_of(hop_key);
        EXPECT_TRUE(keeper.store(edition, sealed, key));
    }
    [[nodiscard]] Parcel parcel_of(const Notice& notice, const Key& tagged_with = hop_key) const {
        PlanKeeper parent(gateway, 1, hardware, epoch);
        parent.pass_on(notice, tagged_with);
        return parent.take_parcel();
    }

    const Hardware hardware;
    const ParcelKey key{Key{1}, epoch};
    PlanKeeper keeper{node, 1, hardware, epoch};
};

TEST_F(APlanKeeper, TakesAPartWithoutAKeyOnlyIfItHoldsTheKeyThatIsNamed) {
    const Key next_key{7};
    SealedAssignment sealed{.plan = encode_plan(sample_plan(node), Timing(hardware)), .key_name = name_of(next_key)};
    EXPECT_FALSE(keeper.store(3, sealed, key));
    store(2, next_key);
    EXPECT_TRUE(keeper.store(3, sealed, key));
    keeper.start(3, 0);
    EXPECT_EQ(keeper.take_assignment().value().hop_key, next_key);
}

TEST_F(APlanKeeper, StartsAPartOnlyAtItsNoticeAndPassesThatOnOnce) {
    store(2, hop_key);
    EXPECT_FALSE(keeper.take_assignment());
    EXPECT_TRUE(keeper.take_notice(100, parcel_of({2, 150})));
    EXPECT_EQ(keeper.take_assignment().value().starts_at, NetworkTime{150 * Timing(hardware).cycle()});
    EXPECT_TRUE(keeper.has_parcel());
    while (keeper.has_parcel()) EXPECT_EQ(keeper.take_parcel().sealed, parcel_of({2, 150}).sealed);
    keeper.take_notice(101, parcel_of({2, 150}));
    EXPECT_FALSE(keeper.has_parcel());
}

TEST_F(APlanKeeper, GoesToAStandbyPlanAndBackAndIgnoresRecordings) {
    store(2, std::nullopt, gateway);
    keeper.take_notice(100, parcel_of({2, 110}));
    EXPECT_EQ(keeper.running(), 2);
    EXPECT_EQ(keeper.take_assignment().value().hop_key, hop_key);
    keeper.take_notice(200, parcel_of({2, 210, true}));
    EXPECT_EQ(keeper.running(), 1);
    keeper.take_notice(300, parcel_of({2, 110}));
    EXPECT_FALSE(keeper.take_notice(100 + (1 << 16), parcel_of({2, 110})));
    EXPECT_EQ(keeper.running(), 1);
}

TEST_F(APlanKeeper, GoesBackAllTheWayThoughItMissedANoticeBetweenTwoStandbyPlans) {
    store(2, std::nullopt, gateway);
    store(3, std::nullopt, Address{2});
    for (const Notice notice : {Notice{2, 110}, {3, 210}, {3, 310, true}})
        keeper.take_notice(notice.start_cycle, parcel_of(notice));
    EXPECT_EQ(keeper.running(), 1);
    for (const Notice notice : {Notice{2, 410}, {3, 510, true}})
        keeper.take_notice(notice.start_cycle, parcel_of(notice));
    EXPECT_EQ(keeper.running(), 1);
}

TEST_F(APlanKeeper, KnowsThatItLacksAPartUnlessTheNoticeIsAnotherRegions) {
    Parcel notice = parcel_of({2, 110});
    notice.is_overheard = true;
    keeper.take_notice(100, notice);
    EXPECT_FALSE(keeper.lacks_a_part() || keeper.has_parcel());
    notice.is_overheard = false;
    keeper.take_notice(100, notice);
    EXPECT_TRUE(keeper.lacks_a_part() && keeper.has_parcel());
}

TEST_F(APlanKeeper, FollowsTheNoticeOfAnAnnexedCellOnlyIfItHasAPartInThat) {
    const Parcel notice = parcel_of({.edition = 2, .start_cycle = 110, .annexes = true});
    keeper.take_notice(100, notice);
    EXPECT_FALSE(keeper.lacks_a_part() || keeper.has_parcel());
    store(2, hop_key);
    keeper.take_notice(100, notice);
    EXPECT_EQ(keeper.running(), 2);
}

TEST_F(APlanKeeper, TakesNoNoticeUnderAHopKeyThatHasBeenReplaced) {
    store(2, hop_key, gateway);
    store(3, Key{4});
    EXPECT_FALSE(keeper.take_notice(100, parcel_of({3, 110})));
    EXPECT_TRUE(keeper.take_notice(100, parcel_of({3, 110}, Key{4})));
    EXPECT_FALSE(keeper.take_notice(200, parcel_of({2, 210})));
    EXPECT_EQ(keeper.running(), 3);
}

}  // namespace
}  // namespace punctual::mesh::plan_keeper_test
