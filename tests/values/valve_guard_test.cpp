#include "punctual/client/valve_guard.hpp"

#include <gtest/gtest.h>

namespace punctual::client {
namespace {

/// The valve's file has 8 bytes, and the lists have 5.
struct ResizedCommand : testing::Test, DeviceListener {
    void on_command(Instant /*now*/, FlowId /*flow*/, const Payload& payload) override { handed = payload; }
    void on_watchdog(Instant /*now*/, FlowId /*flow*/) override {}

    void command(const Variable& variable) {
        const Instrument instrument{.variables = {variable}};
        const std::map<FlowId, PayloadFormat> file{{FlowId{}, {{.payload_bytes = 8}, instrument}}};
        ValveGuard guard(file, *this);
        const Payload sent(PayloadFormat({.payload_bytes = 5}, instrument).pack({70}), Label{});
        if (guard.accepts({}, sent)) guard.on_command({}, {}, sent);
        as_its_file_has_it = file.at({}).pack({70});
    }

    std::optional<Payload> handed;
    Payload as_its_file_has_it;
};

TEST_F(ResizedCommand, IsHandedOverInTheSizeThatTheValvesProgramExpects) {
    command({.units = "%"});
    EXPECT_EQ(handed, as_its_file_has_it);
}

TEST_F(ResizedCommand, IsRefusedIfTheRowDoesNotSayWhatItHolds) {
    command({});
    EXPECT_EQ(handed, std::nullopt);
}

}  // namespace
}  // namespace punctual::client
