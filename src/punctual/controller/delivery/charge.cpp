#include "punctual/controller/delivery/charge.hpp"

#include <utility>

#include "punctual/controller/standby/bids.hpp"
#include "punctual/core/check.hpp"

namespace punctual::control {
namespace {

// They keep apart two controllers that start the same round on the two sides of a partition.
constexpr int random_bits = 16;
// A primary that is restarted at once leaves its valves to a standby, which has been following their loops. This is
// time for the standby's bid and claim to be heard.
constexpr Duration newcomers_courtesy = 300ms;
// A rival that is known only through the valve shows itself no more often than the valve is heard.
constexpr Duration unheard_rival_life = 2500ms;

constexpr Serial term_of(Serial serial) { return serial >> term_shift; }

}  // namespace

bool Charge::on_claim(Instant now, Serial next_serial, bool forfeit) {
    if (term_of(next_serial) < term_of(highest_)) return false;
    // Of two that drew the same term, the one that is behind gives way.
    if (next_ && next_serial < *next_) return false;
    next_.reset();
    highest_ = std::max(highest_, next_serial);
    claimed_term_ = term_of(next_serial);
    if (!forfeit) rival_until_ = now + claim_life;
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
    const bool crossed = untried() && term_of(next_serial) > outbid_term_;
    const bool fenced = crossed || (next_ && next_serial > *next_);
    const bool rival_at_work = !next_ && !first_news && term_of(next_serial) >= term_of(highest_);
    highest_ = std::max(highest_, next_serial);
    if (fenced) next_.reset();
    if (fenced || (rival_at_work && term_of(next_serial) != claimed_term_)) rival_until_ = now + unheard_rival_life;
}

bool Charge::untried() const { return next_ && term_of(valve_) < term_of(*next_); }

bool Charge::vacant(Lookout& lookout, Instant listening_since, const Others& others, Duration long_wire) const {
    if (listening_since == never) return false;
    const bool has_company = others.any_heard_since(lookout.now() - newcomers_courtesy);
    const Instant listened = listening_since + claim_life;
    // Who is heard may have changed by the earliest that the valve can be free.
    return lookout.passed(std::max(rival_until_, listened)) &&
           (!has_company || lookout.passed(listened + newcomers_courtesy + 4 * long_wire));
}

void Charge::take() {
    if (std::exchange(released_at_, std::nullopt) != highest_) {
        outbid_term_ = term_of(highest_);
        const Serial round = (outbid_term_ >> random_bits) + 1;
        highest_ = (round << random_bits | instance_ % (Serial{1} << random_bits)) << term_shift;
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
