#include <gtest/gtest.h>

#include <cmath>

#include "punctual/bridge/mqtt_link.hpp"
#include "punctual/bridge/mqtt_topics.hpp"
#include "punctual/bridge/register_map.hpp"
#include "punctual/bridge/valve_writes.hpp"
#include "punctual/client/value.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {
namespace {

constexpr FlowSpec flow{.period = 250ms, .deadline = 120ms};

Quality quality_of(const Payload& payload, bool fresh, const ValueRange& range, FlowState state) {
    const PayloadFormat format({.payload_bytes = static_cast<std::uint8_t>(payload.size())}, {}, range);
    return quality_of(format.unpack(payload), fresh, state);
}

TEST(Quality, IsGoodOnlyWhileFreshAndAdmitted) {
    EXPECT_EQ(stale_after(flow), 370ms);
    const Payload payload = client::value_payload(1, 5);
    for (const FlowState state :
         {FlowState::pending, FlowState::admitted, FlowState::degraded, FlowState::refused, FlowState::closed}) {
        EXPECT_EQ(quality_of(payload, true, {}, state),
                  state == FlowState::admitted ? Quality::good : Quality::degraded);
        EXPECT_EQ(quality_of(payload, false, {}, state), Quality::stale);
    }
}

TEST(Quality, FollowsWhatTheDeviceSaysOfItsValue) {
    Payload flagged = client::value_payload(1, 5);
    flagged[4] = 0x80;
    for (const Payload& bad : {flagged, client::value_payload(NAN, 5), client::value_payload(INFINITY, 4)}) {
        EXPECT_EQ(quality_of(bad, true, {}, FlowState::admitted), Quality::fault);
    }
    EXPECT_EQ(quality_of(client::value_payload(1, 4), true, {}, FlowState::admitted), Quality::good);
}

TEST(Quality, IsAFaultOutsideTheFlowsRange) {
    for (const float value : {-0.1F, 0.F, 100.F, 100.1F}) {
        EXPECT_EQ(quality_of(client::value_payload(value, 5), true, {0, 100}, FlowState::admitted),
                  value == 0 || value == 100 ? Quality::good : Quality::fault);
    }
}

Reception received(Duration earliest, Duration latest, std::uint64_t connection = 1) {
    return {Instant{earliest}, Instant{latest}, connection};
}

TEST(ValveWrites, AreNotSentOnceTheyHaveWaited) {
    const ValveWrites writes;
    EXPECT_TRUE(writes.may_send(received(0ms, 100ms), flow, Instant{119ms}));
    EXPECT_FALSE(writes.may_send(received(0ms, 100ms), flow, Instant{120ms}));
    EXPECT_TRUE(writes.may_send(received(0ms, 0ms), {.deadline = 4s}, Instant{199ms}));
    EXPECT_FALSE(writes.may_send(received(0ms, 0ms), {.deadline = 4s}, Instant{200ms}));
}

TEST(ValveWrites, AreNotSentAfterOneThatMayBeNewer) {
    ValveWrites writes;
    writes.on_sent(received(10ms, 20ms), flow);
    EXPECT_FALSE(writes.may_send(received(5ms, 5ms, 2), flow, Instant{30ms}));
    EXPECT_FALSE(writes.may_send(received(19ms, 25ms, 2), flow, Instant{30ms}));
    EXPECT_TRUE(writes.may_send(received(21ms, 21ms, 2), flow, Instant{30ms}));
    EXPECT_TRUE(writes.may_send(received(10ms, 20ms, 1), flow, Instant{30ms}));
}

TEST(ValveWrites, KeepAValueFreshUntilOneIsLateOrUnconfirmed) {
    ValveWrites writes;
    for (const Duration time : {0ms, 250ms, 500ms, 750ms}) writes.on_sent(received(time, time), flow);
    EXPECT_TRUE(writes.kept_up_since(Instant{0ms}, flow, Instant{1120ms}));
    EXPECT_FALSE(writes.kept_up_since(Instant{750ms}, flow, Instant{1121ms}));
    writes.on_unconfirmed(Instant{250ms});
    EXPECT_FALSE(writes.kept_up_since(Instant{0ms}, flow, Instant{1s}));
    EXPECT_TRUE(writes.kept_up_since(Instant{500ms}, flow, Instant{1s}));
    // The watchdog may have fired in the gap, so a new write does not revive the old value.
    writes.on_sent(received(2s, 2s), flow);
    EXPECT_FALSE(writes.kept_up_since(Instant{750ms}, flow, Instant{2s}));
    EXPECT_TRUE(writes.kept_up_since(Instant{2s}, flow, Instant{2100ms}));
}

TEST(RegisterMap, GivesEveryPossibleFlowRegistersOfItsOwn) {
    for (int id = 0; id <= 0xffff; ++id) {
        const auto [unit, address, table] = place_of(static_cast<FlowId>(id));
        ASSERT_LE(address + registers_per_flow, registers_per_unit);
        ASSERT_EQ(flow_at({unit, address}), static_cast<FlowId>(id));
        ASSERT_EQ(flow_at({unit, address + registers_per_flow - 1}), static_cast<FlowId>(id));
    }
}

TEST(RegisterMap, KeepsANameInOneCell) {
    FlowSpec spec = flow;
    spec.id = FlowId{16385};
    const std::string map = register_map({.flows = {{"a,\"b\"", "", spec}}, .ranges = {{spec.id, {.max = 0.1F}}}});
    EXPECT_EQ(map.substr(map.find('\n') + 1), "\"a,\"\"b\"\"\",up,2,4,6,7,370,,0.1,value,float,float,,\n");
}

TEST(RegisterMap, HasARowForEachValueAndKeepsTextFromBecomingAFormula) {
    const Instrument meter{.variables = {{"ok", ValueType::boolean, "-"}, {"total", ValueType::uint32, "kg"}},
                           .description = "=1+1, \"so\""};
    const std::string map = register_map({.flows = {{"FT", "", flow}}, .instruments = {{meter}}});
    EXPECT_EQ(map.substr(map.find('\n') + 1),
              "FT,up,1,0,2,3,370,,,ok,bool,float,'-,\"'=1+1, \"\"so\"\"\"\n"
              "FT,up,5,0,2,3,370,,,total,uint32,uint32,kg,\"'=1+1, \"\"so\"\"\"\n");
}

TEST(BrokerLag, IsAStallOnceAProbeIsOverdueByMoreThanTheRoundTrip) {
    const auto at = [](Duration time) { return net::MachineTime{time}; };
    BrokerLag lag;
    lag.on_probe(1, at(0ms));
    EXPECT_FALSE(lag.wants_probe(at(9ms)));
    lag.on_answer(1, at(200ms));
    EXPECT_FALSE(lag.stalled(at(1s)));
    lag.on_probe(2, at(1s));
    EXPECT_FALSE(lag.stalled(at(1450ms)));
    EXPECT_TRUE(lag.stalled(at(1451ms)));
    lag.on_probe(3, at(2s));
    lag.on_probe(4, at(5s));
    lag.on_answer(3, at(5s));
    EXPECT_FALSE(lag.stalled(at(5450ms)));
    EXPECT_TRUE(lag.stalled(at(5451ms)));
}

TEST(Password, GoesOnlyOverTlsOrLoopback) {
    const auto check = [](const char* host, bool has_password, bool has_authority) {
        BrokerSettings settings;
        settings.broker.host = host;
        settings.user = "plant";
        if (has_password) settings.password = "sesame";
        if (has_authority) settings.authority = "authority.pem";
        check_password_is_safe(settings);
    };
    for (const char* host : {"127.0.0.1", "127.8.0.1", "::1", "localhost"}) EXPECT_NO_THROW(check(host, true, false));
    for (const char* host : {"192.0.2.1", "::", "broker.invalid", "127.0.0.1.invalid", "localhost.invalid"}) {
        EXPECT_THROW(check(host, true, false), BadInput);
        EXPECT_NO_THROW(check(host, true, true));
        EXPECT_NO_THROW(check(host, false, false));
    }
}

TEST(Topics, KeepANameInOneLevelThatNoOtherNameHas) {
    EXPECT_EQ(topic_level("PT-1012.PV Süd"), "PT-1012.PV Süd");
    EXPECT_EQ(topic_level("$a/+/#"), "%24a%2F%2B%2F%23");
    EXPECT_NE(topic_level("a/b"), topic_level("a%2Fb"));
    // Valid UTF-8, but a control character and a non-character, for which a broker may end the connection.
    EXPECT_EQ(topic_level("a\xc2\x85"), "a%C2%85");
    EXPECT_EQ(topic_level("a\xef\xbf\xbf"), "a%EF%BF%BF");
}

}  // namespace
}  // namespace punctual::bridge
