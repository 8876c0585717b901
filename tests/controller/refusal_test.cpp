#include <gtest/gtest.h>

#include "punctual/controller/controller.hpp"
#include "punctual/controller/explain/gateway_watch.hpp"
#include "punctual/wire/control.hpp"

namespace punctual {
namespace {

struct Nowhere final : Wire, DropSink {
    void send(LinkId /*link*/, ByteView /*message*/) override {}
    void close(LinkId /*link*/) override {}
    void on_drop(FlowId /*flow*/, DropReason /*reason*/) override {}
};

TEST(Refusal, NamesTheGatewayWithoutADirectory) {
    const Instant now{10s};
    Nowhere nowhere;
    Controller controller(now, {}, {}, nowhere, nowhere);
    controller.on_link_up(now, LinkId{1}, {.gateway = Address{0}, .name = "GW-1"});
    Buffer buffer;
    controller.on_link_message(now, LinkId{1},
                               encode_message<wire::ToController>(buffer, wire::Pulse{.trouble = "it is full"}));
    controller.on_link_down(now, LinkId{1});
    EXPECT_EQ(controller.refusal(), "GW-1 says that it is full");
}

/// A gateway that turns the controller away whenever it dials.
struct RefusingGateway : testing::Test {
    RefusingGateway() {
        Directory directory;
        directory.devices.push_back({.name = "GW-1", .role = Role::gateway});
        watch.set_directory(now, directory);
    }
    void refuse() {
        links.add(now, LinkId{1}, Address{0}, {});
        links.on_pulse(now, *links.find(LinkId{1}), {.trouble = "it is full"});
        links.on_link_down(now, LinkId{1});
    }
    void run(Duration time) {
        for (const Instant end = now + time; now < end;) {
            for (const GatewayStatus& change : watch.beat(now += beat_period, links)) states.push_back(change.state);
        }
    }

    Instant now{10s};
    Nowhere nowhere;
    control::GatewayLinks links{nowhere, true};
    control::GatewayWatch watch;
    std::vector<GatewayState> states;
};

TEST_F(RefusingGateway, IsLostWithinASecondOfItsDeath) {
    for (int dials = 0; dials < 10; ++dials) {
        run(500ms);
        refuse();
    }
    ASSERT_EQ(states, std::vector{GatewayState::not_ready});
    run(1s);
    EXPECT_EQ(states, (std::vector{GatewayState::not_ready, GatewayState::lost}));
}

TEST_F(RefusingGateway, IsNotSaidToAnswerAfterItsDeath) {
    run(4s);
    refuse();
    run(4s);
    EXPECT_EQ(states, std::vector{GatewayState::lost});
}

}  // namespace
}  // namespace punctual
