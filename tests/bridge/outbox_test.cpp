#include "punctual/bridge/outbox.hpp"

#include <gmock/gmock.h>

namespace punctual::bridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct MqttOutbox : testing::Test {
    bool add(const std::string& text, Duration fresh_for = 1min, bool may_wait = false) {
        now += 1us;
        const MqttMessage::Lapse lapse{fresh_for, [text] { return "stale " + text; }};
        const auto kind = may_wait ? MqttMessage::Kind::change : MqttMessage::Kind::sample;
        return outbox.add({.text = text, .kind = kind, .lapse = lapse}, now);
    }
    std::vector<std::string> texts(const Outbox::Released& released) {
        dropped += released.dropped;
        std::vector<std::string> found;
        found.reserve(released.messages.size());
        for (const MqttMessage& message : released.messages) found.push_back(message.text);
        return found;
    }
    std::vector<std::string> answer(int id, Duration after) { return texts(outbox.on_answer(id, now += after)); }

    Outbox outbox;
    net::MachineTime now;
    std::size_t dropped = 0;
};

TEST_F(MqttOutbox, HoldsAMessageUntilALaterProbeIsAnswered) {
    add("a");
    ASSERT_TRUE(outbox.wants_probe(now));
    outbox.on_probe(1, now);
    add("b");
    add("c");
    EXPECT_THAT(answer(1, BrokerLag::probe_gap), ElementsAre("a"));
    ASSERT_TRUE(outbox.wants_probe(now));
    outbox.on_probe(2, now);
    EXPECT_THAT(answer(2, 1ms), ElementsAre("b", "c"));
    EXPECT_FALSE(outbox.wants_probe(now + 1s));
}

TEST_F(MqttOutbox, AfterAShortPauseCallsStaleWhatHasBecomeSo) {
    add("first");
    outbox.on_probe(1, now);
    answer(1, 1ms);
    add("fast", 100ms);
    add("slow", 300ms);
    outbox.on_probe(2, now);
    EXPECT_THAT(answer(2, 200ms), ElementsAre("stale fast", "slow"));
}

TEST_F(MqttOutbox, AfterAStallSendsOnlyChanges) {
    add("reading");
    add("change", 1min, true);
    outbox.on_probe(1, now);
    now += 1s;
    EXPECT_FALSE(add("later reading"));
    ASSERT_TRUE(outbox.wants_probe(now));
    outbox.on_probe(2, now);
    EXPECT_THAT(answer(1, 1s), ElementsAre("change"));
    EXPECT_EQ(dropped, 1);
    EXPECT_THAT(answer(2, 1ms), IsEmpty());
    EXPECT_TRUE(add("reading"));
}

TEST_F(MqttOutbox, AtAnExitWithoutAnAnswerSendsOnlyChanges) {
    add("reading");
    add("closed", 1min, true);
    EXPECT_THAT(texts(outbox.give_up()), ElementsAre("closed"));
    EXPECT_EQ(dropped, 1);
}

TEST_F(MqttOutbox, NeverSendsARepeatAfterTheChangeThatOutdatesIt) {
    outbox.add({.topic = "status", .text = "admitted", .kind = MqttMessage::Kind::repeat}, now);
    outbox.add({.topic = "status", .text = "degraded", .kind = MqttMessage::Kind::change}, now);
    outbox.on_probe(1, now);
    EXPECT_THAT(answer(1, 1ms), ElementsAre("degraded"));
    EXPECT_FALSE(outbox.wants_probe(now + 1s));
}

/// A link that carries so many messages a second, a probe counting as a tenth of one.
struct BrokerLink {
    int per_second = 0;
    Duration round_trip{};
    int flows = 0;  ///< Each has its status repeated every 2 s, and a reading every 10 s.
};

struct Carried {
    int readings = 0;
    std::map<std::string, int> repeats;  ///< By topic.
};

/// What reaches the broker in 40 s.
Carried carry(const BrokerLink& link) {
    Outbox outbox;
    Carried carried;
    std::deque<std::pair<net::MachineTime, int>> answers;
    net::MachineTime now;
    net::MachineTime link_free;
    const Duration each = Duration{1s} / link.per_second;
    for (int ms = 0; ms < 41'000; ++ms, now += 1ms) {
        for (int flow = ms / 100 % 20; ms < 40'000 && ms % 100 == 0 && flow < link.flows; flow += 20) {
            outbox.add({.topic = std::to_string(flow), .kind = MqttMessage::Kind::repeat}, now);
            if (ms / 2000 % 5 == flow / 20 % 5) outbox.add({.topic = "reading"}, now);
        }
        link_free = std::max(link_free, now);
        for (; !answers.empty() && answers.front().first <= now; answers.pop_front()) {
            for (const MqttMessage& message : outbox.on_answer(answers.front().second, now).messages) {
                link_free += each;
                ++(message.topic == "reading" ? carried.readings : carried.repeats[message.topic]);
            }
        }
        if (!outbox.wants_probe(now)) continue;
        outbox.on_probe(ms, now);
        link_free += each / 10;
        answers.emplace_back(link_free + link.round_trip, ms);
    }
    return carried;
}

TEST(MqttRepeats, GiveWayToReadingsOnANarrowLinkAndStillComeForEveryFlow) {
    for (const BrokerLink link : {BrokerLink{30, 1ms, 60}, BrokerLink{40, 100ms, 100}, BrokerLink{600, 20ms, 2400}}) {
        const Carried carried = carry(link);
        EXPECT_EQ(carried.readings, 4 * link.flows) << link.per_second;
        EXPECT_EQ(carried.repeats.size(), link.flows) << link.per_second;
    }
}

TEST(MqttRepeats, KeepTheirPaceOnAWideLinkHoweverLongItIs) {
    for (const Duration round_trip : {Duration{1ms}, Duration{200ms}}) {
        const Carried carried = carry({100'000, round_trip, 2400});
        EXPECT_EQ(carried.readings, 4 * 2400);
        EXPECT_THAT(carried.repeats, testing::Each(testing::Pair(testing::_, testing::Ge(19))));
    }
}

}  // namespace
}  // namespace punctual::bridge
