#include "punctual/client/complex_client.hpp"

#include <gmock/gmock.h>

#include "punctual/host/link_wire.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/wire/message.hpp"

namespace punctual::client {
namespace {

/// Says nothing but its lists.
struct ListingGateway final : WireHost {
    explicit ListingGateway(net::Loop& loop) : waker(loop, host::machine_clock(), {[] { return never; }}), wire(waker) {
        wire.serve(*this);
    }

    void on_link_up(Instant /*now*/, LinkId id, const Peer& /*peer*/) override {
        const Directory lists{
            .version = 1,
            .devices = {{"GW-1", Address{0}, Role::gateway}, {"GW-2", Address{1}, Role::gateway}, {"PT", Address{4}}},
            .flows = {{"A", "", {FlowId{0}, Address{4}, Direction::up, 1s, 1s, 60ms, 0.9}},
                      {"B", "", {FlowId{1}, Address{4}, Direction::up, 1s, 1s, 60ms, 0.9}}}};
        Buffer message;
        encode_message<wire::ToController>(message, wire::DirectoryUpdate{lists});
        wire.send(id, view(message));
    }
    void on_link_message(Instant /*now*/, LinkId /*id*/, ByteView /*message*/) override {}
    void on_link_down(Instant /*now*/, LinkId /*id*/) override {}

    host::Waker waker;
    host::LinkWire wire;
};

TEST(ComplexClient, OpensEveryWaitingFlowThoughOnesCallbackThrows) {
    net::Loop loop;
    const net::PortReservation port;
    const net::Credential authority = net::make_authority();
    ListingGateway gateway(loop);
    const auto listener = net::listen_tls(loop, net::issue(authority, {"GW-1", net::Rights::gateway}), port.endpoint(),
                                          [&](auto link) { gateway.wire.accept(std::move(link)); });
    const Access access{.addresses = {.gateways = {{"GW-1", port.endpoint()}}},
                        .credential = net::issue(authority, {"hmi", net::Rights::reader})};
    ComplexClient site(loop, {{"north", access}});
    bool is_open = false;
    site.open("north:A", [](AreaFlow /*flow*/) { throw std::domain_error("a mistake"); });
    site.open("north:B", [&](AreaFlow /*flow*/) { is_open = true; });
    site.open("north:C");

    EXPECT_THROW(loop.run_until([] { return false; }, 30s), std::domain_error);

    EXPECT_TRUE(is_open);
    EXPECT_THAT(site.unopened(), testing::ElementsAre("north:C"));
}

}  // namespace
}  // namespace punctual::client
