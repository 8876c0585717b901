#include "punctual/mesh/forward/command_slots.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace punctual::mesh::command_slots_test {
namespace {

/// One radio with a window every 3 ms. All but two would preempt, and each of those holds one frame.
class CommandSlots : public testing::Test {
protected:
    static constexpr Tick first_gap = 90;
    static constexpr Tick second_gap = 180;

    LinkState& new_link(const std::vector<Tick>& starts = {30, 60, 90, 120, 150, 180, 210, 240, 270, 300}) {
        Link link{.neighbour = static_cast<Address>(links_.size() + 1), .use = Link::Use::down};
        for (const Tick start : starts) {
            const bool is_gap = start == first_gap || start == second_gap;
            link.windows.push_back({.start = start, .clear_length = static_cast<Tick>(is_gap ? 30 : 0), .longest = 51});
        }
        return links_.emplace_back(link, std::span<const Appointment>(), clock_.timing, nullptr);
    }
    /// Without a slack, no bound fits the command, but it has hope.
    void add(LinkState& link, std::optional<Duration> slack) {
        const Queued& item =
            items_.emplace_back(Queued{.bits = 120, .message = {.kind = Kind::command, .expires = now_ + 60ms}});
        commands_.push_back({{&link, slack ? now_ + *slack : Instant::min(), !slack}, &item, now_});
    }
    Slot first_slot() {
        const std::array free{now_};
        return choose_command_slots(now_, commands_, free, clock_, default_fitted.downward, random_).at(0);
    }
    static Tick start_of(const Slot& slot) { return slot.link->plan.windows[slot.index].start; }

private:
    SlotClock clock_{Hardware{}};
    Instant now_ = clock_.start_of(0);
    Random random_{1};
    std::deque<LinkState> links_;
    std::deque<Queued> items_;
    std::vector<WaitingCommand> commands_;
};

TEST_F(CommandSlots, ALinkThatLosesOneGapWaitsForTheNext) {
    LinkState& relaxed = new_link();
    LinkState& urgent = new_link();
    add(relaxed, 35ms);
    add(urgent, 18ms);
    const Slot slot = first_slot();
    EXPECT_EQ(slot.link, &urgent);
    EXPECT_EQ(start_of(slot), first_gap);
}

TEST_F(CommandSlots, ACommandPreemptsIfTheGapWouldLeaveItNoSlack) {
    add(new_link(), 10ms);
    EXPECT_TRUE(first_slot().preempts);
}

TEST_F(CommandSlots, ACommandThatNoBoundFitsNeverPreempts) {
    add(new_link(), std::nullopt);
    EXPECT_EQ(start_of(first_slot()), first_gap);
}

TEST_F(CommandSlots, ACommandThatNoBoundFitsGoesBeforeOneThatCanWait) {
    add(new_link(), 40ms);
    LinkState& late = new_link();
    add(late, std::nullopt);
    EXPECT_EQ(first_slot().link, &late);
}

TEST_F(CommandSlots, ACommandThatNoBoundFitsLeavesTheWindowThatAnotherNeedsForItsBound) {
    LinkState& late = new_link();
    for (int command = 0; command < 3; ++command) add(late, std::nullopt);
    LinkState& fitting = new_link({first_gap, second_gap});
    add(fitting, 12ms);
    const Slot slot = first_slot();
    EXPECT_EQ(slot.link, &fitting);
    EXPECT_EQ(start_of(slot), first_gap);
}

TEST_F(CommandSlots, AGapGoesToTheFullerFrameIfAllCanWait) {
    add(new_link(), 40ms);
    LinkState& fuller = new_link();
    add(fuller, 45ms);
    add(fuller, 45ms);
    EXPECT_EQ(first_slot().link, &fuller);
}

}  // namespace
}  // namespace punctual::mesh::command_slots_test
