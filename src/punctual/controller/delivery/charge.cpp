#include "punctual/controller/delivery/charge.hpp"

#include <utility>

#include "punctual/core/check.hpp"

namespace punctual::control {
namespace {

constexpr int count_bits = 28;
// They keep apart two controllers that start the same round on the two sides of a partition.
constexpr int random_bits = 16;
// Six claims in a row are missing, which leaves 400 ms of the second that a takeover may take.
constexpr Duration claim_life = 600ms;
// Time for a new holder's first claim to be heard.
constexpr Duration short_turn = 150ms;
// A rival that is known only through the valve shows itself no more often than the valve is heard.
constexpr Duration unheard_rival_life = 2500ms;

constexpr Serial term_of(Serial serial) { return serial >> count_bits; }

}  // namespace

bool Charge::on_claim(Instant now, Serial next_serial) {
    if (term_of(next_serial) < term_of(highest_)) return false;
    // Of two that drew the same term, the one that is behind gives way.
    if (next_ && next_serial < *next_) return false;
    next_.reset();
    highest_ = std::max(highest_, next_serial);
    claimed_term_ = term_of(next_serial);
    rival_until_ = now + claim_life;
    return true;
}

void Charge::on_record(Instant now, Serial next_serial) {
    highest_ = std::max(highest_, next_serial);
    if (!next_ || term_of(next_serial) <= term_of(*next_)) return;
    // Its writer has taken over, and its claims may still be on their way.
    next_.reset();
    rival_until_ = now + claim_life;
}

void Charge::on_valve(Instant now, Serial next_serial) {
    if (next_serial <= valve_) return;
    const bool first_news = std::exchange(valve_, next_serial) == 0;
    const bool fenced = next_ && next_serial > *next_;
    const bool rival_at_work = !next_ && !first_news && term_of(next_serial) >= term_of(highest_);
    highest_ = std::max(highest_, next_serial);
    if (fenced) next_.reset();
    if (fenced || (rival_at_work && term_of(next_serial) != claimed_term_)) rival_until_ = now + unheard_rival_life;
}

bool Charge::vacant(Lookout& lookout, Instant listening_since, const Others& others, Duration long_wire) const {
    if (listening_since == never) return false;
    const Duration turn = short_turn + 2 * long_wire;
    // One that has only begun to listen goes last, and of the rest the lowest instance first.
    const Instant lately = lookout.now() - 2 * short_turn;
    const std::optional<std::uint64_t> lowest = others.lowest_heard_since(lately, rival_until_ - claim_life);
    const Instant after_rival = rival_until_ + (lowest && *lowest < instance_ ? turn : 0us);
    const Instant after_listening = listening_since + claim_life + (others.lowest_heard_since(lately) ? 2 * turn : 0us);
    // Who is heard may have changed by the earliest that the valve can be free.
    return lookout.passed(std::max(rival_until_, listening_since + claim_life)) &&
           lookout.passed(std::max(after_rival, after_listening));
}

void Charge::take() {
    if (std::exchange(released_at_, std::nullopt) != highest_) {
        const Serial round = (term_of(highest_) >> random_bits) + 1;
        highest_ = (round << random_bits | instance_ % (Serial{1} << random_bits)) << count_bits;
    }
    next_ = highest_;
}

void Charge::release() {
    if (next_) released_at_ = std::exchange(next_, std::nullopt);
}

std::int64_t Charge::sent_since(Serial serial) const {
    return term_of(serial) == term_of(highest_) && serial < highest_ ? static_cast<std::int64_t>(highest_ - serial) : 0;
}

Serial Charge::use_serial() {
    check(next_.has_value(), "only the controller in charge numbers commands");
    const Serial serial = next_.value_or(0);
    next_ = highest_ = serial + 1;
    if (term_of(serial + 2) != term_of(serial)) take();
    return serial;
}

}  // namespace punctual::control
