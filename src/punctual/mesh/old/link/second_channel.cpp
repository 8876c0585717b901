#include "punctual/mesh/old/link/second_channel.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh::old {
namespace {

/// It holds two tries or three, and a command can wait for it.
constexpr Duration turn = 8ms;
/// Longer than a flow is ever silent.
constexpr Duration turns_life = 2s;
/// From when a radio is handed a frame to the middle of it, and from the end of the last to its acknowledgement.
constexpr Duration lead = 2500us;
/// A node that is away half the time costs its other senders half their tries, so a busy one stays at home. Its load is
/// its frames a second, of which those that follow another sender's count for more.
constexpr double most_load = 36;
constexpr double rival_weight = 3;
constexpr Duration load_memory = 1s;
constexpr int failures_of_both = 3;
/// After so many, the two ends may be out of step, as when an acknowledgement was lost.
constexpr int failures_in_step = 5;
/// A receiver that answers at home, but not on so many tries at its second channel, is too busy to go there.
constexpr int failures_of_refusal = 6;
constexpr Duration refusal_memory = 15s;
constexpr double unlike_receivers_db = 2.5;

bool is_need(bool on_second, double margin_db) { return on_second || margin_db < safe_margin_db; }

}  // namespace

Channel second_channel(std::span<const Channel> band, Channel home) {
    const auto place = static_cast<std::size_t>(std::ranges::find(band, home) - band.begin());
    return place < band.size() ? band[(place + band.size() / 2) % band.size()] : home;
}

void Turns::on_frame(Instant now, bool on_second, double margin_db) {
    since_ = on_second ? now - turn : now;
    until_ = is_need(on_second, margin_db) ? now + turns_life : Instant::min();
}

void Turns::on_away(Instant now, Channel channel) {
    away_ = channel;
    away_at_ = now;
}

Channel Turns::second(Instant now, std::span<const Channel> band, Channel home) const {
    return now < away_at_ + turns_life ? away_ : second_channel(band, home);
}

bool Turns::on_second(Instant now) const { return now < until_ && (now - since_) / turn % 2 == 1; }

Instant Turns::next_change(Instant now) const {
    return now < until_ ? std::min(until_, since_ + ((now - since_) / turn + 1) * turn) : never;
}

void SecondEar::on_messages(Instant now, Address sender) {
    load_ /= 1 + to_ms(now - std::exchange(counted_at_, now)) / to_ms(load_memory);
    load_ += std::exchange(last_sender_, sender) == sender ? 1 : rival_weight;
    if (load_ > most_load) turns_.stop();
}

void SecondEar::on_only_way(Instant now, Address sender, bool on_second, double margin_db) {
    if (load_ > most_load) return;
    const bool in_need = is_need(on_second, margin_db);
    if (in_need && std::exchange(leader_, sender) != sender && turns_.next_change(now) != never)
        shared_until_ = now + turns_life;
    if (in_need || (sender == leader_ && now >= shared_until_)) turns_.on_frame(now, on_second, margin_db);
}

void SecondVoice::on_success(Instant now, bool on_second, double margin_db) {
    failures_ = 0;
    if (!on_second && second_failures_ >= failures_of_refusal) declined_until_ = now + refusal_memory;
    if (on_second) declined_until_ = Instant::min();
    if (on_second || now < declined_until_) second_failures_ = 0;
    turns_.on_frame(now, on_second, margin_db);
    faint_until_ = is_need(on_second, margin_db - unlike_receivers_db) ? now + turns_life : Instant::min();
}

void SecondVoice::on_failure(bool on_second) {
    if (++failures_ == 0) failures_ = failures_in_step;
    if (on_second && second_failures_ < failures_of_refusal) ++second_failures_;
}

bool SecondVoice::is_lost(Instant now) const { return failures_ >= (takes_turns(now) ? failures_of_both : 1); }

bool SecondVoice::uses_second(Instant now) const {
    if (failures_ < failures_in_step || now >= faint_until_)
        return now >= declined_until_ && turns_.on_second(now + lead);
    // Four running meet a turn, however the two ends stand.
    return (failures_ - failures_in_step) / 4 % 2 == 0;
}

}  // namespace punctual::mesh::old
