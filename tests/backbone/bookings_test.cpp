#include "punctual/mesh/access/bookings.hpp"

#include "backbone/bench.hpp"

namespace punctual::mesh {
namespace {

constexpr Address child{10};
constexpr Channel home = 12;
constexpr Channel wanted = 15;
constexpr int lead_ticks = 1;
constexpr Request anywhere{.free = ~Ticks{0}, .length = longest_appointment, .channel = wanted};

struct WindowLog final : Radio {
    void open_window(const ReceiveWindow& window) override { windows.push_back(window); }
    void listen(Channel /*channel*/) override {}
    void set_overhearing(bool /*all_frames*/) override {}
    void join_group(std::optional<Address> /*group*/) override {}
    void load_ack(const AckBody& /*body*/, float /*power_dbm*/) override {}
    void load_key(const Key& /*key*/) override {}
    void transmit(const Transmission& /*transmission*/) override {}
    void cancel() override {}
    void measure_energy(Channel /*channel*/) override {}

    std::vector<ReceiveWindow> windows;
};

class Booked : public CalendarBench {
protected:
    Booked() { bookings.set_channels(home, {}); }

    static Request only_at(std::uint8_t tick) {
        return {.free = ticks_of({tick, longest_appointment}), .length = longest_appointment, .channel = wanted};
    }
    Bookings::Booking* frame(Bookings& parent, Address from, int tick, const Upkeep& upkeep = {}) {
        return parent.on_frame(at(tick + 3), {.frame = {.source = from}, .started_at = at(tick) + 40us}, upkeep);
    }
    /// Children come, and keep what they are given, until there is no more room.
    std::vector<Stretch> fill(Bookings& parent) {
        std::vector<Stretch> given;
        for (std::uint16_t address = 0;; ++address) {
            const Stretch stretch = parent.book(start, Address{address}, anywhere, lead_ticks);
            if (stretch.length == 0) return given;
            given.push_back(stretch);
        }
    }

    Bookings bookings{calendar, 0, {}, false, random};
};

TEST_F(Booked, AGatewayGivesOutAllButWhatIsReservedAndNoTickTwice) {
    const Stretch gap{20, 14};
    const Ticks reserved = ticks_of(gap);
    Bookings gateway(calendar, 1, gap, true, random);
    Ticks taken = reserved;
    for (const Stretch stretch : fill(gateway)) {
        EXPECT_EQ(ticks_of(stretch) & taken, 0);
        taken |= ticks_of(stretch);
    }
    EXPECT_EQ(taken, ~Ticks{0});
    EXPECT_EQ(calendar.busy(1), ~reserved);
}

TEST_F(Booked, ARelayKeepsItsOwnAppointmentAndRoomToContend) {
    calendar.page(0).sends = ticks_of({30, 10});
    EXPECT_GE(fill(bookings).size(), 3);
    EXPECT_EQ(calendar.page(0).receives & calendar.page(0).sends, 0);
    EXPECT_NE(starts_of_runs(~calendar.busy(0), shortest_appointment + 1), 0);
}

TEST_F(Booked, AChildComesJustBeforeItsParentLeaves) {
    calendar.page(0).sends = ticks_of({30, 10});
    const Stretch stretch = bookings.book(start, child, anywhere, lead_ticks);
    const int wait = 30 - stretch.start - stretch.length;
    EXPECT_GE(wait, lead_ticks);
    EXPECT_LE(wait, lead_ticks + 1);
}

TEST_F(Booked, AChildGetsOnlyTimeThatItHasFree) {
    EXPECT_EQ(bookings.book(start, child, only_at(60), lead_ticks), (Stretch{60, longest_appointment}));
    EXPECT_EQ(bookings.book(start, Address{11}, only_at(58), lead_ticks).length, 0);
    EXPECT_EQ(bookings.book(start, Address{12}, only_at(3), lead_ticks), (Stretch{6, 7}));
    EXPECT_EQ(bookings.book(start, Address{13}, {.free = 0, .length = 15}, lead_ticks).length, 0);
}

TEST_F(Booked, AChildThatMissesTheAnswerAndAsksAgainHoldsOneAppointment) {
    for (int i = 0; i < 10; ++i) bookings.book(start, child, anywhere, lead_ticks);
    EXPECT_EQ(std::popcount(calendar.busy(0)), longest_appointment);
}

TEST_F(Booked, OnlyItsOwnChildsFrameAtItsStartKeepsOrChangesOne) {
    bookings.book(start, child, only_at(20), lead_ticks);
    EXPECT_EQ(frame(bookings, Address{11}, 20, {.length = 0}), nullptr);
    EXPECT_EQ(frame(bookings, child, 23, {.length = 0}), nullptr);
    EXPECT_NE(frame(bookings, child, 20, {.length = 15}), nullptr);
    EXPECT_EQ(calendar.busy(0), ticks_of({20, longest_appointment}));
    frame(bookings, child, ticks_per_cycle + 20, {.length = 7});
    EXPECT_EQ(calendar.busy(0), ticks_of({20, 7}));
    frame(bookings, child, 2 * ticks_per_cycle + 20, {.length = 0});
    EXPECT_EQ(calendar.busy(0), 0);
    EXPECT_FALSE(bookings.has(child));
}

TEST_F(Booked, OneThatIsNeverKeptGoesSoonAndOneWhoseChildIsGoneWithinTwoSeconds) {
    bookings.book(start, child, only_at(20), lead_ticks);
    bookings.book(start, Address{11}, only_at(40), lead_ticks);
    frame(bookings, child, 20);
    bookings.evict(start + 700ms);
    EXPECT_EQ(calendar.busy(0), ticks_of({20, longest_appointment}));
    bookings.evict(start + 2s);
    EXPECT_TRUE(bookings.empty());
    EXPECT_EQ(calendar.busy(0), 0);
}

TEST_F(Booked, OneGivesWayToTheRelaysOwnAppointment) {
    bookings.book(start, child, only_at(20), lead_ticks);
    bookings.evict(start, ticks_of({30, 10}));
    EXPECT_TRUE(bookings.has(child));
    bookings.evict(start, ticks_of({29, 10}));
    EXPECT_FALSE(bookings.has(child));
}

TEST_F(Booked, TwoRadiosOfAGatewayNeverReceiveOnOneChannelAtOnce) {
    Bookings other(calendar, 1, {}, false, random);
    other.book(start, Address{11}, only_at(25), lead_ticks);
    Answer answer;
    bookings.describe(bookings.book(start, child, only_at(20), lead_ticks), {}, lead_ticks, answer);
    EXPECT_EQ(answer.taken, ChannelSet().set(wanted - first_channel));
    const Bookings::Booking* kept = frame(bookings, child, 20, {.retune = Retune{true, wanted}});
    ASSERT_NE(kept, nullptr);
    EXPECT_EQ(kept->channels, (std::array{home, home}));
}

TEST_F(Booked, EachHasOneWindowInEveryCycleOnThatCyclesChannel) {
    const std::array<std::uint8_t, 3> starts{5, 15, 40};
    for (const std::uint8_t tick : starts) {
        bookings.book(start, Address{tick}, only_at(tick), lead_ticks);
        frame(bookings, Address{tick}, tick, {.retune = Retune{true, 21}});
    }
    WindowLog radio;
    for (Instant now = at(ticks_per_cycle); radio.windows.size() < 30;) {
        const std::size_t before = radio.windows.size();
        const Instant next = bookings.order_windows(now, 1ms, radio);
        ASSERT_GT(next, now);
        for (const ReceiveWindow& window : std::span(radio.windows).subspan(before)) ASSERT_GE(window.from, now + 1ms);
        const auto is_pending = [&](const ReceiveWindow& window) { return window.from > now; };
        ASSERT_LE(std::ranges::count_if(radio.windows, is_pending), most_pending_windows);
        now = next;
    }
    for (std::size_t i = 0; i < radio.windows.size(); ++i) {
        const int cycle = 1 + static_cast<int>(i / starts.size());
        const Instant first_bit = at(cycle * ticks_per_cycle + starts.at(i % starts.size()));
        const ReceiveWindow& window = radio.windows[i];
        EXPECT_LE(window.from, first_bit - 100us);
        EXPECT_GE(window.from + window.length, first_bit + 100us);
        EXPECT_EQ(window.channel, cycle % 2 == 1 ? 21 : wanted);
    }
}

}  // namespace
}  // namespace punctual::mesh
