#include "punctual/net/trunk.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "punctual/net/dialer.hpp"
#include "punctual/net/local_socket.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::net::trunk_test {
namespace {

using Message = std::vector<std::uint8_t>;

constexpr Duration patience = 30s;

/// Sends its word on each new link, and keeps the answers.
struct Caller {
    Caller(Loop& loop, const Connector& connector, Message own)
        : word(std::move(own)),
          dialer(loop, connector,
                 {[this] { dialer.link()->send(word); },
                  [this](ByteView bytes) { answers.emplace_back(bytes.begin(), bytes.end()); }, [this] { ++closes; }}) {
    }

    Message word;
    std::vector<Message> answers;
    int closes = 0;
    Dialer dialer;
};

class Trunks : public testing::Test {
protected:
    Trunks() { make_private_folder(path.parent_path()); }

    void echo(std::unique_ptr<Link> link) {
        Link* key = link.get();
        served[key] = std::move(link);
        key->start({[key](ByteView bytes) { key->send(bytes); },
                    [this, key](const std::string& /*reason*/) { served.erase(key); }});
    }

    void call(const Connector& connector, int count) {
        for (int i = 0; i < count; ++i)
            callers.emplace_back(loop, connector, Message{std::uint8_t(i / 100), std::uint8_t(i % 100)});
    }

    [[nodiscard]] bool await_answers(std::size_t each) {
        const auto has_them = [&](const Caller& caller) { return caller.answers == std::vector(each, caller.word); };
        return loop.run_until([&] { return std::ranges::all_of(callers, has_them); }, patience);
    }

    ScratchFolder scratch;
    std::filesystem::path path = scratch.path() / "folder" / "socket";
    Loop loop;
    std::optional<Switchboard> board{std::in_place, loop, [this](auto link) { echo(std::move(link)); }};
    std::map<Link*, std::unique_ptr<Link>> served;
    int sockets = 0;
    std::unique_ptr<Pending> listen() {
        return listen_local(loop, path, [this](Descriptor socket) {
            ++sockets;
            std::unique_ptr<Link> link = local_link(loop, std::move(socket));
            board ? board->accept(std::move(link)) : refuse(std::move(link));
        });
    }
    /// As an air of 0.4.0 does, unless the first message is one that it knows.
    void refuse(std::unique_ptr<Link> link) {
        Link* key = link.get();
        served[key] = std::move(link);
        key->start({[key](ByteView bytes) {
                        key->send(bytes.size() == 2 ? bytes : view(Message{0, 1, 2, 3, 4, 5}));
                    },
                    [](const std::string& /*reason*/) {}});
    }
    Connector shared = trunk_connector(loop, local_connector(loop, path));
    std::deque<Caller> callers;
};

TEST_F(Trunks, CarryAThousandLinksOverOneSocketOnceTheListenerIsThere) {
    call(shared, 1000);
    ASSERT_TRUE(loop.run_until([&] { return callers.back().dialer.has_failed(); }, patience));
    EXPECT_TRUE(callers.back().dialer.failure().ends_with("No such file or directory"));
    const auto listener = listen();
    ASSERT_TRUE(await_answers(1));
    EXPECT_EQ(sockets, 1);
    EXPECT_EQ(served.size(), 1000);
}

TEST_F(Trunks, CloseOneBranchFromEitherEndAndKeepTheOthers) {
    const auto listener = listen();
    call(shared, 3);
    ASSERT_TRUE(await_answers(1));
    callers.pop_back();
    ASSERT_TRUE(loop.run_until([&] { return served.size() == 2; }, patience));
    served.erase(served.begin());
    ASSERT_TRUE(loop.run_until([&] { return callers[0].answers.size() + callers[1].answers.size() == 3; }, patience));
    EXPECT_EQ(callers[0].closes + callers[1].closes, 1);
    EXPECT_EQ(sockets, 1);
    callers.clear();
    EXPECT_TRUE(loop.run_until([&] { return served.empty(); }, patience));
}

TEST_F(Trunks, CloseEveryBranchWithTheLinkAndComeBackOverOneNewLink) {
    const auto listener = listen();
    call(shared, 50);
    ASSERT_TRUE(await_answers(1));
    board.emplace(loop, [this](auto link) { echo(std::move(link)); });
    ASSERT_TRUE(await_answers(2));
    EXPECT_EQ(sockets, 2);
    EXPECT_EQ(served.size(), 50);
    for (const Caller& caller : callers) EXPECT_EQ(caller.closes, 1);
}

TEST_F(Trunks, LeaveAPlainCallerItsOwnLink) {
    const auto listener = listen();
    call(local_connector(loop, path), 2);
    ASSERT_TRUE(await_answers(1));
    served.clear();
    ASSERT_TRUE(await_answers(2));
    EXPECT_EQ(sockets, 4);
    callers.clear();
    EXPECT_TRUE(loop.run_until([&] { return served.empty(); }, patience));
}

TEST_F(Trunks, GiveWayToPlainLinksIfTheListenerKnowsNone) {
    board.reset();
    const auto listener = listen();
    call(shared, 3);
    ASSERT_TRUE(await_answers(1));
    EXPECT_EQ(sockets, 4);
}

TEST_F(Trunks, EndALinkThatOpensABranchTwiceOrTurnsToOtherMessages) {
    const auto listener = listen();
    const Message open{0xF0, 7, 0, 0, 0};
    for (const Message& second : {open, Message{1, 2}}) {
        Caller rogue(loop, local_connector(loop, path), open);
        ASSERT_TRUE(loop.run_until([&] { return served.size() == 1; }, patience));
        rogue.dialer.link()->send(second);
        ASSERT_TRUE(loop.run_until([&] { return rogue.closes == 1; }, patience));
        rogue.dialer.stop();
        EXPECT_TRUE(loop.run_until([&] { return served.empty(); }, patience));
    }
}

}  // namespace
}  // namespace punctual::net::trunk_test
