#include "punctual/mesh/old/graph/uplinks.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <utility>

#include "punctual/mesh/old/graph/survey.hpp"

namespace punctual::mesh::old {
namespace {

/// Long enough for an orphan's beacon to reach its children, and theirs to reach its grandchildren.
constexpr Duration hold_down = 300ms;
/// How fast the lowest recent rank follows a rising one. Descendants hear of the rise on their next acknowledgement.
constexpr double ranks_forgotten_per_s = 2;
/// Appointments have their pick of channels, so the link to that parent counts for no more than this.
constexpr double dearest_anchor_link = 2 * rank_per_hop;
/// Without appointments, a rank that rests on a weaker link, or on any after a gateway's death, hides the need for
/// another way.
constexpr double most_anchor_outage = 0.15;
constexpr double rank_hysteresis = 1.2;
/// A loop in the backbone counts up to this, and is then left to the graph's own rules.
constexpr Rank highest_anchor_rank = 24 * rank_per_hop;
constexpr double most_parents = 9;
/// When a parent's rank rises by this much, the ranks last heard from others may be out of date too.
constexpr double bad_news_ranks = 3;
constexpr double others_bad_news_ranks = 8;

constexpr double strict_ranks = 2;
constexpr Duration question_gap = 10ms;
constexpr double question_gap_growth = 1.22;
constexpr double most_questions = 20;
constexpr double questions_forgotten_per_s = 1;
constexpr Duration bad_news_memory = 2s;
/// A parent counts as lost after so many unanswered questions that its load would do it with this chance, within
/// limits.
constexpr double chance_of_false_loss = 0.001;
constexpr int most_tries_to_verify = 4;
constexpr int most_tries_to_busy_parent = 12;
/// A gateway whose radios have all failed for this long is in doubt. Bursts of interference are shorter.
constexpr Duration gateway_patience = 250ms;
/// It is suspect when so many questions have failed after that, that its usual load would do it with this chance.
/// Hundreds of its neighbours run that test many times a second.
constexpr double chance_of_bad_luck = 1e-7;
constexpr int fewest_tries_to_suspect = 12;
/// Only a node with a link as solid as this may say so: two weak links fade at once now and then.
constexpr double witness_outage = 0.02;
constexpr double witness_samples = 1.5;
/// A node whose questions often fail while the gateway lives asks more slowly, and leaves it to those who get through.
constexpr Duration wait_per_false_alarm = 50ms;
constexpr double most_false_alarms = 30;
constexpr double false_alarms_forgotten_per_s = 0.3;
/// How far two nodes' reckonings of its clock may differ.
constexpr Duration clock_doubt = 30ms;
/// One that is gone will announce its restart, but not the end of a pause or a jam.
constexpr Duration gone_question_gap = 800ms;
/// Neighbours that have stopped answering are asked again, ever more seldom.
constexpr Duration first_retry_gap = 100ms;
constexpr Duration longest_retry_gap = 120s;
/// A node whose parent in the backbone answers is in no hurry for them.
constexpr Duration anchored_retry_gap = 8s;
/// A node with no solid link lives on whichever weak one is up, so it gives up none of them.
constexpr double weak_outage = 0.05;
constexpr Duration longest_needy_retry_gap = 2s;
/// So does one whose path costs this much more than its hops: a weak link of its own may be as good.
constexpr double weak_path_ranks = 12;
constexpr double needy_spare_ranks = 12;
/// A rise in rank that counts as the loss of a route.
constexpr double setback_ranks = 8;
/// For this long after losing its route, it asks them all without pause whenever its best link fades.
constexpr Duration eager_time = 20s;
constexpr int failures_of_a_fade = 3;
/// A question to a neighbour that is out of reach disturbs few others.
constexpr double unanswered_question = 0.1;
constexpr Duration upset_time = 2s;
/// A node that has just found a route hears most ranks from beacons, without asking.
constexpr Duration beacons_time = 1500ms;

int tries_to_suspect(const LinkEstimate& gateway) {
    const double failing = std::clamp(1 - gateway.free_chance(), chance_of_bad_luck, 0.99);
    return std::max(fewest_tries_to_suspect, static_cast<int>(std::log(chance_of_bad_luck) / std::log(failing)));
}

/// Questions that may go unanswered before a parent counts as lost. A busy one misses many.
int tries_to_verify(const LinkEstimate& parent) {
    const double failing = std::clamp(1 - parent.free_chance(), 0.01, 0.99);
    return std::clamp(static_cast<int>(std::log(chance_of_false_loss) / std::log(failing)), most_tries_to_verify,
                      most_tries_to_busy_parent);
}

}  // namespace

bool Uplinks::is_usable(const Neighbour& neighbour) const {
    return neighbour.advert.rank != no_rank && !neighbour.link.broken() && neighbour.heard_at > believes_from_;
}

double Uplinks::rank_through(const Neighbour& neighbour) const {
    return neighbour.advert.rank + (by_band_ ? band_cost(neighbour) : rank_cost(neighbour.link));
}

bool Uplinks::is_upset(Instant now) const { return now < lost_at_ + upset_time || now >= gateway_doubted_from_; }

bool Uplinks::doubts(Instant now, const Neighbour& gateway) const {
    return leads_nowhere(gateway) ||
           (gateway.advert.pulse.gateway == gateway_ && gateway_doubted_from_ <= now + gateway_patience / 2);
}

bool Uplinks::on_child(Instant now, Address child) {
    if (!turnover_.on_child(now, child)) return false;
    lowest_rank_ = no_rank;
    return true;
}

bool Uplinks::on_pulse(Instant now, const Advert& advert) {
    const bool is_own = advert.pulse.gateway == gateway_;
    if (advert.rank == no_rank) {
        news_.on_news(now, advert.pulse, is_own);
    } else {
        news_.on_answer(now, advert.pulse, is_own && advert.rank < rank_ && attached());
    }
    if (gateway_doubted_from_ != never && news_.answered_after(now, first_unanswered_)) {
        end_doubt();
        return true;
    }
    return news_.gone(now) != gone_;
}

void Uplinks::on_hello(Instant now, Address sender, const Hello& hello) {
    news_.on_news(now, hello.gone, hello.gone.gateway == gateway_);
    if (hello.suspicion.gateway != gateway_) return;
    news_.on_suspicion(now, hello.suspicion, sender);
    // The hello may have moved the neighbours' entries, so the ways are not to be followed before the next refresh.
    if (attached() && hops_ == 1 && news_.others_suspicion(now).gateway != 0) hear_bad_news(now, now);
}

bool Uplinks::is_feasible(Instant now, const Neighbour& neighbour) const {
    double limit = lowest_rank_ + (neighbour.child_until > now ? 0 : rank_per_hop - rank_hysteresis);
    // When routes are failing, neighbours of a like rank are about to lose theirs too, and would close a loop.
    if (attached() && (now < strict_until_ || now >= gateway_doubted_from_)) limit = lowest_rank_ - strict_ranks;
    return is_usable(neighbour) && neighbour.advert.rank < limit && rank_through(neighbour) < no_rank - 1;
}

void Uplinks::on_rank(Instant now, const Neighbour& neighbour, Rank rank) {
    if (rank == no_rank && &neighbour == best()) strict_until_ = now + bad_news_memory;
    // Ranks rise and fall as the backbone shifts, and its own frames tell of that soon enough.
    if (anchored_ && rank != no_rank) return;
    const double rise = &neighbour == best() ? bad_news_ranks : others_bad_news_ranks;
    if (neighbour.advert.rank <= rank_ && rank >= neighbour.advert.rank + rise) hear_bad_news(now, now);
}

void Uplinks::hear_bad_news(Instant now, Instant since) {
    bad_news_at_ = std::max(bad_news_at_, since);
    if (may_ask_at_ <= now) pause_questions(now);
}

/// All children of a parent hear bad news together, so each waits a while to ask, and longer the more it has asked.
void Uplinks::pause_questions(Instant now) {
    may_ask_at_ = now + random_.between(0ms, scaled(question_gap, std::pow(question_gap_growth, questions_)));
}

void Uplinks::on_try(Instant now, Neighbour& neighbour, bool acknowledged) {
    if (&neighbour == question_.neighbour && now >= question_.due && neighbour.advert.rank > 0) {
        questions_ =
            std::min(questions_ + (acknowledged || &neighbour == best() ? 1 : unanswered_question), most_questions);
        pause_questions(now);
    }
    const bool to_best = attached() && neighbour.address == best()->address;
    const bool asked = question_.urgent && now >= question_.due;
    if (asked && gateway_doubted_from_ != never)
        may_doubt_at_ = now + random_.between(0ms, scaled(wait_per_false_alarm, false_alarms_));
    if (asked && !to_best) next_opinion_after_ = unanswered_ + 1;
    const bool to_gateway = neighbour.advert.rank == 0;
    if (leads_nowhere(neighbour)) may_ask_gone_at_ = now + random_.between(0ms, gone_question_gap);
    if (acknowledged && to_gateway) {
        const Pulse pulse = pulse_of(neighbour.address, neighbour.lifetime, now);
        if (on_pulse(now, {.rank = 0, .pulse = pulse})) return refresh(now);
    }
    if (to_best && acknowledged) {
        end_doubt();
    } else if (to_best && to_gateway) {
        on_gateway_failure(now, neighbour, asked);
    } else if (to_best && asked && !turnover_.keeps_to_plan(now) && now >= neighbour.listens_out_until &&
               ++unanswered_ % tries_to_verify(neighbour.link) == 0) {
        neighbour.heard_at = Instant::min();
        return refresh(now);
    }
    if (to_best || &neighbour == question_.neighbour) find_question(now);
}

void Uplinks::end_doubt() {
    if (gateway_doubted_from_ != never) false_alarms_ = std::min(false_alarms_ + unanswered_, most_false_alarms);
    unanswered_ = 0;
    gateway_doubted_from_ = never;
}

void Uplinks::on_gateway_failure(Instant now, Neighbour& gateway, bool asked) {
    if (gateway_doubted_from_ == never) {
        gateway_doubted_from_ = now + gateway_patience;
        may_doubt_at_ = gateway_doubted_from_ + scaled(wait_per_false_alarm, false_alarms_);
        first_unanswered_ = pulse_of(gateway.address, gateway.lifetime, now + clock_doubt);
        unanswered_ = next_opinion_after_ = 0;
        tries_to_suspect_ = tries_to_suspect(gateway.link);
        is_witness_ = gateway.link.outage() < witness_outage && gateway.link.samples() >= witness_samples;
    }
    // Another has waited already.
    if (news_.others_suspicion(now).gateway == gateway_) {
        gateway_doubted_from_ = may_doubt_at_ = std::min(gateway_doubted_from_, now);
    }
    if (!asked || now < gateway_doubted_from_ || ++unanswered_ < tries_to_suspect_) return;
    // Its first failure may have had another cause, and others may have been answered just after it.
    if (is_witness_)
        news_.on_suspicion(now, pulse_of(gateway.address, gateway.lifetime, gateway_doubted_from_), std::nullopt);
    neighbours_.for_each(gateway.address, [](Neighbour& radio) { radio.heard_at = Instant::min(); });
    refresh(now);
}

void Uplinks::refresh(Instant now) {
    take_rank(now);
    find_question(now);
}

/// A parent in the backbone answers all the time, so the rank rests on it whatever tries by contention have shown.
Neighbour* Uplinks::find_anchor(Instant now) {
    // The gateway is asked until there is a verdict.
    if (now >= gateway_doubted_from_) return nullptr;
    const auto anchor = std::ranges::find_if(neighbours_.all(), [&](const Neighbour& neighbour) {
        return neighbour.parent_until > now && neighbour.advert.rank < highest_anchor_rank &&
               !leads_nowhere(neighbour) &&
               (neighbour.keeps_appointments || (neighbour.link.outage() < most_anchor_outage && gone_.empty()));
    });
    return anchor == neighbours_.all().end() ? nullptr : &*anchor;
}

void Uplinks::take_rank(Instant now) {
    if (attached() && now >= strict_until_) {
        lowest_rank_ = std::min<double>(rank_, lowest_rank_ + ranks_forgotten_per_s * to_seconds(now - refreshed_at_));
    }
    questions_ = std::max(0.0, questions_ - questions_forgotten_per_s * to_seconds(now - refreshed_at_));
    false_alarms_ = std::max(0.0, false_alarms_ - false_alarms_forgotten_per_s * to_seconds(now - refreshed_at_));
    refreshed_at_ = now;
    ways_.clear();
    gone_ = news_.gone(now);
    // No descendant has a rank that leads anywhere else, so any such rank will do.
    const bool uprooted = attached() && is_gone(gateway_);
    if (uprooted) {
        lost_at_ = now;
        lowest_rank_ = no_rank;
        strict_until_ = Instant::min();
        gateway_doubted_from_ = never;
        hear_bad_news(now, now);
    }
    if (turnover_.presume(now, gone_)) believes_from_ = Instant::min();
    Neighbour* best = nullptr;
    for (Neighbour& neighbour : neighbours_.all()) {
        if (leads_nowhere(neighbour)) {
            // The gateway itself is still asked now and then.
            neighbour.heard_at = Instant::min();
            if (neighbour.advert.rank > 0) neighbour.advert.rank = no_rank;
        }
        if (is_feasible(now, neighbour) && (best == nullptr || rank_through(neighbour) < rank_through(*best))) {
            best = &neighbour;
        }
    }
    Neighbour* planned = turnover_.parent(now, gone_);
    Neighbour* anchor = planned != nullptr ? planned : find_anchor(now);
    anchored_ = anchor != nullptr;
    // A relay of commands often takes a long way up, and its rank should still say how near it is.
    const double graph_rank = best != nullptr && planned == nullptr ? rank_through(*best) : no_rank;
    if (anchored_) best = anchor;
    if (best == nullptr) {
        if (attached()) lost_at_ = now;
        if (attached() && !uprooted) believes_from_ = now + hold_down;
        rank_ = no_rank;
        lowest_rank_ = no_rank;
        return;
    }
    if (!attached()) {
        attached_at_ = now;
        gateway_doubted_from_ = never;
    }
    const double rank =
        anchored_ ? std::min(graph_rank, std::min(rank_through(*best), best->advert.rank + dearest_anchor_link))
                  : rank_through(*best);
    if (!anchored_ && rank >= rank_ + bad_news_ranks) hear_bad_news(now, now - 20ms);
    if (!anchored_ && rank >= rank_ + setback_ranks) lost_at_ = now;
    if (std::abs(rank - rank_) >= rank_hysteresis) rank_ = static_cast<Rank>(std::lround(rank));
    lowest_rank_ = std::min<double>(lowest_rank_, rank_);
    gateway_ = best->advert.pulse.gateway;
    hops_ = std::min<std::uint8_t>(best->advert.hops + 1, max_hops);
    if (best->advert.rank > 0 && std::exchange(gateway_doubted_from_, never) <= now)
        strict_until_ = now + bad_news_memory;
    list_ways(now, *best);
}

void Uplinks::list_ways(Instant now, Neighbour& best) {
    struct Candidate {
        bool detour;
        double rank;
        Neighbour* neighbour;
    };
    boost::container::small_vector<Candidate, 32> candidates;
    for (Neighbour& neighbour : neighbours_.all()) {
        if (!is_usable(neighbour) || &neighbour == &best || neighbour.advert.rank > rank_ + rank_per_hop) continue;
        // What a child is given would come straight back.
        if (neighbour.child_until > now && neighbour.advert.rank > rank_ + rank_per_hop / 2) continue;
        const bool nearer = std::pair(neighbour.advert.rank, neighbour.address) < std::pair(rank_, self_);
        const bool detour = !nearer || !is_feasible(now, neighbour);
        // A weak link is a good short cut for as long as it is up, so it is listed as if it were half as dear.
        candidates.push_back({detour, neighbour.advert.rank + rank_cost(neighbour.link) / 2, &neighbour});
    }
    std::ranges::stable_sort(candidates, {}, [](const Candidate& c) { return std::pair(c.detour, c.rank); });
    ways_.push_back({.next = &best});
    for (const Candidate& candidate : candidates) {
        if (ways_.size() == ways_.capacity()) break;
        if (!candidate.detour && static_cast<double>(ways_.size()) >= most_parents) continue;
        ways_.push_back({.next = candidate.neighbour, .detour = candidate.detour});
    }
}

const Ways& Uplinks::ways() {
    for (Way& way : ways_) way.advert = way.next->advert;
    return ways_;
}

void Uplinks::find_question(Instant now) {
    Neighbour* parent = attached() ? ways_.front().next : nullptr;
    if (parent != nullptr && parent->heard_at < bad_news_at_ && now < bad_news_at_ + bad_news_memory) {
        question_ = {.neighbour = parent, .due = may_ask_at_, .urgent = true};
    } else if (parent != nullptr && parent->advert.rank == 0 && gateway_doubted_from_ != never) {
        question_ = {.neighbour = whom_to_ask_about(*parent), .due = may_doubt_at_, .urgent = true};
    } else {
        find_lost_neighbour(now);
    }
}

/// Between questions to a gateway in doubt, each other way is asked until it tells what it knows: its other radios, and
/// those who may hear it. In a crowd, most questions fail or get a bare acknowledgement.
Neighbour* Uplinks::whom_to_ask_about(Neighbour& gateway) const {
    const auto has_told = [&](const Neighbour& one) { return one.heard_at >= gateway_doubted_from_; };
    Neighbour* other = std::ranges::min(ways_, {}, [&](const Way& way) {
                           return std::pair(has_told(*way.next), way.next->link.tried_at());
                       }).next;
    const bool others_turn = gateway.link.tried_at() >= gateway_doubted_from_ && unanswered_ > next_opinion_after_;
    return others_turn && !has_told(*other) ? other : &gateway;
}

bool Uplinks::is_shaky(Instant now) const {
    return now < lost_at_ + eager_time && rank_ >= hops_ * rank_per_hop + weak_path_ranks;
}

bool Uplinks::is_needy(Instant now) const {
    if (attached() && turnover_.keeps_to_plan(now)) return false;
    if (anchored_ && best()->link.failures() < failures_of_a_fade) return is_shaky(now);
    return !attached() || best()->link.outage() > weak_outage || is_shaky(now);
}

Duration Uplinks::retry_gap(Instant now, const Neighbour& neighbour) const {
    const LinkEstimate& link = neighbour.link;
    // Its announcement may have come during a fade.
    if (neighbour.advert.rank == no_rank) return std::max(2 * first_retry_gap, (now - lost_at_) / 4);
    if (anchored_ && !is_needy(now)) return std::clamp(2 * link.failing_for(), anchored_retry_gap, longest_retry_gap);
    if (link.failures() < most_tries_to_verify) return attached() ? first_retry_gap : 0ms;
    if (!is_needy(now)) return std::clamp(link.failing_for() / 2, first_retry_gap, longest_retry_gap);
    // Links that were given up long ago may be all that a node has, just after it has lost its route.
    const bool failing = !attached() || best()->link.failures() >= failures_of_a_fade;
    if (failing && now < lost_at_ + eager_time) return first_retry_gap;
    const Duration longest = std::clamp((now - lost_at_) / 4, first_retry_gap, longest_needy_retry_gap);
    return std::clamp(link.failing_for() / 2, first_retry_gap, longest);
}

void Uplinks::find_lost_neighbour(Instant now) {
    question_ = {};
    const bool needy = is_needy(now);
    const Instant earliest =
        std::max({now, may_ask_at_, attached() ? attached_at_ + (needy ? 0ms : beacons_time) : believes_from_ + 1us});
    // Or the few nearest, such as the radios of a dead gateway, would get every question.
    const auto claim = [&](const Neighbour& one) {
        return one.link.signal_chance(now) * to_seconds(now - one.link.tried_at());
    };
    for (Neighbour& neighbour : neighbours_.all()) {
        // A link that faults have made to look weak would never get the try that clears it.
        const bool wronged = neighbour.link.failures() > 0 && !neighbour.link.band().is_known() &&
                             hoped_rank_through(neighbour) + rank_per_hop / 2.0 < rank_ &&
                             rank_through(neighbour) >= rank_;
        if (is_usable(neighbour) && !wronged) continue;
        const double dearest = rank_ + (needy ? needy_spare_ranks : rank_per_hop / 2.0);
        if (neighbour.advert.rank == no_rank ? !needy : attached() && hoped_rank_through(neighbour) > dearest) continue;
        const Instant due = std::max({earliest, neighbour.link.tried_at() + retry_gap(now, neighbour),
                                      leads_nowhere(neighbour) ? may_ask_gone_at_ : earliest});
        if (due < question_.due || (due == question_.due && claim(neighbour) > claim(*question_.neighbour))) {
            question_ = {.neighbour = &neighbour, .due = due, .urgent = !attached()};
        }
    }
}

}  // namespace punctual::mesh::old
