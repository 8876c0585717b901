#include <gmock/gmock.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "punctual/mesh/frame/proof_body.hpp"
#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh {
namespace {

template <class Time>
class ShortTimes : public testing::Test {};
using Widths = testing::Types<TimeLeft, ByteTime>;
TYPED_TEST_SUITE(ShortTimes, Widths, );

TYPED_TEST(ShortTimes, EveryCodeIsLongerThanTheLastAndComesBackAsItself) {
    for (std::uint32_t code = 1; code <= TypeParam::largest; ++code) {
        ASSERT_GT(TypeParam::decode(code), TypeParam::decode(code - 1));
        ASSERT_EQ(TypeParam::floor(TypeParam::decode(code)), code);
        ASSERT_EQ(TypeParam::ceil(TypeParam::decode(code)), code);
    }
}

TYPED_TEST(ShortTimes, RoundTheWayTheySayAndByNoMoreThanAStep) {
    for (Duration time{}; time <= TypeParam::decode(TypeParam::largest); time += 37us) {
        const Duration below = TypeParam::decode(TypeParam::floor(time));
        ASSERT_LE(below, time);
        ASSERT_LE(time - below, TypeParam::step_at(time));
        ASSERT_GE(TypeParam::decode(TypeParam::ceil(time)), time);
    }
}

TYPED_TEST(ShortTimes, StopAtTheirEnds) {
    EXPECT_EQ(TypeParam::floor(Duration::min()), 0);
    EXPECT_EQ(TypeParam::ceil(Duration::max()), TypeParam::largest);
}

TEST(Messages, QIsRoundedUpToAClass) {
    FlowSpec flow = sensor_flow;
    for (const double q : {0.5, 0.9, 0.91, 0.95, 0.99, 0.999, 0.9999}) {
        flow.q = q;
        const Message message = make_message(Kind::reading, flow, 1, numbered(1), start, MessageKey(Key{}));
        EXPECT_GE(q_classes.at(message.q_class), std::min(q, q_classes.back()));
        EXPECT_TRUE(message.q_class == 0 || q_classes.at(message.q_class - 1) < q);
    }
}

TEST(ProofBodies, AReportComesBackWithBoundsNoSmaller) {
    const PathReport sent{.verdict = Verdict::shed,
                          .bound = 33'333us,
                          .hops = 7,
                          .via = Address{513},
                          .strict_verdict = Verdict::weak_link};
    const ProofBody got =
        decode_proof(encode(ProofBody{9, ProofBody::Report{sent, Serial{1} << 63, {}, {300, 7}}})).value();
    EXPECT_EQ(got.beat, 9);
    const auto& [path, next_serial, sending, boot, state, spare, meaning, watchdog] = got.report.value();
    EXPECT_EQ(meaning, Meaning::bare_float);
    EXPECT_EQ(std::tie(boot.count, boot.life), std::tuple(300, 7));
    EXPECT_FALSE(sending);
    EXPECT_EQ(next_serial, Serial{1} << 63);
    EXPECT_EQ(std::tie(path.verdict, path.hops, path.via), std::tie(sent.verdict, sent.hops, sent.via));
    EXPECT_GE(path.bound, sent.bound);
    EXPECT_LT(path.bound, 35ms);
    EXPECT_EQ(path.strict_verdict, sent.strict_verdict);
}

TEST(ProofBodies, OfAnyOtherLengthOrWithAnUnknownVerdictAreRefused) {
    const auto sizes_taken = [](Payload payload) {
        payload.resize(1);
        std::vector<std::size_t> sizes;
        for (std::size_t size = 1; size <= max_payload_bytes; ++size) {
            payload.resize(size);
            if (decode_proof(payload)) sizes.push_back(size);
        }
        return sizes;
    };
    const Payload report = encode(ProofBody{.report = ProofBody::Report{}});
    EXPECT_FALSE(decode_proof({}));
    EXPECT_EQ(sizes_taken(encode(ProofBody{})), (std::vector<std::size_t>{1, 5, 8, 12, 15}));
    // A gap shares its code with a valve's report, and one without actions is a call for the date.
    const Payload call = encode(ProofBody{.fail_safes = FailSafeReport{}});
    EXPECT_EQ(sizes_taken(encode(ProofBody{.short_gap = 0us})), (std::vector<std::size_t>{2, call.size()}));
    EXPECT_FALSE(decode_proof(encode(ProofBody{.fail_safes = FailSafeReport{.lost_since = RoughDate{1}}})));
    EXPECT_EQ(sizes_taken(report), (std::vector{report.size(), report.size() + 1}));
    Payload path = encode(ProofBody{.path = PathReport{.strict_verdict = Verdict::busy_relay}});
    EXPECT_EQ(path.size(), 5);
    path.push_back(0);
    EXPECT_FALSE(decode_proof(path));
    constexpr Verdict unknown{7};
    EXPECT_FALSE(decode_proof(encode(ProofBody{.path = PathReport{.verdict = unknown}})));
    using Report = ProofBody::Report;
    for (const Report& odd : {Report{.path = {.verdict = unknown}}, Report{.path = {.strict_verdict = unknown}},
                              Report{.state = FlowState{5}}})
        EXPECT_FALSE(decode_proof(encode(ProofBody{.report = odd})));
    EXPECT_FALSE(decode_proof(encode(ProofBody{.siblings = {{.verdict = unknown}}})));
}

}  // namespace
}  // namespace punctual::mesh
