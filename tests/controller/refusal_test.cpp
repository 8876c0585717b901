#include <gtest/gtest.h>

#include "punctual/controller/controller.hpp"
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

}  // namespace
}  // namespace punctual
