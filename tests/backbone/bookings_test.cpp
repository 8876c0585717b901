#include "punctual/mesh/old/access/bookings.hpp"

#include <map>

#include "backbone/bench.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address child{10};
constexpr Channel home = 12;
constexpr Channel wanted = 15;
constexpr int lead_ticks = 1;
constexpr Request anywhere{.free = ~Ticks{0}, .channel = wanted};
constexpr int any_number = 4;

struct WindowLog final : Radio {
    void open_window(const ReceiveWindow& window) override { windows.push_back(window); }
    void listen(Channel /*channel*/) override {}
    void load_windows(const WindowTable& /*table*/) override {}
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
    /// A departure that is on no slot's start lets appointments begin at any tick.
    Booked() {
        bookings.set_channels(home, {});
        calendar.page(0).departures = Ticks{1} << 30;
    }

    void send_at(std::uint8_t tick) {
        calendar.page(0).sends = ticks_of({tick, longest_appointment});
        calendar.page(0).departures = Ticks{1} << tick;
    }
    void book_and_keep(Address address, std::uint8_t tick) {
        ASSERT_EQ(bookings.book(start, address, only_at(tick), 0, any_number).start, tick);
        ASSERT_NE(frame(bookings, address, tick), nullptr);
    }

    static Request only_at(std::uint8_t tick) {
        return {.free = ticks_of({tick, longest_appointment}), .channel = wanted};
    }
    Bookings::Booking* frame(Bookings& parent, Address from, int tick, const Upkeep& upkeep = {}) {
        return parent.on_frame(at(tick + 3), {.frame = {.source = from}, .started_at = at(tick) + 40us}, upkeep);
    }
    /// Children come, and keep what they are given, until there is no more room.
    std::vector<Stretch> fill(Bookings& parent) {
        std::vector<Stretch> given;
        for (std::uint16_t address = 0;; ++address) {
            const Stretch stretch = parent.book(start, Address{address}, anywhere, lead_ticks, any_number);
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
    send_at(30);
    EXPECT_GE(fill(bookings).size(), 3);
    EXPECT_EQ(calendar.page(0).receives & calendar.page(0).sends, 0);
    EXPECT_NE(starts_of_runs(~calendar.busy(0), shortest_appointment + 1), 0);
}

TEST_F(Booked, AChildComesJustBeforeItsParentLeaves) {
    send_at(30);
    const Stretch stretch = bookings.book(start, child, anywhere, lead_ticks, any_number);
    const int wait = 30 - stretch.start - stretch.length;
    EXPECT_GE(wait, lead_ticks);
    EXPECT_LE(wait, lead_ticks + 1);
}

TEST_F(Booked, AChildGetsOnlyTimeThatItHasFree) {
    EXPECT_EQ(bookings.book(start, child, only_at(60), lead_ticks, any_number), (Stretch{60, longest_appointment}));
    EXPECT_EQ(bookings.book(start, Address{11}, only_at(58), lead_ticks, any_number).length, 0);
    EXPECT_EQ(bookings.book(start, Address{12}, only_at(3), lead_ticks, any_number), (Stretch{6, 7}));
    EXPECT_EQ(bookings.book(start, Address{13}, {.free = 0}, lead_ticks, any_number).length, 0);
}

TEST_F(Booked, AChildThatMissesTheAnswerAndAsksAgainHoldsOneAppointment) {
    for (int i = 0; i < 10; ++i) bookings.book(start, child, anywhere, lead_ticks, any_number);
    EXPECT_EQ(std::popcount(calendar.busy(0)), longest_appointment);
}

TEST_F(Booked, OnlyItsOwnChildsFrameAtItsStartKeepsOrChangesOne) {
    bookings.book(start, child, only_at(20), lead_ticks, any_number);
    EXPECT_EQ(frame(bookings, Address{11}, 20, {.ends = true}), nullptr);
    EXPECT_EQ(frame(bookings, child, 23, {.ends = true}), nullptr);
    EXPECT_NE(frame(bookings, child, 21), nullptr);
    EXPECT_EQ(calendar.busy(0), ticks_of({20, longest_appointment}));
    frame(bookings, child, ticks_per_cycle + 20, {.ends = true});
    EXPECT_EQ(calendar.busy(0), 0);
    EXPECT_EQ(bookings.count(child), 0);
}

TEST_F(Booked, OneWhoseChildIsGoneGoesWithinTwoSecondsAndOneThatIsNeverKeptSoonAfterThree) {
    book_and_keep(child, 20);
    bookings.book(start, Address{11}, only_at(40), lead_ticks, any_number);
    bookings.expire(start + 2s);
    EXPECT_EQ(calendar.busy(0), ticks_of({40, longest_appointment}));
    bookings.expire(start + 3200ms);
    EXPECT_TRUE(bookings.empty());
    EXPECT_EQ(calendar.busy(0), 0);
}

TEST_F(Booked, WhatItsFramesSeldomFillIsLeftToContention) {
    book_and_keep(child, 21);
    int cycle = 0;
    const auto usual_after = [&](int frames, int ticks) {
        for (int i = 0; i < frames; ++i) {
            const int tick = ++cycle * ticks_per_cycle + 21;
            bookings.on_frame(at(tick + ticks), {.frame = {.source = child}, .started_at = at(tick)}, {});
        }
        return calendar.usually_busy(0);
    };
    EXPECT_EQ(usual_after(30, 2), ticks_of({21, 4}));
    EXPECT_EQ(usual_after(10, 8), ticks_of({21, longest_appointment}));
    EXPECT_GE(std::popcount(usual_after(1, 2)), longest_appointment - 1);
    EXPECT_EQ(calendar.busy(0), ticks_of({21, longest_appointment}));
}

TEST_F(Booked, ARelayThatSendsInASlotFillsAllTheOthersButOneWhereverThatIs) {
    for (int slot = 0; slot < slots_per_cycle; ++slot) {
        bookings.clear();
        send_at(start_of_slot(slot));
        const std::vector<Stretch> given = fill(bookings);
        EXPECT_EQ(given.size(), slots_per_cycle - 2);
        for (const Stretch stretch : given) EXPECT_EQ(stretch.length, longest_appointment);
    }
}

TEST_F(Booked, OneInTheWayOfTheRelaysOwnIsHeardInBothPlacesUntilItsChildHasMoved) {
    book_and_keep(child, 21);
    send_at(21);
    bookings.rearrange(start, 0);
    const Bookings::Booking* old = frame(bookings, child, ticks_per_cycle + 21, {.retune = Retune{Berth::first, 17}});
    ASSERT_NE(old, nullptr);
    EXPECT_EQ(old->moves_to, (Stretch{11, longest_appointment}));
    EXPECT_EQ(bookings.count(child), 1);
    const Bookings::Booking* moved = frame(bookings, child, 2 * ticks_per_cycle + 11);
    ASSERT_NE(moved, nullptr);
    EXPECT_EQ(moved->channels.front(), 17);
    EXPECT_EQ(calendar.page(0).receives, ticks_of({11, longest_appointment}));
}

TEST_F(Booked, OneWhoseChildWillNotMakeWayEndsWithinThreeSeconds) {
    book_and_keep(child, 21);
    send_at(21);
    for (int tick = 21; at(tick) < start + 3s; tick += ticks_per_cycle) {
        frame(bookings, child, tick);
        bookings.rearrange(at(tick + 3), 0);
    }
    EXPECT_EQ(calendar.page(0).receives & calendar.page(0).sends, 0);
}

TEST_F(Booked, OneInTheWayThatHasNowhereToGoIsSoonRecalled) {
    book_and_keep(child, 21);
    calendar.page(0).sends = ~Ticks{0};
    bookings.rearrange(start, 0);
    EXPECT_FALSE(frame(bookings, child, ticks_per_cycle + 21)->recalled);
    bookings.rearrange(at(10 * ticks_per_cycle), 0);
    EXPECT_TRUE(frame(bookings, child, 10 * ticks_per_cycle + 21)->recalled);
}

TEST_F(Booked, ThePlaceToWhichOneWasToMoveIsFreedSoonAfterThatHasLapsed) {
    book_and_keep(child, 21);
    send_at(21);
    for (Instant now = start; now < start + 2s; now += 100ms) bookings.rearrange(now, 0);
    EXPECT_EQ(calendar.page(0).receives, 0);
}

TEST_F(Booked, AChildWithSeveralIsNotMovedMerelyToShortenItsWait) {
    send_at(53);
    book_and_keep(child, 0);
    book_and_keep(child, 21);
    bookings.allow(child, 1.8, 2, 0);
    bookings.rearrange(at(ticks_per_cycle), 0);
    EXPECT_EQ(std::popcount(calendar.page(0).receives), 2 * longest_appointment);
}

TEST_F(Booked, AHeavyChildAndALightOneChangePlacesSoThatTheHeavyOneWaitsLeast) {
    const Address light{11};
    send_at(43);
    std::map<Address, std::uint8_t> comes_at{{child, 11}, {light, 32}};
    for (const auto& [address, tick] : comes_at) book_and_keep(address, tick);
    for (int cycle = 1; cycle < 100; ++cycle) {
        for (auto& [address, tick] : comes_at) {
            bookings.allow(address, address == light ? 0.15 : 0.9, 1, 0);
            const Bookings::Booking* kept = frame(bookings, address, cycle * ticks_per_cycle + tick);
            ASSERT_NE(kept, nullptr);
            tick = kept->moves_to.value_or(kept->stretch).start;
        }
        bookings.rearrange(at((cycle + 1) * ticks_per_cycle), 0);
    }
    EXPECT_EQ(comes_at[child], 32);
    EXPECT_EQ(std::popcount(calendar.page(0).receives), 2 * longest_appointment);
}

TEST_F(Booked, AChildWithItsShareGetsNoMoreAndOneOverItGivesBackTheOneThatWaitsLongest) {
    send_at(43);
    book_and_keep(child, 32);
    book_and_keep(child, 0);
    EXPECT_EQ(bookings.book(start, child, anywhere, 0, 2).length, 0);
    bookings.allow(child, 1, 1, 0);
    EXPECT_TRUE(frame(bookings, child, ticks_per_cycle)->recalled);
    EXPECT_FALSE(frame(bookings, child, ticks_per_cycle + 32)->recalled);
}

TEST_F(Booked, AChildIsKeptOffTheChannelOfAGatewaysOtherRadio) {
    Bookings other(calendar, 1, {}, false, random);
    calendar.page(1).departures = calendar.page(0).departures;
    other.book(start, Address{11}, only_at(25), lead_ticks, any_number);
    Answer answer;
    bookings.describe(bookings.book(start, child, only_at(20), lead_ticks, any_number), lead_ticks, answer);
    EXPECT_EQ(answer.taken, ChannelSet().set(wanted - first_channel));
    const Bookings::Booking* kept = frame(bookings, child, 20);
    ASSERT_NE(kept, nullptr);
    EXPECT_EQ(kept->channels, (std::array{home, home, home}));
    frame(bookings, child, 20, {.retune = Retune{Berth::odd_spare, wanted}});
    WindowLog radio;
    for (Instant now = at(ticks_per_cycle); now < at(5 * ticks_per_cycle);)
        now = bookings.order_windows(now, 1ms, radio);
    EXPECT_GE(radio.windows.size(), 4);
    EXPECT_EQ(std::ranges::count(radio.windows, wanted, &ReceiveWindow::channel), 0);
}

TEST_F(Booked, EachHasAWindowOnItsFirstChannelAndThenOneOnThatCyclesSpare) {
    const std::array<std::uint8_t, 3> starts{5, 15, 40};
    for (const std::uint8_t tick : starts) {
        bookings.book(start, Address{tick}, only_at(tick), lead_ticks, any_number);
        frame(bookings, Address{tick}, tick, {.retune = Retune{Berth::odd_spare, 21}});
    }
    WindowLog radio;
    for (Instant now = at(ticks_per_cycle); radio.windows.size() < 60;) {
        const std::size_t before = radio.windows.size();
        const Instant next = bookings.order_windows(now, 1ms, radio);
        ASSERT_GT(next, now);
        for (const ReceiveWindow& window : std::span(radio.windows).subspan(before)) ASSERT_GE(window.from, now + 1ms);
        const auto is_pending = [&](const ReceiveWindow& window) { return window.from > now; };
        ASSERT_LE(std::ranges::count_if(radio.windows, is_pending), most_pending_windows);
        now = next;
    }
    for (std::size_t i = 0; i < radio.windows.size(); ++i) {
        const bool spare = i % 2 == 1;
        const int cycle = 1 + static_cast<int>(i / 2 / starts.size());
        const Instant first_bit = at(cycle * ticks_per_cycle + starts.at(i / 2 % starts.size())) +
                                  scaled(calendar.clock().tick(), spare ? spare_delay_ticks : 0);
        const ReceiveWindow& window = radio.windows[i];
        EXPECT_LE(window.from, first_bit - 100us);
        EXPECT_GE(window.from + window.length, first_bit + 100us);
        EXPECT_EQ(window.channel, !spare ? wanted : cycle % 2 == 1 ? 21 : home);
    }
}

}  // namespace
}  // namespace punctual::mesh::old
