#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/grant_issuer.hpp"
#include "punctual/mesh/ends/reporter.hpp"

namespace punctual::mesh {
namespace {

class SpareGrants : public testing::Test {
protected:
    static constexpr int tolerated = 8;

    void set_spare(bool spare) { issuer.set({sensor_flow.id, FlowState::pending, spare}); }
    /// The grant that answers it.
    std::optional<Grant> receive(Kind kind) {
        now += 100ms;
        return issuer.on_message(now, {.kind = kind, .flow = sensor_flow.id});
    }

    GrantIssuer issuer{tolerated};
    Instant now = start;
};

TEST_F(SpareGrants, ShortSpellsAreNotWorthOne) {
    for (int spell = 0; spell < 5; ++spell) {
        for (const bool spare : {true, false}) {
            set_spare(spare);
            EXPECT_EQ(issuer.grant(sensor_flow.id).spare, spare);
            for (int reading = 1; reading < tolerated; ++reading) EXPECT_FALSE(receive(Kind::reading));
        }
    }
}

TEST_F(SpareGrants, ASensorThatSpendsMoreIsToldAndLaterReleased) {
    set_spare(true);
    for (int reading = 1; reading < tolerated; ++reading) EXPECT_FALSE(receive(Kind::reading));
    EXPECT_TRUE(receive(Kind::reading).value().spare);
    set_spare(false);
    EXPECT_FALSE(receive(Kind::spare_reading).value().spare);
}

TEST_F(SpareGrants, ASensorThatHasGivenWayByItselfNeedsNone) {
    set_spare(true);
    for (int reading = 0; reading < 10 * tolerated; ++reading) EXPECT_FALSE(receive(Kind::spare_reading));
}

TEST_F(SpareGrants, ASensorThatAnotherGatewayToldIsReleased) {
    set_spare(true);
    issuer.on_held(now, {sensor_flow.id, FlowState::pending, true});
    EXPECT_FALSE(receive(Kind::proof));
    set_spare(false);
    EXPECT_FALSE(receive(Kind::proof).value().spare);
}

struct CountingCarrier final : Carrier {
    void set_flow(Instant /*now*/, const FlowSpec& /*flow*/, bool /*open*/) override {}
    void submit(Instant /*now*/, const Message& /*message*/) override { ++submitted; }
    std::optional<PathReport> assess(Instant /*now*/, const FlowSpec& /*flow*/, const Offered& /*offered*/) override {
        return PathReport{};
    }
    [[nodiscard]] bool warns_of_way_up(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_shaky(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_crowded() const override { return crowded; }
    [[nodiscard]] bool has_waiting(FlowId /*flow*/, Instant /*since*/) const override { return false; }
    [[nodiscard]] std::size_t queued() const override { return 0; }
    void on_frame(Instant /*now*/, std::size_t /*radio*/, const Reception& /*reception*/) override {}
    void on_transmit_done(Instant /*now*/, std::size_t /*radio*/, const TransmitResult& /*result*/) override {}
    void on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) override {}
    void on_wakeup(Instant /*now*/) override {}
    [[nodiscard]] Instant next_wakeup() const override { return never; }

    bool crowded = false;
    int submitted = 0;
};

int reports_in_20_seconds(bool crowded) {
    CountingCarrier carrier;
    carrier.crowded = crowded;
    Flash flash;
    const Blocks blocks(flash);
    const MessageKey key(keys_of(device_address).device, "PT-1.PV");
    Random random(1, 1);
    Reporter reporter(start, sensor_flow, carrier, key, blocks, random);
    for (Instant now = start; now < start + 20s; now += 100ms) {
        if (reporter.wants_company(now)) reporter.send(now, 0, PathReport{});
    }
    return carrier.submitted;
}

TEST(RoutineReports, AreNotRepeatedEarlyWhileAirIsShort) {
    EXPECT_EQ(reports_in_20_seconds(false), 5);
    EXPECT_EQ(reports_in_20_seconds(true), 1);
}

}  // namespace
}  // namespace punctual::mesh
