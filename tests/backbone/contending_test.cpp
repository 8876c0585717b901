#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/routers/backbone/upward.hpp"

namespace punctual::mesh::old {
namespace {

/// A node whose parent is one radio of a gateway, which it has not tried by contention for long. It hears another too.
class Contending : public testing::Test {
protected:
    Contending() {
        for (int i = 0; i < 100; ++i) other.link.on_success(start, 20);
        place.parent = &parent;
    }

    /// With the parent alone, or both.
    [[nodiscard]] Outlook outlook(std::size_t known) const {
        return {.now = start, .direction = Direction::up, .ways = {ways.data(), known}, .queue = queue, .place = place};
    }

    Neighbour parent{.advert = {.rank = 0}, .link = LinkEstimate(start, 1), .prospect = {.utilisation = 0.1F}};
    Neighbour other{.advert = {.rank = 0}, .link = LinkEstimate(start, 20), .prospect = {.utilisation = 0.1F}};
    std::array<Way, 2> ways{Way{.next = &parent, .advert = parent.advert}, Way{.next = &other, .advert = other.advert}};
    std::array<Queued, 1> queue{Queued{.message = {.kind = Kind::reading, .expires = start + 30ms}}};
    BackbonePlace place{.cycle = 32ms,
                        .wait = wait_for_departure(1, 32ms),
                        .delay = {15, 30},
                        .beyond = {3.5, 1},
                        .departure = start + 28ms,
                        .capacity_bits = 800,
                        .largest_bits = 800,
                        .next_body_bits = 900};
};

TEST_F(Contending, IsNotRationedWhereAnotherRadioOfAGatewayIsQuiet) {
    const auto spills = [&](std::size_t known) {
        Outlook rationed = outlook(known);
        rationed.may_spill_at = start + 1s;
        return upward::should_spill(rationed);
    };
    EXPECT_FALSE(spills(1));
    EXPECT_TRUE(spills(2));
}

TEST_F(Contending, IsNotRationedForItsOwnHurriedReadingsWhileAllOfItsFewTriesSucceed) {
    for (int i = 0; i < 300; ++i) parent.link.on_success(start - 300s + i * 1s, 20);
    queue[0].arrived = start;
    queue[0].from = broadcast;
    Outlook rationed = outlook(1);
    rationed.may_spill_at = start + 1s;
    EXPECT_TRUE(upward::should_spill(rationed));
    for (int i = 0; i < 5; ++i) {
        parent.link.on_failure(start);
        parent.link.on_success(start, 20);
    }
    EXPECT_FALSE(upward::should_spill(rationed));
}

TEST_F(Contending, ASlowFlowFitsByAnyRadioOfAGateway) {
    const FlowSpec flow{.period = 20s, .deadline = 30ms, .q = 0.95};
    EXPECT_GT(upward::forecast(outlook(1), flow).bound, 30ms);
    EXPECT_LE(upward::forecast(outlook(2), flow).bound, 30ms);
}

}  // namespace
}  // namespace punctual::mesh::old
