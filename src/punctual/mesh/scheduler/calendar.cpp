#include "punctual/mesh/scheduler/calendar.hpp"

#include <algorithm>

namespace punctual::mesh::scheduler {

void Calendar::book(int start, int length, Booking booking) {
    for (int tick = start; tick < start + length; ++tick) bookings_[in_cycle(tick)] = booking;
    if (booking != Booking::kept) appointed_ticks_ += length;
    if (booking == Booking::receiving) ++incoming_appointments_;
}

PerTick<int> Calendar::ticks_until(std::initializer_list<Booking> bookings) const {
    unsigned ends = 0;
    for (const Booking booking : bookings) ends |= 1U << number(booking);
    PerTick<int> runs{};
    int run = cycle_ticks;
    // The second round carries runs over the cycle's end.
    for (int round = 0; round < 2; ++round) {
        for (int tick = cycle_ticks - 1; tick >= 0; --tick) {
            run = (ends >> number(bookings_[tick]) & 1) != 0 ? 0 : std::min<int>(run + 1, cycle_ticks);
            runs[tick] = run;
        }
    }
    return runs;
}

PerTick<int> Calendar::free_runs() const { return ticks_until({Booking::receiving, Booking::sending, Booking::kept}); }

PerTick<int> Calendar::ticks_until_appointment() const { return ticks_until({Booking::receiving, Booking::sending}); }

int Calendar::free_ticks() const { return static_cast<int>(std::ranges::count(bookings_, Booking::free)); }

void Calendar::keep_stretch(int start, int length, int window_ticks) {
    book(start, length, Booking::kept);
    kept_way_up_ = {in_cycle(start + window_ticks), length - window_ticks};
    windows_.push_back({.start = in_cycle(start), .direction = Direction::down, .reserved = true});
    windows_.push_back({.start = kept_way_up_.first, .direction = Direction::up, .reserved = true});
}

PerTick<std::uint16_t> Calendar::window_channels(Direction direction, int window_ticks) const {
    PerTick<std::uint16_t> channels{};
    if (windows_.size() + incoming_appointments_ < most_repeating_windows) channels.fill(every_channel);
    for (const Opening& window : windows_) {
        for (int offset = 1 - window_ticks; offset < window_ticks; ++offset)
            channels[in_cycle(window.start + offset)] = 0;
    }
    for (const Opening& window : windows_) {
        if (window.direction == direction)
            channels[window.start] = window.senders == 0 ? every_channel : channel_bit(window.channel);
    }
    return channels;
}

void Calendar::add_sender(int start, Direction direction, ChannelIndex channel) {
    auto window = std::ranges::find(windows_, start, &Opening::start);
    if (window == windows_.end()) window = windows_.insert(window, {.start = start, .direction = direction});
    window->channel = channel;
    ++window->senders;
}

void Calendar::remove_sender(int start) {
    const auto window = std::ranges::find(windows_, start, &Opening::start);
    if (--window->senders == 0 && !window->reserved) windows_.erase(window);
}

}  // namespace punctual::mesh::scheduler
