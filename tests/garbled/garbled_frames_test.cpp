// Whole running nodes, whose neighbours say anything. CMakeLists.txt makes every hop tag right.
#include <gmock/gmock.h>

#include "punctual/core/crypto.hpp"
#include "stories/story.hpp"

namespace punctual {
namespace {

/// The parameter is the share of frames and acknowledgements that are garbled, in hundredths.
class GarbledFrames : public Story, public testing::WithParamInterface<int> {
protected:
    bool on_frame(TrueTime now, RadioPlace /*place*/, Reception& reception) override {
        Frame& frame = reception.frame;
        heard_.push_back(frame.body);
        if (!is_garbled(now)) return true;
        if (random.chance(0.2)) frame.body = heard_[random.below(heard_.size())];
        if (random.chance(0.2)) frame.source = static_cast<Address>(random.below(random.chance(0.8) ? 20 : 0x10000));
        if (random.chance(0.1)) frame.sequence = any_byte();
        garble(frame.body);
        return true;
    }

    void on_transmit_done(TrueTime now, RadioPlace /*place*/, TransmitResult& result) override {
        if (result.outcome == TransmitResult::Outcome::acknowledged && is_garbled(now)) garble(result.ack_body);
    }

    TrueTime garbled_from;
    std::size_t garbled = 0;

private:
    bool is_garbled(TrueTime now) { return now >= garbled_from && random.chance(GetParam() / 100.0); }
    std::uint8_t any_byte() { return static_cast<std::uint8_t>(random.bits()); }

    /// Leaves the tag at the end as it is.
    template <typename Body>
    void garble(Body& body) {
        ++garbled;
        while (body.size() > tag_bytes && random.chance(0.7)) {
            const auto place = body.begin() + random.below(body.size() - tag_bytes);
            const auto tag = body.end() - tag_bytes;
            if (random.chance(0.5)) {
                *place ^= 1U << random.below(8);
            } else if (random.chance(0.5)) {
                *place = random.chance(0.5) ? UINT8_MAX : 0;
            } else if (random.chance(0.3)) {
                std::generate(place, tag, [this] { return any_byte(); });
            } else if (random.chance(0.5) && body.size() < body.capacity()) {
                body.insert(place, any_byte());
            } else {
                body.erase(place, tag);
            }
        }
    }

    std::vector<FrameBody> heard_;
};

TEST_P(GarbledFrames, BringNoDeviceOrGatewayDownAndChangeNoMessage) {
    ASSERT_EQ(CmacKey(Key{}).tag({}), 0) << "garbled frames would stop at the guards";
    grid(4);
    std::uint64_t on_time = 0;
    for (int turn = 0; turn < 8; ++turn) {
        SCOPED_TRACE(turn);
        trial.scenario.seed = random.bits();
        garbled_from = TrueTime{turn % 2 == 0 ? 0s : 10s};
        // Joining, repairs and new plans then go on in the garbling too.
        trial.scenario.events.clear();
        happens(13s, 2s, event::PowerOff{{random.below(16)}});
        begin(30s);
        const swarm::Outcome outcome = run().finish();
        // Whoever has the hop key can stop messages or make them late, but can do none of these.
        for (const char* kind : {"crash", "altered", "duplicate", "reordered", "false_receipt"})
            ASSERT_FALSE(outcome.failures.kinds.contains(kind)) << outcome.failures.text();
        on_time += outcome.tally.at("messages_on_time");
    }
    EXPECT_GT(garbled, 500 * GetParam());
    EXPECT_GT(on_time, 400);
}

INSTANTIATE_TEST_SUITE_P(InAHundred, GarbledFrames, testing::Values(1, 5, 25));

}  // namespace
}  // namespace punctual
