// What the mesh has no defence against.
#include <gtest/gtest-spi.h>

#include <set>

#include "stories/story.hpp"

namespace punctual {
namespace {

/// For 300 ms nobody hears a sensor whose readings have time to wait.
class ShortFade : public Story {
protected:
    double arrived_of_those_sent_in_it() {
        two_gateways();
        const FlowId sensor = flow(1, 0, {.period = 100ms, .deadline = 3s, .q = 0.9});
        happens(30s, 300ms, event::Obstruct{{device_of(sensor)}, 100});
        begin(40s);
        run_until(36s);
        return arrived(sensor, 30s, 30300ms);
    }

    void on_transmit_done(TrueTime now, RadioPlace /*place*/, TransmitResult& result) override {
        if (forged && now >= TrueTime{30s} && result.outcome == TransmitResult::Outcome::no_ack)
            result.outcome = TransmitResult::Outcome::acknowledged;
    }

    bool forged = false;
};

TEST_F(ShortFade, CostsNoReading) { EXPECT_EQ(arrived_of_those_sent_in_it(), 1); }

TEST_F(ShortFade, KnownIssueCostsReadingsIfBareAcknowledgementsAreForged) {
    forged = true;
    const double share = arrived_of_those_sent_in_it();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(share, 1), "share");
}

class JammedGateways : public Story {
protected:
    bool on_frame(TrueTime /*now*/, RadioPlace place, Reception& reception) override {
        if (place.device < 2) listened_on.insert(reception.channel);
        return true;
    }

    std::set<Channel> listened_on;
};

TEST_F(JammedGateways, KnownIssueWithOneRadioStayOnTheirChannels) {
    radio().gateway_radios = 1;
    two_gateways();
    const FlowId sensor = flow(1, 0, reading);
    begin(33s);
    run_until(30s);
    ASSERT_GT(arrived(sensor, 20s, 29s), 0.9);
    ASSERT_LE(listened_on.size(), 4);

    happens(30s, 100s, event::Interference{{0, 0}, 0, {listened_on.begin(), listened_on.end()}, 100s});
    begin(123s);
    run_until(120s);
    const double share = arrived(sensor, 90s, 119s);
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(share, 0.9), "share");
}

}  // namespace
}  // namespace punctual
