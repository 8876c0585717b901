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
        return outbox.add({.text = text, .may_wait = may_wait, .lapse = lapse}, now);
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

}  // namespace
}  // namespace punctual::bridge
