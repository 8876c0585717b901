#include "punctual/mesh/old/admission/listening_reserve.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

constexpr Duration memory = 5s;
constexpr double priority_gain = 0.05;
/// The share of its time that a node may give to readings that rank below the commands. A relay of the backbone is
/// often over half booked, and holding all of them to less halves an uneven site's share.
constexpr double most_occupied = 0.75;
/// Where nearly all have the lowest priority, which leaves a line of three hops free enough for q = 0.99.
constexpr double most_occupied_by_lowest = 0.38;
/// Pauses cost readings time, so an idle node makes none.
constexpr double pause_from_occupied = 0.3;
/// In lengths of the last frame. The next relay both takes it in and sends it on, so a third here is two thirds there.
constexpr int pause = 2;
constexpr int spare_pause = 8;
/// A command with more time than this has 25 tries, and can bear spare readings as it does any lesser ones.
constexpr Duration ample_time = 100ms;

}  // namespace

void ListeningReserve::on_message(Instant now, const Message& message) {
    if (message.kind == Kind::command && message.expires - now < ample_time) hurried_until_ = now + memory;
    if (message.kind == Kind::command && (now > commands_until_ || message.priority <= priority_)) {
        commands_until_ = now + memory;
        priority_ = message.priority;
    } else if (message.is_reading()) {
        readings_priority_ += priority_gain * (message.priority - readings_priority_);
    }
}

void ListeningReserve::on_sent(Instant now, Duration time) {
    occupied_ms_.add(now, to_ms(time));
    sent_at_ = now;
    sent_for_ = time;
}

Instant ListeningReserve::paused_until(Instant now, std::span<const Queued> queue) const {
    if (now > commands_until_) return now;
    bool all_spare = true;
    for (const Queued& item : queue) {
        if (item.message.goes_down() || item.message.is_spare()) continue;
        if (item.message.priority <= priority_) return now;
        all_spare = false;
    }
    if (all_spare && now <= hurried_until_) return sent_at_ + spare_pause * sent_for_;
    return occupied_ms_.at(now) > pause_from_occupied ? sent_at_ + pause * sent_for_ : now;
}

double ListeningReserve::excess(Instant now) const {
    const double gap = readings_priority_ - priority_;
    if (now > commands_until_ || gap < 0.5) return 0;
    const double limit = readings_priority_ > lowest_priority - 0.25 ? most_occupied_by_lowest : most_occupied;
    return std::max(0.0, occupied_ms_.at(now) - limit);
}

}  // namespace punctual::mesh::old
