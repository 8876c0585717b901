#pragma once

#include <array>
#include <initializer_list>
#include <optional>
#include <vector>

#include "punctual/mesh/plan/timing.hpp"
#include "punctual/mesh/scheduler/link_model.hpp"

namespace punctual::mesh::scheduler {

template <class Value>
using PerTick = std::array<Value, cycle_ticks>;

/// The same place within one cycle.
constexpr int in_cycle(int tick) { return (tick % cycle_ticks + cycle_ticks) % cycle_ticks; }
/// Between two places in the cycle, the shorter way round.
constexpr int ticks_apart(int one, int other) { return std::min(in_cycle(one - other), in_cycle(other - one)); }

enum class Booking : std::uint8_t {
    free,
    receiving,
    sending,
    kept,  ///< Free of appointments for good, so that windows have room.
};

/// What one radio does in each cycle: its appointments, and the receive windows that it opens between them.
class Calendar {
public:
    struct Opening {
        int start = 0;
        Direction direction = Direction::up;  ///< Of its senders' links, which differ in the acknowledgements' length.
        ChannelIndex channel = 0;             ///< It means nothing without senders.
        int senders = 0;
        bool reserved = false;  ///< No other window may overlap it, even while it has no sender.
    };

    Calendar() { bookings_.fill(Booking::free); }

    void book(int start, int length, Booking booking);
    [[nodiscard]] Booking at(int tick) const { return bookings_[in_cycle(tick)]; }
    /// For each tick, how many pass until one of these bookings begins, up to a cycle.
    [[nodiscard]] PerTick<int> ticks_until(std::initializer_list<Booking> bookings) const;
    [[nodiscard]] PerTick<int> free_runs() const;
    [[nodiscard]] PerTick<int> ticks_until_appointment() const;
    [[nodiscard]] int free_ticks() const;
    /// The share of the cycle that its appointments take.
    [[nodiscard]] double busy() const { return static_cast<double>(appointed_ticks_) / cycle_ticks; }

    /// Keeps a stretch free of appointments, and reserves a window for each direction at its start. Whatever else is
    /// planned, a neighbour that is free then has a way to this radio.
    void keep_stretch(int start, int length, int window_ticks);
    /// Where the reserved window for upward links starts, and the ticks from there to the stretch's end.
    [[nodiscard]] std::pair<int, int> kept_way_up() const { return kept_way_up_; }

    [[nodiscard]] const std::vector<Opening>& windows() const { return windows_; }
    /// For each tick, the channels on which a window for `direction` can start or be shared, as bits.
    [[nodiscard]] PerTick<std::uint16_t> window_channels(Direction direction, int window_ticks) const;
    void add_sender(int start, Direction direction, ChannelIndex channel);
    void remove_sender(int start);

private:
    PerTick<Booking> bookings_{};
    int appointed_ticks_ = 0;
    std::size_t incoming_appointments_ = 0;  ///< They take places in the radio's table of windows too.
    std::pair<int, int> kept_way_up_;
    std::vector<Opening> windows_;
};

inline constexpr std::uint16_t every_channel = 0xFFFF;
constexpr std::uint16_t channel_bit(ChannelIndex channel) { return static_cast<std::uint16_t>(1U << channel); }

}  // namespace punctual::mesh::scheduler
