#include "punctual/controller/delivery/charge.hpp"

#include <functional>
#include <utility>

#include "punctual/core/check.hpp"

namespace punctual::control {
namespace {

using wire::Stance;

// A takeover that can't be made in this time lapses. Later, it would oust whoever has the valve by then.
constexpr Duration insistence = 2s;
// Controllers may learn of a new way down one repeat apart, so only after two does one give way for lack of it.
constexpr Duration longest_stranding = 2 * timing::way_down_gap;
// A holder asks for a new term when its own has only so many serials left.
constexpr Serial spare_serials = serial_block;
// A random leap over terms that may have been lost lands on the valve's own once in so many times.
constexpr Term longest_leap = 1 << 12;
// A primary that starts at about the same time as its standby goes first.
constexpr Duration standby_courtesy = 2s;
// So does one that opens a valve at the same moment.
constexpr Duration opening_courtesy = 150ms;
// A primary that is restarted at once leaves its valves to a standby, which has been following their loops.
constexpr Duration newcomers_courtesy = 300ms;
// A valve that is let go returns to the controller that it was taken from, or else goes to a primary. Each has this
// long to ask first.
constexpr Duration lead = 30ms;

}  // namespace

const wire::Owner& Charge::owner_at(const GatewayLink& gateway) const { return around_.owners.owner(gateway, valve_); }

bool Charge::is_said(const auto& test) const {
    return std::ranges::any_of(around_.gateways.all(), [&](const GatewayLink& gateway) {
        return gateway.prompt(around_.now) && test(owner_at(gateway));
    });
}

auto Charge::current_voters(auto test) const {
    return around_.gateways.with_link([this, test](const GatewayLink& gateway) {
        return around_.owners.votes(gateway) && gateway.current_to() >= around_.now - valve_memory &&
               test(owner_at(gateway));
    });
}

bool Charge::is_rival(const wire::Owner& owner) const {
    return owner.controller != 0 && owner.controller != around_.config.instance;
}

bool Charge::rival_holds(const wire::Owner& owner) const {
    return is_rival(owner) && owner.interest.stance == Stance::holds;
}

bool Charge::rival_asks(const wire::Owner& owner) const {
    return is_rival(owner) && wire::is_asking(owner.interest.stance);
}

void Charge::on_serial(Serial next_serial) {
    // The controller that took the valve from this one has lost it in turn, and is now the one to go first.
    if (term_of(highest_) > last_asked_ && term_of(next_serial) > term_of(highest_)) was_replaced_ = false;
    highest_ = std::max(highest_, next_serial);
    if (next_ && next_serial > *next_) lose();
}

void Charge::on_shown(Serial next_serial) {
    if (!std::exchange(is_shown_, true) && term_of(next_serial) >= last_asked_) {
        released_at_.reset();
        if (next_) lose();
    }
    on_serial(next_serial);
}

void Charge::on_holder(std::uint64_t controller, Serial next_serial) {
    if (term_of(next_serial) >= last_holder_.first) last_holder_ = {term_of(next_serial), controller};
}

bool Charge::may_hear_holder(const GatewayLink& gateway) const {
    // One that has just come back may be about to.
    return rival_holds(owner_at(gateway)) ||
           around_.gateways.listening_since(around_.now, gateway.gateway) > around_.now - longest_stranding;
}

bool Charge::on_claim(const wire::Claim& claim, bool has_way, bool holder_may_learn_it) {
    const Term term = term_of(claim.next_serial);
    if (term < term_of(highest_) || (next_ && claim.next_serial <= *next_)) return false;
    on_serial(claim.next_serial);
    const Instant since = is_stranded(term) ? stranded_->since : around_.now;
    const Instant outdone_since =
        is_stranded(term) && holder_may_learn_it ? std::min(stranded_->outdone_since, around_.now) : since;
    stranded_.reset();
    if (claim.stranded) stranded_ = {term, since, has_way ? outdone_since : never};
    return true;
}

void Charge::on_owner(const wire::Owner& owner) {
    if (!is_rival(owner) || !is_holding(owner.interest.stance)) return;
    has_seen_holder_ = true;
    on_serial(first_serial_of(owner.interest.term));
}

void Charge::insist() { insisting_until_ = around_.now + insistence; }

bool Charge::offer() {
    if (!next_ || !is_said([](const wire::Owner& owner) { return owner.others_wait; })) return false;
    around_.owners.set({valve_, Stance::offers, term_of(*next_)});
    return true;
}

Instant Charge::listening_since() const {
    const GatewayLinks& gateways = around_.gateways;
    const std::optional<Duration> longest = gateways.quorum().reached_by_majority([&](Address address) {
        const GatewayLink* gateway = gateways.find(address);
        const Instant since = gateways.listening_since(around_.now, address);
        // Its checkpoints show the terms of releases whose gateways did not vote.
        if (since == never || !gateway->gave_checkpoints || !around_.owners.votes(*gateway)) return Duration::min();
        return around_.now - std::max(since, gateway->linked_at);
    });
    return longest && *longest != Duration::min() ? around_.now - *longest : never;
}

bool Charge::lacks_voters() const {
    const GatewayLinks& gateways = around_.gateways;
    return !gateways.custodians(around_.now).empty() &&
           !gateways.quorum().is_majority(current_voters([](const wire::Owner& /*owner*/) { return true; }));
}

bool Charge::awaits_way(bool has_way) const {
    // As a split heals, a gateway may be heard before it has heard the holder.
    const auto is_heard = [this](Address gateway) {
        return around_.gateways.listening_since(around_.now, gateway) <= around_.now - owner_silence;
    };
    const bool may_be_moved = highest_ > 0 && released_at_ != highest_ && !is_stranded(term_of(highest_));
    return !has_way && may_be_moved && !std::ranges::all_of(around_.gateways.quorum().voters(), is_heard);
}

bool Charge::may_oust(Lookout& lookout, Term term, bool has_way) const {
    // A working holder goes on until this controller could take its place.
    if (is_insisting()) return has_way || is_stranded(term);
    if (!has_way || !is_stranded(term) || stranded_->outdone_since == never) return false;
    // A holder that most gateways no longer hear has lost its way with its links, and is not just late to learn of it.
    const auto miss_it = current_voters([this](const wire::Owner& owner) { return !rival_holds(owner); });
    return around_.gateways.quorum().is_majority(miss_it) ||
           lookout.passed(stranded_->outdone_since + longest_stranding);
}

bool Charge::is_blocked(Lookout& lookout, bool has_way) const {
    return is_said([&](const wire::Owner& owner) {
        // Of those that have split the vote, the lowest instance stays.
        if (rival_asks(owner)) return !is_asking() || owner.controller < around_.config.instance;
        return rival_holds(owner) && !may_oust(lookout, owner.interest.term, has_way);
    });
}

Term Charge::highest_term() const {
    Term highest = term_of(highest_);
    for (const GatewayLink& gateway : around_.gateways.all()) highest = std::max(highest, owner_at(gateway).highest);
    return highest;
}

bool Charge::is_abandoned() const {
    const auto [term, controller] = last_holder_;
    return highest_term() == term && (term == 0 || around_.others.stopped(controller));
}

bool Charge::has_let_others_go_first(Lookout& lookout, bool has_way) const {
    const Duration long_wire = around_.gateways.long_wire();
    const bool is_primary = around_.config.role == ControllerRole::primary;
    // The holder may have been cut off from these gateways as this controller was, and be about to return.
    const Instant listened = listening_since() + owner_silence;
    // Only a sender of single commands is in a hurry. Controllers that start together sort themselves out meanwhile.
    const bool may_hurry = around_.config.sends_openings && has_way && (is_asking() || is_abandoned());
    if (!may_hurry && !lookout.passed(listened)) return false;
    if (!is_primary && !has_seen_holder_ && !lookout.passed(around_.started + standby_courtesy + 2 * long_wire))
        return false;
    if (is_asking() || !is_said([](const wire::Owner& owner) { return owner.others_wait; })) return true;
    if (!lookout.passed(listened + newcomers_courtesy + 4 * long_wire)) return false;
    if (was_replaced_ || vacant_since_ == never) return true;
    const bool other_reclaims = is_said([](const wire::Owner& owner) { return owner.other_reclaims; });
    const bool yields = !is_primary && is_said([](const wire::Owner& owner) { return owner.primary_waits; });
    return lookout.passed(vacant_since_ + (other_reclaims ? lead : 0us) + (yields ? lead : 0us));
}

bool Charge::expects_gain(Lookout& lookout, Instant opened) const {
    if (is_asking()) return true;
    const auto is_pulsing = [this](const GatewayLink& gateway) {
        return gateway.ready && gateway.is_pulsing(around_.now);
    };
    if (held() || around_.observer() || std::ranges::none_of(around_.gateways.all(), is_pulsing)) return false;
    if (!lookout.passed(insisting_until_)) return true;
    return around_.config.role == ControllerRole::primary && !is_said(std::bind_front(&Charge::rival_holds, this)) &&
           !lookout.passed(opened + insistence);
}

bool Charge::may_ask(Lookout& lookout, bool has_way) const {
    if (held() || around_.observer() || !around_.gateways.serve(around_.now)) return false;
    if (is_blocked(lookout, has_way) || awaits_way(has_way)) return false;
    const Instant listening = listening_since();
    if (listening == never) return false;
    return is_insisting() ? lookout.passed(listening + shortest_listening) : has_let_others_go_first(lookout, has_way);
}

bool Charge::is_confirmed() const {
    const auto knows_no_later = [this](const wire::Owner& owner) { return owner.highest <= term_of(highest_); };
    return held() && around_.gateways.quorum().meets_every_majority(current_voters(knows_no_later));
}

bool Charge::may_have_successor() const {
    const auto heard = current_voters([](const wire::Owner& /*owner*/) { return true; });
    // While a rival still asks, the valve has nobody else, and the gateways will tell how that ends.
    return !is_confirmed() && around_.gateways.quorum().is_majority(heard) &&
           !is_said(std::bind_front(&Charge::rival_asks, this));
}

bool Charge::review(Lookout& lookout, const Need& need) {
    if (next_ && (may_have_successor() || term_of(*next_ + spare_serials) != term_of(*next_))) lose();
    if (held()) {
        vacant_since_ = never;
        // Until then, it might only have believed that it had the valve.
        if (is_insisting() && is_confirmed() && listening_since() <= around_.now - shortest_listening)
            insisting_until_ = long_ago;
        return false;
    }
    const bool is_taken = is_said(std::bind_front(&Charge::rival_holds, this));
    vacant_since_ = is_taken ? never : std::min(vacant_since_, around_.now);
    if (!need.is_wanted) return false;
    const auto has_let_a_primary_open = [&] {
        return around_.config.role == ControllerRole::primary || is_insisting() ||
               lookout.passed(need.opened + opening_courtesy + 2 * around_.gateways.long_wire());
    };
    if (!may_ask(lookout, need.has_way) || !has_let_a_primary_open()) {
        if (!around_.observer()) {
            around_.owners.set({.valve = valve_,
                                .stance = was_replaced_ ? Stance::reclaims : Stance::waits,
                                .is_primarys = !was_replaced_ && around_.config.role == ControllerRole::primary});
        }
        return false;
    }
    if (has_won()) return true;
    ask(need.terms_may_be_lost);
    return false;
}

void Charge::ask(bool terms_may_be_lost) {
    const wire::Interest asked = interest();
    const bool ousts = is_said(std::bind_front(&Charge::rival_holds, this));
    // A gateway that has voted for a rival says more once the rival has won or withdrawn.
    const auto has_passed_it = [&](const wire::Owner& owner) {
        const bool has_voted = !is_rival(owner) && owner.interest == asked;
        return !rival_asks(owner) && !has_voted && owner.highest >= asked.term + (asked.resumes ? 1 : 0);
    };
    if (is_asking() && !is_outdated(asked) && (!ousts || asked.stance == Stance::ousts) && !is_said(has_passed_it))
        return;
    const Term highest = std::max(highest_term(), last_asked_);
    // A new term costs the valve a write to its flash, and some programs open a valve for each command.
    const bool resumes = released_at_ == highest_ && highest == term_of(highest_);
    // A valve that has restarted can't tell two holders of one term apart, but it shows a higher term than this one.
    // However long the doubt lasts, leaps leave half of all terms.
    const Term leap = terms_may_be_lost && highest < last_term / 2 ? around_.config.instance % longest_leap : 0;
    last_asked_ = resumes ? highest : highest + 1 + leap;
    around_.owners.set({valve_, ousts ? Stance::ousts : Stance::asks, last_asked_, resumes});
}

bool Charge::is_outdated(const wire::Interest& asked) const {
    return asked.resumes ? released_at_ != highest_ : asked.term <= term_of(highest_);
}

bool Charge::has_won() const {
    const wire::Interest asked = interest();
    const auto has_voted = [&](const wire::Owner& owner) {
        return owner.controller == around_.config.instance && owner.interest == asked && owner.is_saved;
    };
    return is_asking() && !is_outdated(asked) && around_.gateways.quorum().is_majority(current_voters(has_voted));
}

void Charge::take() {
    const wire::Interest won = interest();
    // The term's first serial is that of all its openings, so that the other serials count commands alone.
    if (!won.resumes) highest_ = first_serial_of(won.term) + 1;
    next_ = highest_;
    released_at_.reset();
    insisting_until_ = long_ago;
    stranded_.reset();
    was_replaced_ = false;
    has_seen_holder_ = true;
    around_.owners.set({valve_, Stance::holds, won.term});
}

void Charge::lose() {
    next_.reset();
    was_replaced_ = true;
    around_.owners.set({valve_, Stance::reclaims});
}

void Charge::release() {
    if (next_) released_at_ = std::exchange(next_, std::nullopt);
    insisting_until_ = long_ago;
    was_replaced_ = false;
    around_.owners.set({valve_, Stance::none});
}

std::int64_t Charge::sent_since(Serial serial) const {
    return term_of(serial) == term_of(highest_) && serial < highest_ ? static_cast<std::int64_t>(highest_ - serial) : 0;
}

Serial Charge::use_serial() {
    check(next_.has_value(), "only the controller in charge numbers commands");
    const Serial serial = next_.value_or(0);
    next_ = highest_ = serial + 1;
    return serial;
}

}  // namespace punctual::control
