#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <deque>
#include <map>
#include <thread>

#include "punctual/core/random.hpp"
#include "punctual/net/dialer.hpp"
#include "punctual/net/link_threads.hpp"
#include "punctual/net/local_socket.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::net::link_test {
namespace {

using Message = std::vector<std::uint8_t>;

constexpr Duration patience = 30s;

struct Inbox {
    std::vector<Message> messages;
    bool closed = false;

    Link::Handlers handlers() {
        return {[this](ByteView bytes) { messages.emplace_back(bytes.begin(), bytes.end()); },
                [this](const std::string& /*reason*/) { closed = true; }};
    }
};

std::vector<Message> random_messages(std::size_t count, std::uint32_t most_bytes) {
    Random random(1);
    std::vector<Message> messages(count);
    for (Message& message : messages) {
        message.resize(random.below(most_bytes + 1));
        for (auto& byte : message) byte = static_cast<std::uint8_t>(random.below(256));
    }
    return messages;
}

class Links : public testing::Test {
protected:
    Loop loop;
    std::pair<Descriptor, Descriptor> ends = socket_pair();
    std::unique_ptr<Link> near = local_link(loop, std::move(ends.first));
    Inbox inbox;
};

TEST_F(Links, CarryMessagesOfEverySizeWholeAndInOrder) {
    const auto far = local_link(loop, std::move(ends.second));
    auto messages = random_messages(500, 3000);
    messages[7].clear();
    messages[250].resize(max_message_bytes, 9);
    near->start(inbox.handlers());
    for (const Message& message : messages) far->send(view(message));
    ASSERT_TRUE(loop.run_until([&] { return inbox.messages.size() == messages.size(); }, patience));
    EXPECT_TRUE(inbox.messages == messages);
}

TEST_F(Links, WriteTheAnswerToASlowMessageBeforeTheyHandOverTheNext) {
    const int far_socket = ends.second.number();
    const auto far = local_link(loop, std::move(ends.second));
    std::vector<int> unread_bytes;
    near->start({[&](ByteView /*message*/) {
        ASSERT_EQ(ioctl(far_socket, FIONREAD, &unread_bytes.emplace_back()), 0);
        near->send(Message{1});
        std::this_thread::sleep_for(1ms);
    }});
    for (int i = 0; i < 3; ++i) far->send(Message{1});
    ASSERT_TRUE(loop.run_until([&] { return unread_bytes.size() == 3; }, patience));
    EXPECT_EQ(unread_bytes, (std::vector{0, 5, 10}));
}

TEST_F(Links, GoOnWithTheNextMessageAfterAHandlerHasThrown) {
    const auto far = local_link(loop, std::move(ends.second));
    const auto messages = random_messages(4, 100);
    near->start({[&](ByteView bytes) {
        inbox.messages.emplace_back(bytes.begin(), bytes.end());
        if (inbox.messages.size() == 2) throw std::runtime_error("once");
    }});
    for (std::size_t i = 0; i < 3; ++i) far->send(view(messages[i]));
    EXPECT_THROW(loop.run_until([] { return false; }, patience), std::runtime_error);
    far->send(view(messages[3]));
    ASSERT_TRUE(loop.run_until([&] { return inbox.messages.size() == messages.size(); }, patience));
    EXPECT_TRUE(inbox.messages == messages);
}

TEST_F(Links, CloseOnAnOversizedLength) {
    near->start(inbox.handlers());
    const std::array<std::uint8_t, 4> length{0xff, 0xff, 0xff, 0x7f};
    ASSERT_EQ(write(ends.second.number(), length.data(), length.size()), 4);
    EXPECT_TRUE(loop.run_until([&] { return inbox.closed; }, patience));
}

TEST_F(Links, CloseWhenTheOtherEndStopsReading) {
    near->start(inbox.handlers());
    const Message megabyte(1 << 20);
    for (std::size_t i = 0; i < max_backlog_bytes / megabyte.size() + 4; ++i) near->send(view(megabyte));
    EXPECT_LE(near->backlog(), max_backlog_bytes);
    EXPECT_TRUE(loop.run_until([&] { return inbox.closed; }, patience));
}

TEST_F(Links, MayBeDestroyedByTheirOwnHandler) {
    const auto far = local_link(loop, std::move(ends.second));
    int calls = 0;
    near->start({[&](ByteView /*message*/) {
        near.reset();
        ++calls;
    }});
    far->start(inbox.handlers());
    for (const Message& message : random_messages(3, 10)) far->send(view(message));
    ASSERT_TRUE(loop.run_until([&] { return inbox.closed; }, patience));
    EXPECT_EQ(calls, 1);
}

TEST_F(Links, KeepTheirOrderThroughThreadsWhoseRingsOverflow) {
    LinkThreads threads(1);
    std::unique_ptr<Link> echo = threads.adopt(local_connection(std::move(ends.second)));
    bool echo_closed = false;
    echo->start(
        {[&](ByteView message) { echo->send(message); }, [&](const std::string& /*reason*/) { echo_closed = true; }});
    const Ticker polling(loop, 20ms, [&] { threads.poll(); });
    const auto messages = random_messages(10'000, 600);
    near->start(inbox.handlers());
    for (const Message& message : messages) near->send(view(message));
    ASSERT_TRUE(loop.run_until([&] { return inbox.messages.size() == messages.size(); }, patience));
    EXPECT_TRUE(inbox.messages == messages);
    near.reset();
    EXPECT_TRUE(loop.run_until([&] { return echo_closed; }, patience));
}

TEST(Dialer, FindsALateListenerBehindALongPathAndReturnsAfterABreak) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / std::string(200, 'x') / "socket";
    make_private_folder(path.parent_path());
    Loop loop;
    int opened = 0;
    int closed = 0;
    const Dialer dialer(loop, local_connector(loop, path), {[&] { ++opened; }, nullptr, [&] { ++closed; }});
    ASSERT_TRUE(loop.run_until([&] { return dialer.failure().ends_with("No such file or directory"); }, patience));
    const auto listener = listen_local(loop, path, [](Descriptor /*closed at once*/) {});
    ASSERT_TRUE(loop.run_until([&] { return opened == 2; }, patience));
    EXPECT_EQ(closed, 1);
}

TEST(Timer, ManyFireInTheOrderOfTheirLastTimesAndEachAfterWhatTheLastHasPosted) {
    Loop loop;
    Random random(1);
    std::vector<int> happened;
    std::deque<Timer> timers;
    std::vector<MachineTime> times(200, MachineTime::max());
    for (int i = 0; i < std::ssize(times); ++i) {
        timers.emplace_back(loop, [&, i] {
            happened.push_back(i);
            loop.post([&] { happened.push_back(-1); });
        });
    }
    const MachineTime past = machine_now() - 1s;
    for (int step = 0; step < 2000; ++step) {
        const std::size_t i = random.below(200);
        times[i] = random.below(4) == 0 ? MachineTime::max() : past + Duration(random.below(200) * 200 + i);
        timers[i].set(times[i]);
    }
    std::map<MachineTime, int> in_order;
    for (int i = 0; i < std::ssize(times); ++i) in_order[times[i]] = i;
    in_order.erase(MachineTime::max());
    std::vector<int> expected;
    for (const auto& [time, i] : in_order) expected.insert(expected.end(), {i, -1});
    ASSERT_TRUE(loop.run_until([&] { return happened.size() == expected.size(); }, patience));
    loop.poll();
    EXPECT_EQ(happened, expected);
}

TEST(Timer, FiresOnceAtTheLastTimeSetAndNeverEarly) {
    Loop loop;
    std::vector<MachineTime> fired;
    Timer timer(loop, [&] { fired.push_back(machine_now()); });
    const MachineTime due = machine_now() + 20ms;
    timer.set(machine_now() - 1s);
    timer.set(due);
    Timer(loop, [] { FAIL() << "a destroyed timer fired"; }).set(machine_now());
    ASSERT_TRUE(loop.run_until([&] { return !fired.empty(); }, patience));
    loop.run_until([] { return false; }, 20ms);
    ASSERT_EQ(fired.size(), 1);
    EXPECT_GE(fired[0], due);
}

}  // namespace
}  // namespace punctual::net::link_test
