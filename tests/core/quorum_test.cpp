#include "punctual/core/quorum.hpp"

#include <gtest/gtest.h>

namespace punctual {
namespace {

using Stage = GatewayChange::Stage;

/// The last of the gateways is at that stage.
Quorum quorum_of(std::uint16_t gateways, std::optional<Stage> stage = {}) {
    Directory lists;
    for (std::uint16_t i = 0; i < gateways; ++i)
        lists.devices.push_back({std::to_string(i), Address{i}, Role::gateway});
    if (stage) lists.membership.change = {lists.devices.back().name, *stage};
    return Quorum(lists);
}

auto members(unsigned set) {
    return [set](Address gateway) { return (set >> number(gateway) & 1) != 0; };
}

TEST(Quorum, AGatewayWithoutAVoteChangesNothing) {
    EXPECT_EQ(quorum_of(4, Stage::catching_up), quorum_of(3));
    EXPECT_EQ(quorum_of(4, Stage::retiring), quorum_of(3));
}

TEST(Quorum, AJointOneIsThatOfBothLists) {
    for (std::uint16_t size = 3; size <= 8; ++size) {
        const Quorum without = quorum_of(size - 1);
        const Quorum with = quorum_of(size);
        const Quorum joint = quorum_of(size, Stage::leaving);
        EXPECT_EQ(joint, quorum_of(size, Stage::joining));
        for (unsigned set = 0; set < 1U << size; ++set) {
            const auto has = members(set);
            EXPECT_EQ(joint.is_majority(has), with.is_majority(has) && without.is_majority(has));
            EXPECT_EQ(joint.may_be_majority(has), with.is_majority(has) || without.is_majority(has));
            EXPECT_EQ(joint.meets_every_majority(has),
                      with.meets_every_majority(has) && without.meets_every_majority(has));
            EXPECT_EQ(with.meets_every_majority(has), !with.is_majority(members(~set)));
            EXPECT_EQ(joint.reached_by_majority(has), joint.is_majority(has));
            EXPECT_EQ(joint.reached_by_read_quorum(has), joint.meets_every_majority(has));
            EXPECT_TRUE(joint.is_majority(has) || std::cmp_less(std::popcount(set), joint.sure_majority()));
        }
    }
}

}  // namespace
}  // namespace punctual
