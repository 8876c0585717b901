#include <gmock/gmock.h>

#include "punctual/client/controller_client.hpp"
#include "punctual/host/link_wire.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/wire/message.hpp"

namespace punctual::client {
namespace {

using testing::HasSubstr;

/// Like every release's gateway, it speaks as soon as a link is up.
struct EarlierGateway final : WireHost {
    explicit EarlierGateway(net::Loop& loop) : waker(loop, host::machine_clock(), {[] { return never; }}), wire(waker) {
        wire.serve(*this);
    }

    void on_link_up(Instant /*now*/, LinkId id, const Peer& /*peer*/) override { wire.send(id, view(Buffer{3, 0})); }
    void on_link_message(Instant /*now*/, LinkId /*id*/, ByteView /*message*/) override {}
    void on_link_down(Instant /*now*/, LinkId /*id*/) override {}

    host::Waker waker;
    host::LinkWire wire;
};

TEST(OtherWireVersion, IsNamedByAClient) {
    net::Loop loop;
    const net::PortReservation port;
    const net::Credential authority = net::make_authority();
    EarlierGateway gateway(loop);
    const auto listener = net::listen_tls(loop, net::issue(authority, {"GW-1", net::Rights::gateway}), port.endpoint(),
                                          [&](auto link) { gateway.wire.accept(std::move(link)); });
    ControllerClient plant(loop, {.addresses = {.gateways = {{"GW-1", port.endpoint()}}},
                                  .credential = net::issue(authority, {"hmi", net::Rights::reader})});

    ASSERT_TRUE(loop.run_until([&] { return !plant.refusal().empty(); }, 30s));
    EXPECT_THAT(plant.refusal(), HasSubstr("GW-1 speaks version 3"));
    EXPECT_EQ(gateway.wire.other_versions(), "");
}

/// Counts what a link gives the logic behind it.
struct Listener final : WireHost {
    void on_link_up(Instant /*now*/, LinkId /*id*/, const Peer& /*peer*/) override {}
    void on_link_message(Instant /*now*/, LinkId /*id*/, ByteView /*message*/) override { ++messages; }
    void on_link_down(Instant /*now*/, LinkId /*id*/) override { ++closed; }

    int messages = 0;
    int closed = 0;
};

TEST(OtherWireVersion, IsRefusedAndNamedByAGateway) {
    net::Loop loop;
    const net::PortReservation port;
    const net::Credential authority = net::make_authority();
    const net::Identity own{"GW-1", net::Rights::gateway};
    host::Waker waker(loop, host::machine_clock(), {[] { return never; }});
    host::LinkWire wire(waker);
    Listener gateway;
    wire.serve(gateway);
    const auto listener = net::listen_tls(loop, net::issue(authority, own), port.endpoint(),
                                          [&](auto link) { wire.accept(std::move(link)); });
    EarlierGateway peer(loop);
    peer.wire.dial(
        net::tls_connector(loop, net::issue(authority, {"GW-2", net::Rights::gateway}), port.endpoint(), own));

    ASSERT_TRUE(loop.run_until([&] { return gateway.closed + gateway.messages > 0; }, 30s));
    EXPECT_EQ(gateway.messages, 0);
    EXPECT_THAT(wire.other_versions(), HasSubstr("GW-2 speaks version 3"));
}

}  // namespace
}  // namespace punctual::client
