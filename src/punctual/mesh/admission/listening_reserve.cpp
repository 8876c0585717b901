#include "punctual/mesh/admission/listening_reserve.hpp"

#include <algorithm>
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration memory = 5s;
/// Pauses cost readings time, so they begin only near that limit.
constexpr double pause_from_occupied = 0.3;
/// In lengths of the last frame. The next relay both takes it in and sends it on, so a third here is two thirds there.
constexpr int pause = 2;
constexpr int spare_pause = 8;

}  // namespace

void ListeningReserve::on_message(Instant now, const Message& message) {
    if (message.kind == Kind::command && limit_ < occupied(now) + KNOB(MARGIN, 0.3)) limit_ += KNOB(EARN, 0.004);
    if (message.goes_down() && (now > commands_until_ || message.priority <= priority_)) {
        commands_until_ = now + memory;
        priority_ = message.priority;
    } else if (message.is_reading() && (message.is_spare() || message.priority > priority_)) {
        lesser_until_ = now + memory;
    }
}

void ListeningReserve::on_command(Instant now, const Message& command, int hops_left) {
    if (command.is_spare()) return;
    if (command.expires - now < from_ms(KNOB(CH, 7)) * hops_left + from_ms(KNOB(C0, 15))) {
        if (std::exchange(close_call_, command.tag) == command.tag) return;
        limit_ = std::max(KNOB(LMIN, 0.25), std::min(limit_, occupied(now) + KNOB(CUTS, 0.1)) - KNOB(CUTS, 0.1) - 0.02);
    }
}

double ListeningReserve::occupied(Instant now) const { return std::max(occupied_ms_.at(now), booked_); }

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
    if (all_spare) return sent_at_ + spare_pause * sent_for_;
    return occupied_ms_.at(now) > pause_from_occupied ? sent_at_ + pause * sent_for_ : now;
}

double ListeningReserve::excess(Instant now) const {
    return now > std::min(commands_until_, lesser_until_) ? 0 : std::max(0.0, occupied(now) - limit_);
}

}  // namespace punctual::mesh
