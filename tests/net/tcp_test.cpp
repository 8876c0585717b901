#include <gmock/gmock.h>
#include <linux/filter.h>

#include <asio/io_context.hpp>
#include <filesystem>

#include "punctual/net/dialer.hpp"
#include "punctual/net/host_addresses.hpp"
#include "punctual/net/tls.hpp"

namespace punctual::net {
namespace {

using asio::ip::tcp;
using testing::HasSubstr;

constexpr Duration patience = 20s;

tcp::endpoint address_of(const PortReservation& port) {
    return {asio::ip::address_v4::loopback(), port.endpoint().port};
}

/// Answers no connection, as a machine that is off: the kernel ignores them while a listener's queue is full.
struct SilentAddress {
    explicit SilentAddress(Loop& loop) : acceptor(loop.context(), tcp::v4()), queued(loop.context()) {
        acceptor.bind({asio::ip::address_v4::loopback(), 0});
        acceptor.listen(0);
        queued.connect(acceptor.local_endpoint());
    }

    tcp::acceptor acceptor;
    tcp::socket queued;
};

/// Sets it on this process's sockets for which `name_of` gives `address`.
template <class Value>
void set_option(decltype(&getsockname) name_of, const tcp::endpoint& address, int option, const Value& value) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
        const int descriptor = std::stoi(entry.path().filename());
        tcp::endpoint end;
        socklen_t size = end.capacity();
        if (name_of(descriptor, end.data(), &size) != 0 || end != address) continue;
        ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof value), 0);
    }
}

/// From now on, no packet reaches either end of this process's connections to `address`.
void cut_cable(const tcp::endpoint& address) {
    sock_filter drop_all{BPF_RET | BPF_K, 0, 0, 0};
    for (const auto name_of : {getsockname, getpeername})
        set_option(name_of, address, SO_ATTACH_FILTER, sock_fprog{1, &drop_all});
}

/// A gateway that accepts links and reads nothing, and a client that dials it.
class Tcp : public testing::Test {
protected:
    Connector connector(const HostAddresses::List& addresses) {
        const auto look_up = [addresses](const Endpoint& /*name*/) { return addresses; };
        return tls_connector(loop, issue(authority, {"client", Rights::reader}),
                             std::make_shared<HostAddresses>(Endpoint{"gateway", 1}, look_up), gateway);
    }

    /// Returns whether both ends got a link.
    bool dial(const HostAddresses::List& addresses) {
        dialer.emplace(loop, connector(addresses), Dialer::Handlers{[] {}, nullptr, [this] { ++closings; }});
        return loop.run_until([&] { return dialer->link() != nullptr && accepted; }, patience);
    }

    /// Sends more than both kernels hold, so that TCP's window closes.
    void flood() {
        const std::vector<std::uint8_t> message(std::size_t{1} << 20);
        for (std::size_t i = 0; i < flood_messages; ++i) dialer->link()->send(view(message));
    }

    bool closes_within(Duration span) {
        return loop.run_until([&] { return closings > 0; }, span);
    }

    static constexpr std::size_t flood_messages = 16;
    Loop loop;
    PortReservation port;
    Credential authority = make_authority();
    Identity gateway{"GW-1", Rights::gateway, Address{7}};
    std::unique_ptr<Link> accepted;
    std::unique_ptr<Pending> listener =
        listen_tls(loop, issue(authority, gateway), port.endpoint(), [this](auto link) { accepted = std::move(link); });
    std::optional<Dialer> dialer;
    int closings = 0;
};

// `apply` takes a gateway for unreachable after one attempt.
TEST_F(Tcp, OneAttemptGetsPastASilentAddress) {
    const SilentAddress silent(loop);
    bool linked = false;
    const auto attempt = connector({silent.acceptor.local_endpoint(), address_of(port)})(
        [&](auto link, const std::string& /*failure*/) { linked = link != nullptr; });
    EXPECT_TRUE(loop.run_until([&] { return linked; }, patience));
}

TEST_F(Tcp, AnAddressThatConnectsAndSaysNothingHidesNoOther) {
    const tcp::acceptor mute(loop.context(), {asio::ip::address_v4::loopback(), 0});
    EXPECT_TRUE(dial({mute.local_endpoint(), address_of(port)}));
}

TEST_F(Tcp, TheAddressThatWorkedIsTriedFirstNextTime) {
    const PortReservation other;
    const auto impostor = listen_tls(loop, issue(make_authority(), gateway), other.endpoint(), {});
    ASSERT_TRUE(dial({address_of(other), address_of(port)}));
    dialer->drop("dropped by the test");
    ASSERT_TRUE(loop.run_until([&] { return dialer->link() != nullptr; }, patience));
    EXPECT_EQ(dialer->failure(), "dropped by the test");
}

TEST_F(Tcp, APeerThatStopsReadingKeepsItsLinkAndLosesNothing) {
    ASSERT_TRUE(dial({address_of(port)}));
    flood();
    // Long enough for TCP's own probes of the window to come more than 3 s apart.
    ASSERT_FALSE(closes_within(8s)) << dialer->failure();
    EXPECT_GT(dialer->link()->backlog(), 0);
    std::size_t messages = 0;
    accepted->start({[&](ByteView /*message*/) { ++messages; }});
    EXPECT_TRUE(loop.run_until([&] { return messages == flood_messages; }, patience));
}

// A forwarder with a full buffer and no keep-alives is as silent as a machine that is off.
TEST_F(Tcp, LimitAPeerThatStopsReadingAndSendsNoKeepAlivesIsDialledAgain) {
    ASSERT_TRUE(dial({address_of(port)}));
    set_option(getsockname, address_of(port), SO_KEEPALIVE, 0);
    flood();
    ASSERT_TRUE(closes_within(patience));
    EXPECT_THAT(dialer->failure(), HasSubstr("has not answered"));
    EXPECT_TRUE(loop.run_until([&] { return dialer->link() != nullptr; }, patience));
}

TEST_F(Tcp, ALinkEndsWhenNothingGetsThroughWhileDataWaits) {
    ASSERT_TRUE(dial({address_of(port)}));
    cut_cable(address_of(port));
    flood();
    ASSERT_TRUE(closes_within(patience));
    EXPECT_EQ(dialer->failure(), "the link to GW-1 ended: its machine has not answered for 3 s");
}

TEST_F(Tcp, ALinkEndsWhenAPeerThatHadStoppedReadingGoes) {
    ASSERT_TRUE(dial({address_of(port)}));
    flood();
    ASSERT_FALSE(closes_within(500ms));
    cut_cable(address_of(port));
    ASSERT_TRUE(closes_within(patience));
    EXPECT_THAT(dialer->failure(), HasSubstr("has not answered"));
}

TEST_F(Tcp, AnIdleLinkEndsWhenNothingGetsThrough) {
    ASSERT_TRUE(dial({address_of(port)}));
    cut_cable(address_of(port));
    EXPECT_TRUE(closes_within(patience));
}

}  // namespace
}  // namespace punctual::net
