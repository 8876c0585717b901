#include "punctual/mesh/access/slot_runner.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

/// By how much a runner orders its frames earlier, after these events and one more frame.
Duration added_lead(const std::function<void(SlotRunner&, Instant)>& events, Duration woken_late = 100us) {
    const Timing timing{Hardware{}};
    SlotRunner runner(1, timing);
    runner.on_wakeup({}, woken_late);
    const Instant later{1s};
    const Instant before = runner.free_from(later, 0);
    events(runner, Instant{10ms});
    runner.book({{.first_bit = Instant{20ms}}});
    EXPECT_TRUE(runner.take_due(runner.next_wakeup(), 0).value().may_go);
    return runner.free_from(later, 0) - before;
}

TEST(SlotRunners, BlameTheHostForARefusedOrderOnlyIfNoAcknowledgementExplainsIt) {
    const auto refusal = [](SlotRunner& runner, Instant at) { runner.on_too_late(0, at); };
    EXPECT_GT(added_lead(refusal), 0us);
    EXPECT_EQ(added_lead(refusal, 0us), 0us);
    for (const bool frame_first : {false, true}) {
        const auto events = [&](SlotRunner& runner, Instant at) {
            if (frame_first) runner.on_received(0, at + 100us);
            runner.on_too_late(0, at);
            if (!frame_first) runner.on_received(0, at + 100us);
        };
        EXPECT_EQ(added_lead(events), 0us) << frame_first;
    }
}

/// The lead of a host that has sent a frame in each of 1,000 cycles, of which every `nth` was ordered too late.
Duration lead_after_refusals(int nth) {
    const Timing timing{Hardware{}};
    SlotRunner runner(1, timing);
    Instant first_bit;
    for (int cycle = 1; cycle <= 1000; ++cycle) {
        first_bit += timing.cycle();
        runner.book({{.first_bit = first_bit}});
        runner.on_wakeup(runner.next_wakeup(), 100us);
        EXPECT_TRUE(runner.take_due(runner.next_wakeup(), 0).value().may_go);
        if (cycle % nth == 0) runner.on_too_late(0, first_bit);
    }
    return runner.free_from(first_bit, 0) - first_bit;
}

TEST(SlotRunners, OrderMuchEarlierForAHostThatIsOftenLateButNotForRareStalls) {
    EXPECT_GT(lead_after_refusals(10), 2ms);
    EXPECT_LT(lead_after_refusals(50), 600us);
}

TEST(SlotRunners, AllowForAJitteryHostsWorstWakeupsBeforeItMissesAnOrderButNotForAStall) {
    const auto lead_after = [](Duration one_in_a_hundred) {
        const Timing timing{Hardware{}};
        SlotRunner runner(1, timing);
        for (int i = 1; i < 1000; ++i) runner.on_wakeup({}, i % 100 == 0 ? one_in_a_hundred : 50us);
        return runner.free_from({}, 0) - Instant() - timing.turn;
    };
    EXPECT_LT(lead_after(50us), 100us);
    EXPECT_GT(lead_after(500us), 400us);
    EXPECT_LT(lead_after(2ms), 700us);
    EXPECT_LT(lead_after(20ms), 100us);
}

}  // namespace
}  // namespace punctual::mesh
