#pragma once

#include <array>
#include <bit>
#include <set>

#include "punctual/air/layout.hpp"
#include "punctual/air/true_time.hpp"

namespace punctual {

/// Each radio has one timer of each kind.
enum class TimerKind : std::uint8_t {
    // Timers that are due at once run in this order. So a frame that ends never overlaps one that begins, and an
    // acknowledgement that begins as the wait for it ends is too late. So is a frame that begins as a window ends.
    signal_end,
    window,
    job,
    ack_start,
    count
};

/// A timing wheel with a slot for each microsecond and kind. Nearly all of a radio's timers are a few milliseconds away
/// at most, and for those it is several times faster than a heap.
class Timers {
public:
    struct Due {
        RadioId radio = 0;
        TimerKind kind{};
    };

    /// `now` is the owner's clock, which never goes back and never passes a timer.
    Timers(RadioId radios, const TrueTime& now);

    /// Replaces the timer's earlier time.
    void set(RadioId radio, TimerKind kind, TrueTime time);
    void clear(RadioId radio, TimerKind kind) { set(radio, kind, end_of_time); }

    [[nodiscard]] TrueTime next() const {
        const Tick tick = std::min(next_near_, next_far_);
        return tick == no_tick ? end_of_time : TrueTime(Duration(tick / ticks_per_us));
    }
    Due pop();
    /// Whose timer is probably next.
    [[nodiscard]] Due upcoming() const {
        const TimerId id = first_in_slot_[next_near_ % slots];
        if (id == no_timer) return {};
        __builtin_prefetch(&timers_[id]);
        return {id / ticks_per_us, static_cast<TimerKind>(id % ticks_per_us)};
    }

private:
    /// A time, or a radio, with a kind in its lowest bits.
    using Tick = std::uint64_t;
    using TimerId = std::uint32_t;
    static constexpr std::uint32_t ticks_per_us = std::bit_ceil(std::uint32_t{number(TimerKind::count)});
    static constexpr Tick no_tick = ~Tick{0};
    static constexpr TimerId no_timer = ~TimerId{0};
    static constexpr TimerId far_away = no_timer - 1;
    static constexpr Duration span = 8192us;
    static constexpr std::size_t slots = span.count() * ticks_per_us;

    struct Timer {
        Tick due = no_tick;
        TimerId before = no_timer;  ///< In its slot, or `far_away`.
        TimerId after = no_timer;
    };

    void remove(TimerId id);
    void find_next_near();

    const TrueTime& now_;
    std::vector<Timer> timers_;
    std::size_t near_count_ = 0;
    Tick next_near_ = no_tick;
    Tick next_far_ = no_tick;
    std::array<std::uint64_t, slots / 64> occupied_{};
    std::vector<TimerId> first_in_slot_;
    std::set<std::pair<Tick, TimerId>> far_;
};

}  // namespace punctual
