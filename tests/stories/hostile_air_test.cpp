// Forged acknowledgements and jamming.

#include <set>

#include "stories/story.hpp"
#include "support/known_issue.hpp"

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
    expect_known_issue(share, {.right = testing::Eq(1), .at_worst = testing::Eq(0)});
}

class JammedGateways : public Story {
protected:
    void on_transmit(TrueTime /*now*/, RadioPlace /*place*/, const Transmission& transmission) override {
        if (transmission.message_bytes > 0) in_use.insert(transmission.channel);
    }

    std::set<Channel> in_use;  ///< By frames with messages.
};

TEST_F(JammedGateways, WithOneRadioLeaveEveryChannelThatTheyWereUsing) {
    radio().gateway_radios = 1;
    two_gateways();
    const FlowId sensor = flow(1, 0, reading);
    begin(123s);
    run_until(120s);
    ASSERT_GT(arrived(sensor, 20s, 29s), 0.9);

    happens(30s, 100s, event::Interference{{0, 0}, 0, {in_use.begin(), in_use.end()}, 100s});
    begin(123s);
    run_until(120s);
    EXPECT_GT(arrived(sensor, 90s, 119s), 0.9);
}

}  // namespace
}  // namespace punctual
