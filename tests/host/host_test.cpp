#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/delays.hpp"
#include "punctual/host/link_wire.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/wire/message.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::host {
namespace {

using testing::ElementsAre;

TEST(BootCounterFile, NeverGoesBackAndHasOneUser) {
    const ScratchFolder scratch;
    const auto path = boot_counter_path(scratch.path(), Address{4});
    {
        BootCounterFile counter(path);
        EXPECT_EQ(counter.read(), 0);
        counter.write(1);
        EXPECT_THROW(BootCounterFile{path}, std::runtime_error);
    }
    {
        BootCounterFile counter(path);
        EXPECT_EQ(counter.read(), 1);
        counter.write(2);
        counter.write(3);
    }
    EXPECT_EQ(BootCounterFile(path).read(), 3);
}

TEST(BootCounterFile, StoresAPreparedValueAheadAndKeepsItBesideAFence) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    BootCounterFile counter(path);
    counter.write(1);
    counter.prepare(2);
    counter.write_fence(FlowId{3}, 7);
    EXPECT_EQ(counter.read(), 1);
    EXPECT_EQ(read_boot_count(path), 2);
    counter.let_go();
    EXPECT_NO_THROW(counter.write(2));
}

TEST(BootCounterFile, OutlivesANoteThatCannotBeRemovedAndRemovesItLater) {
    const ScratchFolder scratch;
    BootCounterFile counter(scratch.path() / "1.boot");
    create_directories(scratch.path() / "1.note/obstacle");
    EXPECT_NO_THROW(counter.write_note(77));
    remove(scratch.path() / "1.note/obstacle");
    counter.clear_stale_note();
    EXPECT_FALSE(exists(scratch.path() / "1.note"));
}

TEST(BootCounterFile, SharesNoValueWithTheNextStartOnceItHasLetGo) {
    const ScratchFolder scratch;
    BootCounterFile old(scratch.path() / "1.boot");
    old.write(8);
    old.let_go();
    const BootCounterFile next(scratch.path() / "1.boot");
    EXPECT_EQ(next.read(), 8);
    old.write(8);
    EXPECT_THROW(old.write(9), std::system_error);
}

TEST(BootCounterFile, KeepsItsNoteUntilItIsErasedOrTheMachineRestarts) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    EXPECT_EQ(BootCounterFile(path).read_note(), 0);
    BootCounterFile(path).write_note(77);
    EXPECT_EQ(BootCounterFile(path).read_note(), 77);
    BootCounterFile(path).write_note(0);
    EXPECT_EQ(BootCounterFile(path).read_note(), 0);
    net::write_private_file(scratch.path() / "1.note", "77 00000000-0000-4000-8000-000000000000\n");
    EXPECT_EQ(BootCounterFile(path).read_note(), 0);
}

TEST(BootCounterFile, KeepsANoteForEachValveAndTakesADamagedOneForUnreportedActions) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    for (const std::uint64_t value : {3'600'000'001, 3'600'000'000}) {
        BootCounterFile(path).write_valve_note(FlowId{3}, value);
        EXPECT_EQ(BootCounterFile(path).read_valve_note(FlowId{3}), value);
    }
    EXPECT_EQ(BootCounterFile(path).read_valve_note(FlowId{4}), 0);
    for (const std::string& damaged : {std::string(), std::string(100, 'x')}) {
        net::write_private_file(scratch.path() / "1.3.note", damaged);
        EXPECT_EQ(BootCounterFile(path).read_valve_note(FlowId{3}), 1);
        BootCounterFile(path).write_valve_note(FlowId{3}, 8);
        EXPECT_EQ(BootCounterFile(path).read_valve_note(FlowId{3}), 8);
    }
}

TEST(BootCounterFile, KeepsAFenceForEachValve) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    BootCounterFile(path).write_fence(FlowId{3}, Serial{1} << 60);
    EXPECT_EQ(BootCounterFile(path).read_fence(FlowId{3}), Serial{1} << 60);
    EXPECT_EQ(BootCounterFile(path).read_fence(FlowId{4}), 0);
}

TEST(BootCounterFile, TakesInTheFencesOfEarlierReleasesAndRefusesADamagedOne) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    net::write_private_file(path, "punctual boot counter 1: 0000000007\n");
    net::write_private_file(scratch.path() / "1.3.fence", "punctual fence 1: 81921\n");
    net::write_private_file(scratch.path() / "1.4.fence", "punctual fence 1: 00000000000000090000\n");
    net::write_private_file(scratch.path() / "1.5.fence", "");
    net::write_private_file(scratch.path() / "1.6.fence", "punctual fence 1: 819");
    for (const std::uint64_t start : {0, 1}) {
        const BootCounterFile counter(path);
        EXPECT_EQ(counter.read(), 7 + start);
        EXPECT_EQ(counter.read_fence(FlowId{3}), 81921);
        EXPECT_EQ(counter.read_fence(FlowId{4}), 90000);
        EXPECT_EQ(counter.read_fence(FlowId{5}), 0);
        EXPECT_THROW(std::ignore = counter.read_fence(FlowId{6}), std::runtime_error);
        EXPECT_FALSE(exists(scratch.path() / "1.3.fence"));
    }
}

TEST(BootCounterFile, KeepsAFenceThoughEveryOtherFileIsDeleted) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    BootCounterFile(path).write_fence(FlowId{3}, 90000);
    for (const auto& file :
         std::vector<std::filesystem::path>{std::filesystem::directory_iterator(scratch.path()), {}}) {
        if (file != path) remove(file);
    }
    EXPECT_EQ(BootCounterFile(path).read_fence(FlowId{3}), 90000);
}

TEST(BootCounterFile, KeepsItsFencesThroughATornLineAndACountThatIsSetByHand) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    BootCounterFile(path).write_fence(FlowId{3}, 90000);
    std::string text = net::read_file(path);
    ASSERT_EQ(text.size() % 32, 0);
    net::write_private_file(path, text.replace(text.find("0000000001"), 10, "0000000065") + std::string(32, '\0'));
    EXPECT_EQ(BootCounterFile(path).read(), 65);
    EXPECT_EQ(BootCounterFile(path).read_fence(FlowId{3}), 90000);
    net::write_private_file(path, text.substr(0, text.size() - 3));
    EXPECT_THROW(BootCounterFile{path}, std::runtime_error);
}

TEST(BootCounterFile, WritesAFenceWithoutOpeningAnything) {
    const ScratchFolder scratch;
    BootCounterFile counter(scratch.path() / "1.boot");
    EXPECT_EQ(counter.read_fence(FlowId{3}), 0);
    const net::Descriptor watch(inotify_init1(IN_NONBLOCK));
    ASSERT_GE(inotify_add_watch(watch.number(), scratch.path().c_str(), IN_OPEN), 0);
    counter.write_fence(FlowId{3}, 90000);
    alignas(inotify_event) std::array<char, 1024> events{};
    EXPECT_LT(read(watch.number(), events.data(), events.size()), 0);
}

TEST(BootCounterFile, SaysWhenAFenceIsNotKept) {
    const ScratchFolder scratch;
    BootCounterFile counter(scratch.path() / "1.boot");
    counter.let_go();
    EXPECT_THROW(counter.write_fence(FlowId{3}, 90000), std::system_error);
}

TEST(BootCounterFile, StartsAfterAPowerCutInItsFirstWrite) {
    const ScratchFolder scratch;
    const auto path = scratch.path() / "1.boot";
    ASSERT_EQ(BootCounterFile(path).read(), 0);
    net::write_private_file(path, std::string(file_size(path), '\0'));
    EXPECT_EQ(BootCounterFile(path).read(), 0);
    // One that has held a fence is past its first write.
    BootCounterFile(path).write_fence(FlowId{1}, 5);
    net::write_private_file(path, std::string(file_size(path), '\0'));
    EXPECT_THROW(BootCounterFile{path}, std::runtime_error);
}

TEST(BootCounterFile, RefusesToGuessAtADamagedValue) {
    const ScratchFolder scratch;
    net::write_private_file(scratch.path() / "1.boot", "punctual boot counter 1: 00000");
    EXPECT_THROW(BootCounterFile{scratch.path() / "1.boot"}, std::runtime_error);
}

TEST(Delays, RoundUpByAtMostASixteenth) {
    for (Duration delay = 0us; delay < 100s; delay += delay / 7 + 1us) {
        Delays delays;
        delays.add(delay);
        EXPECT_GE(delays.quantile(1), delay);
        EXPECT_LE(delays.quantile(1), delay + delay / 16);
    }
}

TEST(Delays, AddUpAcrossProcesses) {
    Delays quick;
    Delays slow;
    for (int i = 0; i < 98; ++i) quick.add(10us);
    for (int i = 0; i < 2; ++i) slow.add(5ms);
    quick += slow;
    EXPECT_EQ(quick.quantile(0.98), 10us);
    EXPECT_GE(quick.quantile(0.99), 5ms);
}

/// One end of a wire, which writes down all that it is told.
struct End final : WireHost {
    explicit End(net::Loop& loop) : waker(loop, machine_clock(), {[] { return never; }}), wire(waker) {
        wire.serve(*this);
    }

    void on_link_up(Instant /*now*/, LinkId id, const Peer& other) override {
        link = id;
        peer = other;
        log.emplace_back("up");
        if (throws) throw std::domain_error("up");
    }
    void on_link_message(Instant /*now*/, LinkId /*id*/, ByteView message) override {
        log.emplace_back(message.begin() + 1, message.end());
    }
    void on_link_down(Instant /*now*/, LinkId /*id*/) override {
        log.emplace_back("down");
        if (throws) throw std::domain_error("down");
    }
    void say(std::string_view text) {
        Buffer message{wire_version};
        message.insert(message.end(), text.begin(), text.end());
        wire.send(link, view(message));
    }

    Waker waker;
    LinkWire wire;
    LinkId link{};
    Peer peer;
    std::vector<std::string> log;
    bool throws = false;  ///< As a link comes or goes.
};

class Wires : public testing::Test {
protected:
    void dial_as(net::Rights rights) {
        client.wire.dial(
            net::tls_connector(loop, net::issue(authority, {"caller", rights}), port.endpoint(), identity));
    }
    bool told(const End& end, std::size_t count) {
        return loop.run_until([&] { return end.log.size() >= count; }, 30s);
    }
    void let_time_pass() {
        loop.run_until([] { return false; }, 100ms);
    }

    net::Loop loop;
    net::PortReservation port;
    net::Credential authority = net::make_authority();
    net::Identity identity{"GW-1", net::Rights::gateway, Address{7}};
    End gateway{loop};
    End client{loop};
    std::unique_ptr<net::Pending> listener =
        net::listen_tls(loop, net::issue(authority, identity), port.endpoint(),
                        [this](auto link) { gateway.wire.accept(std::move(link)); });
};

TEST_F(Wires, TakeRightsFromTheCertificate) {
    dial_as(net::Rights::reader);
    ASSERT_TRUE(told(gateway, 1) && told(client, 1));
    EXPECT_EQ(client.peer.gateway, Address{7});
    EXPECT_TRUE(gateway.peer.may_read);
    EXPECT_FALSE(gateway.peer.permit.may_command || gateway.peer.gateway);
}

TEST_F(Wires, GoOnAfterTheirHostHasThrownAtALinksComingOrGoing) {
    const auto told_despite_throws = [&](std::size_t count) {
        for (;;) {
            try {
                return told(client, count);
            } catch (const std::domain_error&) {
                continue;
            }
        }
    };
    client.throws = true;
    for (int i = 0; i < 2; ++i) dial_as(net::Rights::reader);
    ASSERT_TRUE(told_despite_throws(2) && told(gateway, 2));
    gateway.say("word");
    ASSERT_TRUE(told_despite_throws(3));
    EXPECT_EQ(client.log.back(), "word");

    for (const LinkId id : {LinkId{1}, LinkId{2}}) client.wire.close(id);
    ASSERT_TRUE(told_despite_throws(7));
    EXPECT_EQ(std::ranges::count(client.log, "up"), 4);
}

/// The fixture's client is a second gateway here.
class PairedWires : public Wires {
protected:
    /// With no address, it dials a port on which nothing listens.
    void pair(bool first_has_address, bool second_has_address) {
        gateway.wire.pair("GW-1", "GW-2",
                          net::tls_connector(loop, net::issue(authority, identity),
                                             (first_has_address ? second_port : dead_port).endpoint(), second));
        client.wire.pair("GW-2", "GW-1",
                         net::tls_connector(loop, net::issue(authority, second),
                                            (second_has_address ? port : dead_port).endpoint(), identity));
    }
    void expect_one_link() {
        const auto links = [](const End& end) {
            return std::ranges::count(end.log, "up") - std::ranges::count(end.log, "down");
        };
        const net::Ticker talk(loop, 10ms, [&] {
            gateway.say("from 1");
            client.say("from 2");
        });
        EXPECT_TRUE(loop.run_until(
            [&] {
                return links(gateway) == 1 && links(client) == 1 && gateway.log.back() == "from 2" &&
                       client.log.back() == "from 1";
            },
            30s));
    }

    net::Identity second{"GW-2", net::Rights::gateway, Address{8}};
    net::PortReservation second_port;
    net::PortReservation dead_port;
    std::function<void(std::unique_ptr<net::Link>)> at_second = [this](auto link) {
        client.wire.accept(std::move(link));
    };
    std::unique_ptr<net::Pending> second_listener = net::listen_tls(
        loop, net::issue(authority, second), second_port.endpoint(), [this](auto link) { at_second(std::move(link)); });
};

TEST_F(PairedWires, NeedOnlyTheFirstToKnowAnAddress) {
    pair(true, false);
    expect_one_link();
    EXPECT_TRUE(gateway.wire.dialled_out_of_turn().empty() && client.wire.dialled_out_of_turn().empty());
}

TEST_F(PairedWires, NeedOnlyTheSecondToKnowAnAddress) {
    pair(false, true);
    expect_one_link();
    EXPECT_EQ(client.wire.dialled_out_of_turn(), std::vector<std::string>{"GW-1"});
}

TEST_F(PairedWires, WaitForNoCallThatDidNotComeBefore) {
    std::vector<std::string> dialled;
    for (const std::string name : {"GW-0", "GW-1"}) {
        const auto connector = [&dialled, name](const net::OnConnect& /*answer*/) {
            dialled.push_back(name);
            return std::unique_ptr<net::Pending>();
        };
        client.wire.pair("GW-2", name, connector, name == "GW-1");
    }
    EXPECT_EQ(dialled, std::vector<std::string>{"GW-1"});
}

TEST_F(PairedWires, KeepTheirLinkThroughCallsForAnOldName) {
    pair(true, false);
    expect_one_link();
    const auto downs = std::ranges::count(client.log, "down");
    const net::Connector for_old_name = net::tls_connector(loop, net::issue(authority, identity),
                                                           second_port.endpoint(), {"GW-OLD", net::Rights::gateway});
    std::string failure;
    const auto call = for_old_name([&](auto /*link*/, const std::string& reason) { failure = reason; });
    ASSERT_TRUE(loop.run_until([&] { return !failure.empty(); }, 30s));
    EXPECT_TRUE(failure.ends_with("GW-2 instead of GW-OLD")) << failure;
    let_time_pass();
    EXPECT_EQ(std::ranges::count(client.log, "down"), downs);
}

TEST_F(PairedWires, ThatCrossLeaveOne) {
    std::unique_ptr<net::Link> slow;
    at_second = [&](auto link) { slow = std::move(link); };
    pair(true, true);
    // The second has not seen the first's link, so it dials. The first turns that away.
    ASSERT_TRUE(loop.run_until([&] { return slow && !client.log.empty(); }, 30s));
    at_second = [this](auto link) { client.wire.accept(std::move(link)); };
    at_second(std::move(slow));
    expect_one_link();
}

TEST_F(PairedWires, LeaveTheLinkThatWorksAloneUntilACallBesideItSpeaks) {
    pair(true, false);
    expect_one_link();
    End next(loop);
    bool has_called = false;
    at_second = [&](auto link) {
        has_called = true;
        client.wire.accept(std::move(link));
    };
    next.wire.dial(net::tls_connector(loop, net::issue(authority, identity), second_port.endpoint(), second));
    ASSERT_TRUE(loop.run_until([&] { return has_called && !next.log.empty(); }, 30s));
    expect_one_link();
    EXPECT_EQ(std::ranges::count(client.log, "up"), 1);

    next.say("next");
    EXPECT_TRUE(loop.run_until([&] { return std::ranges::count(client.log, "next") == 1; }, 30s));
}

TEST_F(Wires, ThatAreInvitedHaveTheirNextLinkBeforeThisOneEnds) {
    dial_as(net::Rights::commander);
    End reader(loop);
    reader.wire.dial(net::tls_connector(loop, net::issue(authority, {"watch", net::Rights::commander}), port.endpoint(),
                                        identity, net::Handshake::in_turn));
    ASSERT_TRUE(told(gateway, 2) && told(client, 1));
    End next(loop);
    listener.reset();
    listener = net::listen_tls(loop, net::issue(authority, identity), port.endpoint(),
                               [&](auto link) { next.wire.accept(std::move(link)); });
    EXPECT_EQ(gateway.wire.invite(), 1);
    ASSERT_TRUE(loop.run_until([&] { return next.wire.callers() == 1; }, 30s));
    client.say("old");
    ASSERT_TRUE(told(gateway, 3));

    // No further handshake could succeed.
    listener.reset();
    for (const LinkId id : {LinkId{1}, LinkId{2}}) gateway.wire.close(id);
    ASSERT_TRUE(told(client, 3));
    client.say("new");
    ASSERT_TRUE(told(next, 2));
    EXPECT_EQ(client.log, (std::vector<std::string>{"up", "down", "up"}));
    EXPECT_EQ(next.log.back(), "new");
}

TEST_F(Wires, AreNotForADeviceHost) {
    dial_as(net::Rights::device_host);
    ASSERT_TRUE(told(client, 2));
    EXPECT_THAT(gateway.log, ElementsAre());
}

TEST_F(Wires, HoldDataBackInAPartitionAndDeliverItAfterwards) {
    dial_as(net::Rights::commander);
    ASSERT_TRUE(told(gateway, 1) && told(client, 1));
    gateway.wire.hold([](const Peer& peer) { return !peer.gateway; });
    client.say("first");
    client.say("second");
    gateway.say("back");
    let_time_pass();
    EXPECT_EQ(gateway.log.size() + client.log.size(), 2);

    gateway.wire.hold([](const Peer& /*peer*/) { return false; });
    ASSERT_TRUE(told(gateway, 3) && told(client, 2));
    EXPECT_THAT(gateway.log, ElementsAre("up", "first", "second"));
    EXPECT_THAT(client.log, ElementsAre("up", "back"));
}

TEST_F(Wires, AnswerACloseLaterAndAreDialledAgain) {
    dial_as(net::Rights::reader);
    ASSERT_TRUE(told(client, 1));
    const LinkId first = client.link;
    client.wire.close(first);
    EXPECT_THAT(client.log, ElementsAre("up"));
    ASSERT_TRUE(told(client, 3));
    EXPECT_THAT(client.log, ElementsAre("up", "down", "up"));
    EXPECT_NE(client.link, first);
}

}  // namespace
}  // namespace punctual::host
