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

}  // namespace
}  // namespace punctual::client
