#include "punctual/mesh/link/hop_watch.hpp"

namespace punctual::mesh {
namespace {

/// A bad hop fails 85% of its tries, and a busy one 60%. These break even at 71%.
constexpr double unanswered_odds = 0.35;
constexpr double arrived_odds = -0.85;
/// In planned slots, a bad hop fails 75% and a busy one 40%. That breaks even at 58%, and takes half as many tries,
/// which is as many as a plan has slots for in `timing::time_to_warn`.
constexpr double unanswered_in_slot_odds = 0.63;
/// A signal that stays that low is not a passing fade.
constexpr double barely_arrived_odds = 0.1;
/// Rivals explain failures, and a crowd is not a link's fault.
constexpr double channel_busy_odds = -0.2;
/// A bad receiver damages a quarter of its frames, and a harmless one a fiftieth.
constexpr double damaged_odds = 1.7;
constexpr double intact_odds = -0.11;

/// In a crowd, probes would make the trouble that they look for, and there are tries enough without them.
constexpr double most_busy_share = 0.1;
constexpr double busy_gain = 0.03;
constexpr Duration probe_gap = 10ms;
/// Enough are saved up to settle one doubt, and a hop that stays in doubt gets five a second.
constexpr Duration probe_cost = 200ms;
constexpr int saved_probes = 150;
constexpr Duration echo_time = 1s;
constexpr Duration way_down_memory = 2s;

double odds_of(HopWatch::Outcome outcome) {
    switch (outcome) {
        case HopWatch::Outcome::arrived:
            return arrived_odds;
        case HopWatch::Outcome::barely_arrived:
            return barely_arrived_odds;
        case HopWatch::Outcome::unanswered:
            return unanswered_odds;
        case HopWatch::Outcome::unanswered_in_turns:
            return unanswered_odds / 2;
        case HopWatch::Outcome::unanswered_in_slot:
            return unanswered_in_slot_odds;
        case HopWatch::Outcome::channel_busy:
            return channel_busy_odds;
    }
    return 0;
}

}  // namespace

void HopWatch::on_try(Instant now, Hop hop, Outcome outcome) {
    if (hop) {
        std::erase_if(down_, [&](const auto& entry) { return now >= entry.second.until; });
        if (odds_of(outcome) > barely_arrived_odds || down_.contains(*hop)) down_[*hop].until = now + way_down_memory;
    }
    on_probe(now, hop, outcome);
}

void HopWatch::on_probe(Instant now, Hop hop, Outcome outcome) {
    clean_run_.tries = outcome == Outcome::arrived ? clean_run_.tries + 1 : 0;
    busy_share_ += busy_gain * ((outcome == Outcome::channel_busy ? 1 : 0) - busy_share_);
    if (!hop) return up_.add(now, odds_of(outcome));
    const auto down = down_.find(*hop);
    if (down == down_.end()) return;
    down->second.suspicion.add(now, odds_of(outcome));
    if (down->second.suspicion.is_clear(now)) down_.erase(down);
}

void HopWatch::on_tag(Instant now, bool passed) {
    clean_run_.frames = passed ? clean_run_.frames + 1 : 0;
    damage_.add(now, passed ? intact_odds : damaged_odds);
    if (!passed) damage_.raise();
}

void HopWatch::on_loss(const Message& message) {
    if (!message.goes_down()) return up_.raise();
    if (const auto found = down_.find(message.flow); found != down_.end()) found->second.suspicion.raise();
}

Message HopWatch::on_delivery(Instant now, Message message) {
    if (message.goes_down() && message.weak_hop) echoes_[message.flow] = {*message.weak_hop, now + echo_time};
    stamp(now, message);
    return message;
}

void HopWatch::stamp(Instant now, Message& message) const {
    if (message.weak_hop) return;
    const auto down = down_.find(message.flow);
    const auto echo = echoes_.find(message.flow);
    if (damage_.holds(now) || up_.holds(now) ||
        (down != down_.end() && now < down->second.until && down->second.suspicion.holds(now))) {
        message.weak_hop = self_;
    } else if (echo != echoes_.end() && now < echo->second.until) {
        message.weak_hop = echo->second.weak_hop;
    }
}

std::pair<Instant, HopWatch::Hop> HopWatch::next_probe(Instant now) const {
    if (busy_share_ > most_busy_share) return {never, std::nullopt};
    const Instant earliest = std::max({now, probed_at_ + probe_gap, paid_until_ - saved_probes * probe_cost});
    // Damage shows in the acknowledgements of any hop.
    std::pair<Instant, Hop> next{std::min(up_.open_from(earliest), damage_.open_from(earliest)), std::nullopt};
    for (const auto& [flow, down] : down_) {
        if (const Instant due = down.suspicion.open_from(earliest); due < down.until)
            next = std::min(next, {due, flow});
    }
    return next;
}

HopWatch::Hop HopWatch::take_probe(Instant now) {
    const Hop hop = next_probe(now).second;
    probed_at_ = now;
    paid_until_ = std::max(paid_until_, now) + probe_cost;
    return hop;
}

}  // namespace punctual::mesh
