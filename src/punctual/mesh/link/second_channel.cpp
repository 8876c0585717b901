#include "punctual/mesh/link/second_channel.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace punctual::mesh {
namespace {

/// On each channel in turn. It holds a few tries, and a command can wait for two.
constexpr Duration dwell = 6ms;
/// Longer than a flow is ever silent.
constexpr Duration listening_time = 2s;
/// A node that is away half the time costs its senders half their tries, so a busy one stays at home. Its load is its
/// frames a second, of which those that follow another sender's count for more.
constexpr double most_load = 36;
constexpr double rival_weight = 3;
constexpr Duration load_memory = 1s;
/// So many tries over a whole round of the receiver's can't all have missed its turn.
constexpr int failures_to_change = 3;
constexpr Duration time_to_change = 2 * dwell;

}  // namespace

Channel second_channel(std::span<const Channel> band, Channel home) {
    const auto place = static_cast<std::size_t>(std::ranges::find(band, home) - band.begin());
    return place < band.size() ? band[(place + band.size() / 2) % band.size()] : home;
}

void SecondEar::on_messages(Instant now, Address sender, bool commands) {
    if (commands) {
        commander_ = sender;
        commanded_at_ = now;
    }
    load_ /= 1 + to_ms(now - std::exchange(counted_at_, now)) / to_ms(load_memory);
    load_ += std::exchange(last_sender_, sender) == sender ? 1 : rival_weight;
    if (load_ > most_load) until_ = Instant::min();
}

void SecondEar::on_need(Instant now, Address sender) {
    // Commands have the least time, so it leaves its channel only for their own sake.
    if (sender != commander_ && commanded_at_ > now - listening_time) return;
    if (load_ <= most_load && std::exchange(until_, now + listening_time) <= now) since_ = now;
}

bool SecondEar::listens_on_second(Instant now) const { return now < until_ && (now - since_) / dwell % 2 == 1; }

Instant SecondEar::next_change(Instant now) const {
    return now < until_ ? since_ + ((now - since_) / dwell + 1) * dwell : never;
}

void SecondVoice::on_success(Instant now, bool on_second, bool faint) {
    failures_ = 0;
    if (faint || on_second) heard_until_ = now + listening_time;
    if (faint && (on_second || now > second_failed_at_ + longest_visit)) change(now, !on_second);
}

void SecondVoice::on_failure(Instant now, bool on_second) {
    if (failures_ == 0) failing_since_ = now;
    failures_ = static_cast<std::uint8_t>(std::min(failures_ + 1, failures_to_change));
    if (failures_ < failures_to_change || now - failing_since_ < time_to_change) return;
    if (on_second) second_failed_at_ = now;
    change(now, !on_second && now < heard_until_);
}

void SecondVoice::change(Instant now, bool to_second) {
    on_second_ = to_second;
    changed_at_ = now;
    failures_ = 0;
}

}  // namespace punctual::mesh
