#include "punctual/live/bench/air_server.hpp"

#include <thread>

#include "air/bench.hpp"
#include "live/delayed_link.hpp"
#include "punctual/host/remote_radios.hpp"
#include "punctual/host/send.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/radio/seal.hpp"

namespace punctual::live {
namespace {

using testing::HasSubstr;

constexpr Duration patience = 30s;

/// The clock of another machine.
struct OffsetClock final : host::HostClock {
    explicit OffsetClock(Duration by) : offset(by) {}
    [[nodiscard]] Instant at(net::MachineTime time) const override { return HostClock::at(time) + offset; }
    [[nodiscard]] net::MachineTime when(Instant instant) const override { return HostClock::when(instant - offset); }
    Duration offset;
};

struct Node final : RadioHost {
    Node(net::Loop& loop, const net::Connector& air, std::size_t device, Duration offset)
        : clock(offset), waker(loop, clock, {[] { return never; }}), radios(waker, air, address_of(device), 1, {}) {
        radios.serve(*this);
        radio().listen(11);
    }

    Radio& radio() { return *radios.radios().front(); }
    void on_frame(Instant /*now*/, std::size_t /*radio*/, const Reception& reception) override {
        frames.push_back(reception);
        doubt_at_last_frame = radio().time_doubt();
    }
    void on_transmit_done(Instant /*now*/, std::size_t /*radio*/, const TransmitResult& result) override {
        results.push_back(result);
    }
    void on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) override { ++energies; }
    void on_window_failed(Instant /*now*/, std::size_t /*radio*/, const WindowFailure& failure) override {
        failures.push_back(failure);
    }
    void on_wakeup(Instant /*now*/) override {}
    [[nodiscard]] Instant next_wakeup() const override { return never; }

    OffsetClock clock;
    host::Waker waker;
    host::RemoteRadios radios;
    std::vector<Reception> frames;
    std::vector<TransmitResult> results;
    std::vector<WindowFailure> failures;
    Duration doubt_at_last_frame{};
    int energies = 0;
};

class RemoteAir : public testing::Test {
protected:
    RemoteAir() {
        plant.directory.devices[2].role = Role::gateway;
        start_air();
    }

    void start_air() { air.emplace(loop, plant, Scenario{}).start(net::machine_now(), false); }

    net::Connector as(const net::Identity& identity) {
        return net::tls_connector(loop, net::issue(authority, identity), port.endpoint(), air_identity);
    }

    /// Until their radios have surely tuned.
    void attach(const Node& first, const Node& second) {
        ASSERT_TRUE(loop.run_until([&] { return first.radios.trouble().empty() && second.radios.trouble().empty(); },
                                   patience));
        loop.run_until([] { return false; }, 50ms);
    }

    void expect_refusal(const Node& node, const std::string& words) {
        loop.run_until([&] { return node.radios.trouble().find(words) != std::string::npos; }, patience);
        EXPECT_THAT(node.radios.trouble(), HasSubstr(words));
    }

    net::Loop loop;
    Plant plant = huddle(3);
    net::PortReservation port;
    net::Credential authority = net::make_authority();
    net::Identity air_identity{"air", net::Rights::air};
    std::optional<AirServer> air;
    std::unique_ptr<net::Pending> listener = net::listen_tls(loop, net::issue(authority, air_identity), port.endpoint(),
                                                             [this](auto link) { air->accept(std::move(link)); });
    net::Connector device_host = as({"devices", net::Rights::device_host});
};

TEST_F(RemoteAir, NeverMakesAFrameLookYoungerBetweenUnrelatedClocks) {
    Node sender(loop, device_host, 0, 1000h);
    Node receiver(loop, device_host, 1, 7h);
    const Key key{1, 2, 3};
    sender.radio().load_key(key);
    attach(sender, receiver);

    // A busy machine may hold a frame for longer than its stamp can say. Such a frame is void, which is safe.
    for (std::size_t stamped = 0; stamped < 20;) {
        const net::MachineTime born = net::machine_now() - 3ms;
        Transmission transmission = acked(frame(0, address_of(1)));
        transmission.seal = Seal{sender.clock.at(born)};
        sender.results.clear();
        receiver.frames.clear();
        sender.radio().transmit(transmission);
        ASSERT_TRUE(loop.run_until([&] { return !sender.results.empty() && !receiver.frames.empty(); }, patience));
        const auto stamp = open_seal(receiver.frames[0].frame, CcmKey(key), {});
        if (!stamp) continue;
        ++stamped;
        const Instant believed = receiver.frames[0].started_at - *stamp;
        EXPECT_LE(believed, receiver.clock.at(born));
        EXPECT_GT(believed, receiver.clock.at(born) - 1s);
    }
}

TEST_F(RemoteAir, CountsHowLateFramesAreHeardAndNotASurveysAnswers) {
    Node sender(loop, device_host, 0, 0h);
    Node receiver(loop, device_host, 1, 0h);
    attach(sender, receiver);
    sender.radio().measure_energy(12);
    ASSERT_TRUE(loop.run_until([&] { return sender.energies == 1; }, patience));
    EXPECT_EQ(sender.radios.take_delays().count(), 0);
    EXPECT_EQ(air->take_lags().count(), 0);

    sender.radio().transmit(acked(frame(0, address_of(1))));
    ASSERT_TRUE(loop.run_until([&] { return !sender.results.empty() && !receiver.frames.empty(); }, patience));
    EXPECT_EQ(sender.radios.take_delays().count(), 1);
    EXPECT_EQ(receiver.radios.take_delays().count(), 1);
    EXPECT_EQ(air->take_lags().count(), 2);
}

TEST_F(RemoteAir, GetsItsSettingsBackAfterARestartAndDoesNotResendAFrame) {
    Node sender(loop, device_host, 0, 0s);
    Node receiver(loop, device_host, 1, 0s);
    receiver.radio().listen(20);
    receiver.radio().load_ack({42}, 0);
    attach(sender, receiver);
    Transmission waiting = on_channel(20, acked(frame(0, address_of(1))));
    waiting.at = sender.clock.now() + 1h;
    sender.radio().transmit(waiting);

    start_air();
    ASSERT_TRUE(
        loop.run_until([&] { return !sender.results.empty() && !receiver.radios.trouble().empty(); }, patience));
    EXPECT_EQ(sender.results[0].outcome, Outcome::no_ack);
    attach(sender, receiver);
    sender.radio().transmit(on_channel(20, acked(frame(0, address_of(1)))));
    ASSERT_TRUE(loop.run_until([&] { return sender.results.size() == 2; }, patience));
    EXPECT_EQ(sender.results[1].ack_body, AckBody{42});
}

TEST_F(RemoteAir, KeepsAnAppointmentBetweenUnrelatedClocks) {
    Node sender(loop, device_host, 0, 1000h);
    Node receiver(loop, device_host, 1, 7h);
    attach(sender, receiver);
    const net::MachineTime appointment = net::machine_now() + 1s;
    receiver.radio().open_window({20, receiver.clock.at(appointment - 200ms), 400ms});
    Transmission timed = on_channel(20, acked(frame(0, address_of(1))));
    timed.at = sender.clock.at(appointment);
    sender.radio().transmit(timed);
    ASSERT_TRUE(loop.run_until([&] { return !sender.results.empty(); }, patience));
    EXPECT_EQ(sender.results[0].outcome, Outcome::acknowledged);
    EXPECT_THAT(receiver.failures, IsEmpty());
}

TEST_F(RemoteAir, RunsATableBetweenUnrelatedClocksAndGetsItBackAfterARestart) {
    Node sender(loop, device_host, 0, 1000h);
    Node receiver(loop, device_host, 1, 7h);
    const net::MachineTime start = net::machine_now();
    // It began so long ago that the allowance for drift since then is most of a period.
    receiver.radio().load_windows({receiver.clock.at(start - 1h), 1s, {{20, 0ms, 400ms}}});
    const auto outcome_at = [&](Duration offset) {
        Transmission timed = on_channel(20, acked(frame(0, address_of(1))));
        timed.at =
            sender.clock.at(start + std::chrono::ceil<std::chrono::seconds>(net::machine_now() - start) + offset);
        sender.results.clear();
        sender.radio().transmit(timed);
        loop.run_until([&] { return !sender.results.empty(); }, patience);
        return sender.results.at(0).outcome;
    };
    attach(sender, receiver);
    EXPECT_EQ(outcome_at(200ms), Outcome::acknowledged);
    EXPECT_EQ(outcome_at(700ms), Outcome::no_ack);

    start_air();
    ASSERT_TRUE(loop.run_until([&] { return !receiver.radios.trouble().empty(); }, patience));
    attach(sender, receiver);
    EXPECT_EQ(outcome_at(200ms), Outcome::acknowledged);
}

// Both clocks are the machine's, so a frame's two dates differ only by what the two links' translations lose.
TEST_F(RemoteAir, BoundsHowEarlyASlowLinkMakesFramesAndTheirDates) {
    constexpr Duration delay = 30ms;
    for (const bool slow_sender : {true, false}) {
        // A timed frame is early by the delay towards its host, and a reception's date by the delay from its host.
        Node sender(loop, delayed(loop, device_host, {.inward = slow_sender ? delay : 0ms}), 0, 0s);
        Node receiver(loop, delayed(loop, device_host, {.outward = slow_sender ? 0ms : delay}), 1, 0s);
        attach(sender, receiver);
        Transmission timed = frame(0, address_of(1));
        Duration senders_doubt{};
        // On a busy machine an order may come too late, and then no frame goes.
        while (sender.results.empty() || sender.results.back().outcome == Outcome::too_late) {
            sender.results.clear();
            timed.at = sender.clock.now() + beat_period;
            senders_doubt = sender.radio().time_doubt();
            sender.radio().transmit(timed);
            ASSERT_TRUE(loop.run_until([&] { return !sender.results.empty(); }, patience));
        }
        ASSERT_TRUE(loop.run_until([&] { return !receiver.frames.empty(); }, patience));

        const Duration early = *timed.at - receiver.frames[0].started_at;
        EXPECT_GE(early, delay);
        EXPECT_LE(early, senders_doubt + receiver.doubt_at_last_frame);
    }
}

TEST_F(RemoteAir, CentredTimesLoseNothingToAnEvenDelay) {
    constexpr Duration delay = 100ms;
    Node sender(loop, delayed(loop, device_host, {delay, delay}), 0, 0s);
    Node receiver(loop, delayed(loop, device_host, {delay, delay}), 1, 0s);
    sender.radio().centre_times();
    receiver.radio().centre_times();
    attach(sender, receiver);
    Transmission timed = frame(0, address_of(1));
    timed.at = sender.clock.now() + 1s;
    sender.radio().transmit(timed);
    ASSERT_TRUE(loop.run_until([&] { return !receiver.frames.empty(); }, patience));
    // Otherwise it is dated two delays early.
    EXPECT_LT(std::chrono::abs(*timed.at - receiver.frames[0].started_at), delay / 2);
}

TEST_F(RemoteAir, MendsItsClockSoonerThanABeatsPeriodAfterASlowFirstRoundTrip) {
    constexpr Duration busy = 20ms;
    const net::Connector busy_at_first = [&](const net::OnConnect& on_connect) {
        return device_host([&, on_connect](std::unique_ptr<net::Link> link, const std::string& failure) {
            on_connect(std::move(link), failure);
            std::this_thread::sleep_for(busy);
        });
    };
    // A busy machine may spoil any number of tries.
    bool mended = false;
    for (const auto end = net::machine_now() + patience; !mended && net::machine_now() < end;) {
        const net::MachineTime began = net::machine_now();
        Node node(loop, busy_at_first, 0, 0s);
        const auto is_close = [&] { return node.radios.trouble().empty() && node.radio().time_doubt() < busy / 2; };
        ASSERT_TRUE(loop.run_until(is_close, patience));
        mended = net::machine_now() < began + beat_period;
    }
    EXPECT_TRUE(mended);
}

TEST_F(RemoteAir, DoesNotSendAFrameEarlyThatWasOrderedBeforeItsLinkWasUp) {
    Node sender(loop, delayed(loop, device_host, {.inward = 30ms}), 0, 0s);
    Node receiver(loop, device_host, 1, 0s);
    Transmission timed = frame(0, address_of(1));
    timed.at = sender.clock.now() + 2s;
    EXPECT_EQ(sender.radio().time_doubt(), 0us);
    sender.radio().transmit(timed);
    ASSERT_TRUE(loop.run_until([&] { return !receiver.frames.empty(); }, patience));
    EXPECT_GE(receiver.frames[0].started_at + receiver.doubt_at_last_frame, *timed.at);
}

TEST_F(RemoteAir, TellsOfOrdersThatCameTooLate) {
    Node late(loop, device_host, 0, 3h);
    attach(late, late);
    late.radio().open_window({20, late.clock.now(), 1s, 7});
    Transmission timed = frame(0, broadcast);
    timed.at = late.clock.now();
    late.radio().transmit(timed);
    ASSERT_TRUE(loop.run_until([&] { return !late.results.empty() && !late.failures.empty(); }, patience));
    EXPECT_EQ(late.results[0].outcome, Outcome::too_late);
    EXPECT_EQ(late.failures[0].id, 7);
    EXPECT_EQ(late.failures[0].cause, WindowFailure::Cause::too_late);
}

TEST_F(RemoteAir, LeavesRadiosWithTheirHostUntilTheNextHasReadTheirClockAndTakesThem) {
    Node sender(loop, device_host, 0, 0h);
    Node first(loop, device_host, 1, 3h);
    attach(sender, first);
    first.radios.watch_link([&](bool /*up*/) { first.radios.let_go(); });
    const auto send_to = [&](const Node& receiver, std::size_t frames) {
        sender.results.clear();
        sender.radio().transmit(acked(frame(0, address_of(1))));
        return loop.run_until([&] { return !sender.results.empty() && receiver.frames.size() == frames; }, patience);
    };
    {
        Node failed(loop, device_host, 1, 3h);
        failed.radios.wait_in_line();
        ASSERT_TRUE(loop.run_until([&] { return failed.radios.can_take(); }, patience));
    }
    Node next(loop, device_host, 1, 3h);
    next.radios.wait_in_line();
    ASSERT_TRUE(loop.run_until([&] { return next.radios.can_take(); }, patience));
    EXPECT_TRUE(send_to(first, 1));
    EXPECT_TRUE(next.frames.empty());

    next.radios.take();
    EXPECT_EQ(next.radios.trouble(), "");
    ASSERT_TRUE(loop.run_until([&] { return !first.radios.trouble().empty(); }, patience));
    attach(sender, next);
    EXPECT_TRUE(send_to(next, 1));
}

TEST_F(RemoteAir, SlowsAHostWhoseOrdersKeepComingLateUntilOneIsInTime) {
    Node late(loop, device_host, 0, 0h);
    attach(late, late);
    const auto time_to_answer = [&](std::optional<Instant> at) {
        const net::MachineTime began = net::machine_now();
        Transmission timed = frame(0, broadcast);
        timed.at = at;
        late.results.clear();
        late.radio().transmit(timed);
        EXPECT_TRUE(loop.run_until([&] { return !late.results.empty(); }, patience));
        EXPECT_EQ(late.results.at(0).outcome, at ? Outcome::too_late : Outcome::sent);
        return net::machine_now() - began;
    };
    for (int i = 0; i < 6; ++i) time_to_answer(late.clock.now() - 1s);
    EXPECT_GE(time_to_answer(late.clock.now() - 1s), 128ms);
    // A busy machine may spoil any number of tries.
    bool is_prompt = false;
    for (const auto end = net::machine_now() + patience; !is_prompt && net::machine_now() < end;) {
        time_to_answer(std::nullopt);
        is_prompt = time_to_answer(late.clock.now() - 1s) < 4ms;
    }
    EXPECT_TRUE(is_prompt);
}

TEST_F(RemoteAir, KeepsAHostThatPlacesSlotsFromItsRadioWhileItsClockRestsOnSlowRoundTrips) {
    const net::MachineTime began = net::machine_now();
    Node node(loop, delayed(loop, device_host, {.inward = 2ms}), 0, 0s);
    node.radio().centre_times();
    ASSERT_TRUE(loop.run_until([&] { return node.radios.trouble().empty(); }, patience));
    EXPECT_GT(net::machine_now() - began, 500ms);
}

TEST_F(RemoteAir, GivesRadiosOnlyToTheirOwnCredential) {
    expect_refusal(Node(loop, as({"historian", net::Rights::commander}), 0, 0s), "not for that node");
    expect_refusal(Node(loop, device_host, 2, 0s), "not for that node");
    expect_refusal(Node(loop, as({"other", net::Rights::gateway, Address{9}}), 2, 0s), "not for that node");
    expect_refusal(Node(loop, device_host, 9, 0s), "no such node");
}

TEST_F(RemoteAir, DismissesAHostThatBreaksTheRulesAndServesTheRest) {
    Node rogue(loop, device_host, 0, 0s);
    Node other(loop, device_host, 1, 0s);
    attach(rogue, other);
    rogue.radio().listen(99);
    expect_refusal(rogue, "channel");
    other.radio().transmit(frame(1, broadcast));
    ASSERT_TRUE(loop.run_until([&] { return !other.results.empty(); }, patience));
    EXPECT_EQ(other.results[0].outcome, Outcome::sent);
}

TEST_F(RemoteAir, NamesItsVersionToAHostOfAnother) {
    std::string refusal;
    net::Dialer dialer(
        loop, device_host,
        {[&] { host::send<host::ToRadio>(*dialer.link(), host::Attach{.version = 99}); },
         [&](ByteView bytes) { refusal = std::get<host::Refusal>(decode<host::ToHost>(bytes).value()).reason; },
         [] {}});
    ASSERT_TRUE(loop.run_until([&] { return !refusal.empty(); }, patience));
    EXPECT_THAT(refusal, HasSubstr("version 2"));
}

}  // namespace
}  // namespace punctual::live
