#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/core/term.hpp"
#include "punctual/core/valve_verdict.hpp"

namespace punctual::mesh {
namespace {

using testing::ElementsAre;

class Openings : public testing::Test, protected Rig {
protected:
    void SetUp() override {
        open(flow);
        run_for(5s);
    }
    /// Sends an opening, and returns whether the valve answers it.
    bool is_answered(Serial first, Handling handling = {}) {
        gateway.proofs.clear();
        root->send_command(now, flow.id, first, Payload(opening_bytes, number_++), now + flow.deadline, handling);
        run_for(300ms);
        return std::ranges::count(gateway.proofs, opening_answered, &Proof::verdict) > 0;
    }
    void obey(Serial serial) {
        command(flow, serial);
        run_for(flow.deadline);
    }

    static constexpr Serial earlier = first_serial_of(1);
    static constexpr Serial later = first_serial_of(2);
    FlowSpec flow = valve_flow;

private:
    std::uint8_t number_ = 0;
};

TEST_F(Openings, AreAllAnsweredAndLeaveTheCommandsTheirSerials) {
    EXPECT_TRUE(is_answered(later));
    obey(later + 1);
    EXPECT_TRUE(is_answered(later));
    EXPECT_TRUE(is_answered(later));
    obey(later + 2);
    EXPECT_THAT(commands, ElementsAre(numbered(later + 1), numbered(later + 2)));
}

TEST_F(Openings, OfAControllerThatIsFencedAreNotAnswered) {
    ASSERT_TRUE(is_answered(earlier));
    ASSERT_TRUE(is_answered(later));
    EXPECT_FALSE(is_answered(earlier));
}

TEST_F(Openings, AreAnsweredAfterARestartOfTheValve) {
    ASSERT_TRUE(is_answered(later));
    restart_device();
    SetUp();
    EXPECT_TRUE(is_answered(later));
}

TEST_F(Openings, OfAControllerThatIsCutOffAreRefusedAfterARestartAsItsCommandsWouldBe) {
    ASSERT_TRUE(is_answered(later));
    EXPECT_TRUE(is_answered(later, {.cut_off = true}));
    restart_device();
    SetUp();
    EXPECT_FALSE(is_answered(later, {.cut_off = true}));
    EXPECT_EQ(drops.count(DropReason::fenced), 1);
    EXPECT_TRUE(is_answered(later)) << "its controller has a majority again";
}

}  // namespace
}  // namespace punctual::mesh
