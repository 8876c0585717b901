#include "stories/story.hpp"

namespace punctual {
namespace {

/// From 30 s on, a relay gets each twentieth frame from its sensor damaged, and acknowledges it.
class LostHeartbeats : public Story {
protected:
    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override {
        const bool counts = now >= TrueTime{30s} && place.device == relay &&
                            number(reception.frame.source) == relay + 1 && reception.frame.destination != broadcast;
        if (counts && frames_++ % 20 == 0) reception.frame.body.back() ^= 1;
        return true;
    }

    std::size_t relay = 0;

private:
    int frames_ = 0;
};

TEST_F(LostHeartbeats, CostASlowSensorOneMarkAtMost) {
    two_gateways();
    relay = repeater(1, 0);
    const FlowId sensor = flow(2, 0, {.period = 4s, .deadline = 1s, .q = 0.9});
    begin(153s);
    end();
    EXPECT_TRUE(held(sensor, 45s, 150s));
}

}  // namespace
}  // namespace punctual
