#include "punctual/controller/delivery/charge.hpp"

#include <utility>

#include "punctual/controller/standby/bids.hpp"
#include "punctual/core/check.hpp"

namespace punctual::control {
namespace {

// A primary that is restarted at once leaves its valves to a standby, which has been following their loops. This is
// time for the standby's bid and claim to be heard.
constexpr Duration newcomers_courtesy = 300ms;
// A rival that is known only through the valve shows itself no more often than the valve is heard.
constexpr Duration unheard_rival_life = 2500ms;

/// A valve that has obeyed a command is past its term's first serial. At that serial, it has only refused a term.
constexpr bool shows_a_command(Serial valves_next) { return valves_next != first_serial_of(term_of(valves_next)); }

}  // namespace

bool Charge::on_claim(Instant now, Serial next_serial, bool forfeit) {
    if (term_of(next_serial) < term_of(highest_)) return false;
    // Of two that drew the same term, the one that is behind gives way.
    if (next_ && next_serial < *next_) return false;
    if (has_beaten(now, next_serial)) {
        on_record(now, next_serial);
        return false;
    }
    next_.reset();
    highest_ = std::max(highest_, next_serial);
    claimed_term_ = term_of(next_serial);
    if (!forfeit) rival_until_ = now + claim_life;
    return true;
}

void Charge::on_record(Instant now, Serial next_serial) {
    highest_ = std::max(highest_, next_serial);
    if (!next_ || term_of(next_serial) <= term_of(*next_)) return;
    // Gateways and other controllers go by the highest term.
    if (has_beaten(now, next_serial)) return begin_term();
    // Its writer has taken over, and its claims may still be on their way.
    next_.reset();
    rival_until_ = now + claim_life;
}

void Charge::on_valve(Instant now, Serial next_serial, Duration ago) {
    const bool has_moved = has_heard_valve_ && next_serial > valve_ && shows_a_command(next_serial);
    has_heard_valve_ = has_heard_valve_ || next_serial > 0;
    if (has_moved && !next_ && round_of(next_serial) >= round_of(highest_) && term_of(next_serial) != claimed_term_)
        rival_until_ = now + unheard_rival_life;
    on_fence(now, next_serial);
    if (term_of(next_serial) == term_of(valve_)) shown_at_ = std::max(shown_at_, now - ago);
}

void Charge::on_fence(Instant now, Serial next_serial) {
    if (next_serial <= valve_) return;
    const Serial before = std::exchange(valve_, next_serial);
    highest_ = std::max(highest_, next_serial);
    if (!next_ || (term_of(next_serial) == term_of(*next_) && next_serial <= *next_)) return;
    // A term is over one round ahead of the valve if the ranks ran out, or if it outbid a controller of 0.3.0.
    const bool has_changed_round = before > 0 && round_of(next_serial) > round_of(before);
    if (round_of(next_serial) < round_of(*next_) && !has_changed_round) return;
    // The controller that this one outbid is the earlier, and has only got to the valve first.
    if (term_of(next_serial) == outbid_term_) return begin_term();
    next_.reset();
    if (shows_a_command(next_serial)) rival_until_ = now + unheard_rival_life;
}

void Charge::on_restart(bool may_have_successor) {
    first_ = highest_;
    if (may_have_successor) next_.reset();
}

bool Charge::has_beaten(Instant now, Serial serial) const {
    // Since then, it may have lost its flash and obeyed that term.
    if (now > shown_at_ + notice) return false;
    return next_ && term_of(valve_) == term_of(*next_) && round_of(serial) == round_of(valve_) &&
           term_of(serial) != term_of(valve_);
}

bool Charge::vacant(Lookout& lookout, Instant listening_since, const Others& others, Duration long_wire) const {
    if (listening_since == never) return false;
    const bool has_company = others.any_heard_since(lookout.now() - newcomers_courtesy);
    const Instant listened = listening_since + claim_life;
    // Who is heard may have changed by the earliest that the valve can be free.
    return lookout.passed(std::max(rival_until_, listened)) &&
           (!has_company || lookout.passed(listened + newcomers_courtesy + 4 * long_wire));
}

void Charge::take(bool has_majority) {
    const bool is_open = round_of(valve_) < round_of(highest_) || term_of(valve_) == term_of(highest_);
    if (std::exchange(released_at_, std::nullopt) != highest_ || !is_open || !has_majority) return begin_term();
    next_ = first_ = highest_;
}

void Charge::begin_term() {
    constexpr Serial ranks = Serial{1} << rank_bits;
    outbid_term_ = term_of(highest_);
    const Serial lowest = std::max(outbid_term_ + 1, (round_of(valve_) + 1) * ranks);
    // A random step keeps apart two controllers that take over on the two sides of a partition. It leaves room for
    // about 24 takeovers in a row that never reach the valve.
    const Serial step = instance_ % (lowest % ranks == 0 ? ranks / 2 : ranks / 16);
    first_ = first_serial_of(lowest + step);
    // The term's first serial is that of all its openings, so that the other serials count commands alone.
    next_ = highest_ = first_ + 1;
    claimed_term_ = term_of(highest_);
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
    if (term_of(serial + 2) != term_of(serial)) begin_term();
    return serial;
}

}  // namespace punctual::control
