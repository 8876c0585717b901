#include "air/bench.hpp"

namespace punctual {
namespace {

/// Device 0 listens on 11, but on 20 from 5 to 5.4 ms of every 10, and on 21 from 5.7 to 6.1.
class TableBench : public Bench {
public:
    TableBench() : Bench(huddle(3)) { load(); }

    [[nodiscard]] WindowTable table(Duration shift = 0us) const {
        return {local(0, shift - 100ms), 10ms, {{20, 5ms, 400us}, {21, 5700us, 400us}}};
    }
    void load(Duration shift = 0us) { radio(0).load_windows(table(shift)); }
    /// Whether device 0 gets a frame that begins at `time`.
    bool hears(Channel channel, Duration time) {
        const std::size_t before = heard(0).size();
        send_at(time, on_channel(channel, frame(1, address_of(0))));
        run_to(time + 2ms);
        return heard(0).size() > before;
    }
};

class Table : public testing::Test, public TableBench {};

TEST_F(Table, RepeatsItsWindowsAndListensAtHomeBetweenThem) {
    EXPECT_TRUE(hears(20, 5ms));
    EXPECT_FALSE(hears(20, 14'999us));
    EXPECT_TRUE(hears(20, 25'399us));
    EXPECT_FALSE(hears(20, 35'400us));
    EXPECT_TRUE(hears(21, 1h + 5700us));
    EXPECT_FALSE(hears(11, 2h + 6291us));
    EXPECT_TRUE(hears(11, 3h + 6292us));
}

TEST_F(Table, CostsAnIdleRadioNoEvents) {
    EXPECT_EQ(air.next_event(), end_of_time);
    EXPECT_TRUE(hears(20, 5ms));
    EXPECT_EQ(air.next_event(), end_of_time);
    open_window(0, 25, 1h, 1ms);
    EXPECT_EQ(air.next_event(), zero + 1h - 192us);
}

TEST_F(Table, KeepsAFractionOfAMicrosecondInItsPeriod) {
    radio(0).load_windows({local(0, 1ms), 10ms + 250ns, {{20, 0us, 1us}}});
    EXPECT_TRUE(hears(20, 1ms + 60s + 1500us));
    EXPECT_TRUE(hears(20, 1ms + 24h + 2160ms));
}

TEST_F(Table, HasNoWindowBeforeItsStart) {
    radio(0).load_windows({local(0, 20ms), 10ms, {{20, 5ms, 1ms}}});
    EXPECT_FALSE(hears(20, 15ms));
    EXPECT_TRUE(hears(20, 25ms));
}

TEST_F(Table, EndsWithAnEmptyOneOrALossOfPower) {
    radio(0).load_windows({});
    EXPECT_FALSE(hears(20, 5ms));
    load();
    air.set_power(0, false);
    load();
    air.set_power(0, true);
    EXPECT_FALSE(hears(20, 15ms));
    load();
    EXPECT_FALSE(hears(11, 20ms));
    EXPECT_TRUE(hears(20, 25ms));
}

TEST_F(Table, RunsOnForAPausedHost) {
    air.set_paused(0, true);
    send_at(15ms, on_channel(20, acked(frame(1, address_of(0)))));
    run_to(20ms);
    EXPECT_EQ(outcome(1), Outcome::acknowledged);
}

TEST_F(Table, YieldsToASingleWindowThatStartsWithOneOfItsOwn) {
    open_window(0, 25, 5ms, 100us);
    EXPECT_TRUE(hears(25, 5ms));
}

TEST_F(Table, OpensAWindowLateAfterACancelledTurn) {
    send_at(4900us, frame(0, broadcast));
    send_at(4850us + 191us, on_channel(20, frame(1, address_of(0))));
    run_to(4850us);
    radio(0).cancel();
    run_to(10ms);
    EXPECT_EQ(tries(TryFate::receiver_turning), 1);
}

TEST_F(Table, EndsALongWindowByAShortOneThatAFrameHeldUpAcrossAReload) {
    const WindowTable nested{local(0, 0us), 10ms, {{20, 1ms, 5ms}, {21, 1500us, 100us}}};
    radio(0).load_windows(nested);
    send_at(1100us, on_channel(20, frame(2, address_of(0))));
    run_to(2ms);
    radio(0).load_windows(nested);
    run_to(3ms);
    EXPECT_FALSE(hears(20, 4ms));
    EXPECT_THAT(heard(0), ElementsAre(2));
}

TEST_F(Table, RefusesWhatBreaksTheContract) {
    const auto expect_refusal = [&](const WindowTable& bad) {
        EXPECT_THROW(radio(0).load_windows(bad), std::logic_error);
    };
    const Instant from = local(0, 0us);
    expect_refusal({from, 0ms, {{20, 0ms, 1ms}}});
    expect_refusal({from, 25h, {{20, 0ms, 1ms}}});
    expect_refusal({from + 25h, 10ms, {{20, 0ms, 1ms}}});
    expect_refusal({Instant::min(), 10ms, {{20, 0ms, 1ms}}});
    expect_refusal({from, 10ms, {{27, 0ms, 1ms}}});
    expect_refusal({from, 10ms, {{20, 0ms, 0ms}}});
    expect_refusal({from, 10ms, {{20, -1us, 1ms}}});
    expect_refusal({from, 10ms, {{20, 10ms, 1ms}}});
    expect_refusal({from, 10ms, {{20, 2ms, 1ms}, {20, 1ms, 1ms}}});
    expect_refusal({from, 10ms, std::vector<WindowTable::Window>(most_repeating_windows + 1, {20, 0ms, 1ms})});
    EXPECT_TRUE(hears(20, 5ms));
}

TEST(TableReload, LosesNoFrameThatBothTablesWouldHear) {
    struct Sent {
        Channel channel;
        Duration at;
    };
    for (const Sent sent : {Sent{20, 5060us}, {20, 5340us}, {21, 5760us}, {21, 6040us}, {11, 6360us}}) {
        for (const Duration shift : {-50us, -1us, 0us, 1us, 50us}) {
            TableBench bench;
            std::size_t frames = 0;
            for (Duration reload = 4700us; reload < 7600us; ++reload) {
                const Duration period = 10ms * static_cast<std::int64_t>(frames);
                bench.send_at(period + sent.at, on_channel(sent.channel, frame(1, address_of(0))));
                bench.run_to(period + reload);
                bench.load(shift);
                bench.run_to(period + 10ms);
                ASSERT_EQ(bench.heard(0).size(), ++frames)
                    << "frame at " << sent.at.count() << ", shift " << shift.count() << " at " << reload.count();
                bench.load();
            }
        }
    }
}

TEST_F(Table, OpensAWindowThatIsUnderWayOnceTheFrameBeingReceivedIsIn) {
    send_at(1ms, frame(2, address_of(0)));
    run_to(2ms);
    radio(0).load_windows({local(0, 0us), 10ms, {{25, 500us, 5ms}}});
    EXPECT_TRUE(hears(25, 1ms + 1184us + 192us));
    EXPECT_THAT(heard(0), ElementsAre(2, 1));
}

}  // namespace
}  // namespace punctual
