#include "punctual/mesh/old/admission/anteroom.hpp"

#include <gmock/gmock.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

using testing::ElementsAre;

struct Waiting : testing::Test, DropSink {
    Anteroom anteroom{3, *this};
    std::vector<FlowId> dropped;

    void on_drop(FlowId flow, DropReason /*reason*/) override { dropped.push_back(flow); }
    void add(Serial serial, std::uint16_t flow, Duration left, std::uint8_t priority = 3) {
        anteroom.add(start,
                     {.kind = Kind::command,
                      .priority = priority,
                      .flow = FlowId{flow},
                      .serial = serial,
                      .expires = start + left},
                     broadcast);
    }
    std::vector<Serial> released(Duration after, Serial refused = 0) {
        std::vector<Serial> serials;
        anteroom.release(start + after, [&](const Anteroom::Guest& guest) {
            if (guest.command.serial == refused) return false;
            serials.push_back(guest.command.serial);
            return true;
        });
        return serials;
    }
};

TEST_F(Waiting, TheMostPressedGoesFirstButNoneOvertakesItsOwnFlow) {
    add(1, 1, 4s);
    add(2, 1, 1s);
    add(3, 2, 2s);
    EXPECT_THAT(released(10ms, 1), ElementsAre(3));
    EXPECT_THAT(released(20ms), ElementsAre(1, 2));
    EXPECT_EQ(anteroom.due(), never);
}

TEST_F(Waiting, ACommandKeepsHalfOfItsTimeForTheRestOfItsWay) {
    add(1, 1, 100ms);
    add(2, 2, 200ms);
    EXPECT_THAT(released(60ms), ElementsAre(2));
    EXPECT_THAT(dropped, ElementsAre(FlowId{1}));
}

TEST_F(Waiting, WithoutRoomTheLowestPriorityIsDropped) {
    add(1, 1, 1s, 3);
    for (const Serial serial : {2, 3, 4}) add(serial, 2, 4s, 2);
    EXPECT_THAT(released(10ms), ElementsAre(2, 3, 4));
    EXPECT_THAT(dropped, ElementsAre(FlowId{1}));
}

}  // namespace
}  // namespace punctual::mesh::old
