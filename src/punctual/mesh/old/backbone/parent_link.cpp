#include "punctual/mesh/old/backbone/parent_link.hpp"

namespace punctual::mesh::old {
namespace {

/// A demand rides on a frame this often, and gets one of its own before the parent would forget it.
constexpr Duration telling_gap = 600ms;
constexpr Duration longest_telling_gap = 3s;
constexpr Duration shortest_telling_gap = 200ms;
/// A demand, or a change in it, that is not worth a frame of its own.
constexpr float slight_load = 0.15F;
constexpr float slight_share = 0.2F;
/// Children take their time from this node, so it must not jump.
constexpr Duration relays_time_gap = 1s;
constexpr int most_follow_ups = 2;
constexpr Duration answer_wait = 120ms;
constexpr Duration refusal_step = 60ms;
constexpr Duration longest_refusal_gap = 4s;
/// Room that is not needed is kept this long, and less if the parent is short of it.
constexpr Duration ample_time = 5s;
constexpr Duration scarce_ample_time = 500ms;
/// A parent that listens out does so only for moments, so it is tried with hardly a rest for this long.
constexpr Duration calling_time = 2s;
/// It takes both for a parent to be dead.
constexpr int dead_failures = 8;
constexpr Duration dead_time = 330ms;

}  // namespace

ParentLink::ParentLink(Instant now, Address self, const Neighbour& parent, Channel home, ChannelSet band,
                       Calendar& calendar, Random& random)
    : self_(self),
      address_(parent.address),
      channel_(parent.channel),
      last_hop_(parent.advert.rank == 0),
      calendar_(calendar),
      random_(random),
      appointments_(now, parent, home, band, random),
      tell_at_(now),
      may_ask_at_(now) {
    synchronised_ = parent.prospect.cycle == calendar.clock().name() && calendar.clock().name() != 0;
}

void ParentLink::plan(Instant now, Demand demand, std::size_t bits, bool scarce, bool has_children) {
    demand_ = demand;
    has_children_ = has_children;
    const bool changed = std::abs(demand.planned - told_.planned) > std::max(slight_load, slight_share * told_.planned);
    tell_at_ = changed                        ? std::max(now, told_at_ + shortest_telling_gap)
               : demand.planned > slight_load ? told_at_ + longest_telling_gap
                                              : never;
    const std::size_t kept = scarce ? bits : bits + bits / 5;
    ample_since_ = appointments_.capacity_bits() > kept ? std::min(ample_since_, now) : never;
    if (ample_since_ <= now - (scarce ? scarce_ample_time : ample_time)) appointments_.trim(kept);
    if (bits <= appointments_.capacity_bits()) refusals_ = 0;

    wish_.reset();
    if (!synchronised_ || now < may_ask_at_) return;
    wish_ = appointments_.wish(now, bits);
}

void ParentLink::stop_asking() {
    demand_ = {};
    wish_.reset();
    tell_at_ = Instant::min();
}

bool ParentLink::is_dead(Instant now) const { return failures_ >= dead_failures && now - failing_since_ > dead_time; }

Instant ParentLink::time_due() const {
    const CycleClock& clock = calendar_.clock();
    if (!synchronised_) return may_ask_at_;
    return std::max(may_ask_at_, has_children_ ? clock.set_at() + relays_time_gap : clock.stale_at());
}

Instant ParentLink::errand_due() const {
    if (!appointments_.empty()) return calls_ && appointments_.are_in_doubt() ? rests_until_ : never;
    return std::max(rests_until_, follow_ups_ > 0 || wish_ ? Instant::min() : std::min(tell_at_, time_due()));
}

bool ParentLink::has_errand_for_appointment(Instant now) const { return wish_ || now >= tell_at_; }

Upkeep ParentLink::fill(Instant now, const std::optional<Appointments::Turn>& turn, bool backlog) {
    turn_ = turn;
    sent_ = {};
    if (now >= tell_at_ || told_at_ <= now - telling_gap || demand_.planned == 0) sent_.demand = demand_;
    if (turn || (appointments_.empty() && follow_ups_ == 0)) {
        sent_.request = wish_;
        if (wish_) {
            const Calendar::Page& page = calendar_.page(0);
            // If nothing else will do, its own children must move.
            sent_.request->free = ~with_rests(page.sends) & ~(refusals_ > 0 ? 0 : page.receives);
        }
        // Asking a little early lets a reading carry the question.
        if (wish_ || (!turn && now + 1s >= time_due() && now >= may_ask_at_)) sent_.ask = Upkeep::Ask::answer;
    }
    if (turn) appointments_.fill(now, *turn, backlog, sent_);
    return sent_;
}

bool ParentLink::on_try(Instant now, const Try& ended) {
    if (!ended.went) return true;
    calls_ = ended.to != nullptr && now < ended.to->listens_out_until;
    if (failures_ == 0) failing_since_ = now;
    failures_ = ended.arrived ? 0 : failures_ + (turn_ && turn_->aim.surveys ? 0 : 1);
    if (turn_) {
        const CycleClock& clock = calendar_.clock();
        appointments_.on_end(*turn_, clock.position(now));
        calendar_.page(0).done_until = clock.instant(static_cast<double>(turn_->position + turn_->length));
        appointments_.on_try(now, *turn_, sent_, ended.arrived ? std::optional(ended.margin_db) : std::nullopt);
    } else if (!ended.arrived) {
        const bool calls = calls_ && failing_for(now) < calling_time;
        rests_until_ = now + random_.between(0ms, std::min(failures_ * failures_, calls ? 3 : 400) * 3ms);
    } else if (follow_ups_ > 0) {
        --follow_ups_;
    }
    if (!ended.arrived) return true;
    if (!turn_) appointments_.on_contact(now, ended.channel, ended.margin_db);
    // The parent is there, and the link is too weak to wait and see.
    if (!turn_ && calls_ && appointments_.are_in_doubt()) appointments_.clear();
    if (sent_.demand) {
        told_ = *sent_.demand;
        told_at_ = now;
        tell_at_ = never;
    }
    const bool ordered = turn_ && ended.answer && is_order(*ended.answer, self_, turn_->start);
    if (ordered) appointments_.on_order(turn_->start, ended.answer->appointment);
    if (turn_) appointments_.follow_order(turn_->start, calendar_.page(0).receives);
    const bool same_cycle = !ended.answer || ordered || on_answer(now, *ended.answer);
    if (sent_.ask == Upkeep::Ask::answer) {
        *std::ranges::min_element(asked_, {}, &Asked::at) = {ended.ticket, ended.started_at, sent_.request};
        if (!turn_) follow_ups_ = most_follow_ups;
        if (!turn_ || sent_.request) {
            wish_.reset();
            may_ask_at_ = now + random_.between(answer_wait, 2 * answer_wait);
        }
    }
    return same_cycle;
}

bool ParentLink::on_answer(Instant now, const Answer& answer) {
    const auto asked = std::ranges::find_if(
        asked_, [&](const Asked& some) { return some.ticket == answer.ticket && some.at > now - 1s; });
    if (asked == asked_.end()) return true;
    const Asked question = std::exchange(*asked, {});
    follow_ups_ = 0;
    if (answer.cycle == 0) {
        may_ask_at_ = now + random_.between(2 * answer_wait, 6 * answer_wait);
        return true;
    }
    CycleClock& clock = calendar_.clock();
    const bool same_cycle = clock.follow(question.at, answer.cycle, answer.phase);
    if (!std::exchange(synchronised_, true) || question.request) may_ask_at_ = now;
    if (!same_cycle) return false;
    const std::size_t before = appointments_.capacity_bits();
    appointments_.on_answer(now, answer, question.request, static_cast<std::int64_t>(clock.position(now)));
    if (!question.request) return true;
    appointments_.capacity_bits() > before ? void(refusals_ = 0) : put_off_requests(now);
    return true;
}

/// Each kind of request is tried once before the pauses begin.
void ParentLink::put_off_requests(Instant now) {
    if (++refusals_ < 2) return;
    may_ask_at_ = now + scaled(std::min(refusals_ * refusal_step, longest_refusal_gap), 0.5 + random_.uniform());
}

}  // namespace punctual::mesh::old
