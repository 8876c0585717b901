#include "punctual/gateway/owner_book.hpp"

#include <algorithm>
#include <utility>

namespace punctual {

using wire::Stance;

void OwnerBook::on_hello(Instant now, LinkId link, std::uint64_t controller) {
    // A controller that dials again may do so before its old link is seen to close.
    const auto old = std::ranges::find(controllers_, controller, [](const auto& each) { return each.second.instance; });
    if (old != controllers_.end()) on_link_down(old->first);
    controllers_[link] = {controller, now};
    has_newcomer_ = true;
    next_lapse_ = std::min(next_lapse_, now + owner_silence);
}

void OwnerBook::on_heard(Instant now, LinkId link) {
    const auto found = controllers_.find(link);
    if (found == controllers_.end()) return;
    found->second.heard_at = now;
    next_lapse_ = std::min(next_lapse_, now + owner_silence);
    set_running(link, true);
}

void OwnerBook::on_interests(LinkId link, const wire::Interests& news) {
    if (!controllers_.contains(link)) return;
    for (const wire::Interest& interest : news.interests) {
        if (interest.term > last_term) continue;
        std::map<LinkId, Entry>& entries = valves_[interest.valve].entries;
        if (interest.stance == Stance::none) {
            entries.erase(link);
        } else {
            entries[link] = {interest, is_holding(interest.stance)};
        }
        if (is_holding(interest.stance)) raise(interest.valve, interest.term);
        changed_.insert(interest.valve);
    }
}

void OwnerBook::on_link_down(LinkId link) {
    if (controllers_.erase(link) == 0) return;
    for (auto& [id, valve] : valves_) {
        if (valve.entries.erase(link) > 0) changed_.insert(id);
    }
}

NumberSet OwnerBook::valves_of(LinkId link) const {
    NumberSet found;
    for (const auto& [id, valve] : valves_) {
        const auto entry = valve.entries.find(link);
        if (entry == valve.entries.end()) continue;
        const wire::Stance stance = entry->second.interest.stance;
        if (is_holding(stance) || is_asking(stance)) found.add(number(id));
    }
    return found;
}

void OwnerBook::set_running(LinkId link, bool is_running) {
    if (std::exchange(controllers_.at(link).is_running, is_running) == is_running) return;
    for (const auto& [id, valve] : valves_) {
        if (valve.entries.contains(link)) changed_.insert(id);
    }
}

void OwnerBook::lapse_silent(Instant now) {
    next_lapse_ = never;
    for (const auto& [link, controller] : controllers_) {
        const Instant lapse = controller.heard_at + owner_silence;
        set_running(link, now < lapse);
        if (now < lapse) next_lapse_ = std::min(next_lapse_, lapse);
    }
}

void OwnerBook::raise(FlowId id, Term term) {
    Term& highest = valves_[id].highest;
    if (term <= highest) return;
    highest = term;
    unsaved_.insert(id);
    changed_.insert(id);
}

void OwnerBook::load(const wire::HighestTerms& saved) {
    for (const auto& [valve, term] : saved.terms) valves_[valve] = {term, term};
}

void OwnerBook::merge(const wire::HighestTerms& known) {
    for (const auto& [valve, term] : known.terms) raise(valve, term);
}

wire::HighestTerms OwnerBook::highest_terms() const {
    wire::HighestTerms all;
    for (const auto& [id, valve] : valves_) {
        if (valve.highest > 0) all.terms.push_back({id, valve.highest});
    }
    return all;
}

std::optional<wire::HighestTerms> OwnerBook::take_unsaved() {
    if (unsaved_.empty() || is_saving()) return std::nullopt;
    for (const FlowId id : std::exchange(unsaved_, {})) being_saved_[id] = valves_.at(id).highest;
    return highest_terms();
}

void OwnerBook::on_saved() {
    for (const auto& [id, term] : std::exchange(being_saved_, {})) {
        valves_.at(id).saved = term;
        changed_.insert(id);
    }
}

bool OwnerBook::is_in_the_way(const Valve& valve, Stance of_asker) const {
    return std::ranges::any_of(valve.entries, [&](const auto& each) {
        const auto& [interest, has_vote] = each.second;
        const bool gives_way =
            interest.stance == Stance::offers || (interest.stance == Stance::holds && of_asker == Stance::ousts);
        return has_vote && controllers_.at(each.first).is_running && !gives_way;
    });
}

void OwnerBook::vote(FlowId id, Valve& valve) {
    for (auto& [link, entry] : valve.entries) {
        const wire::Interest& asked = entry.interest;
        if (entry.has_vote || !is_asking(asked.stance) || !controllers_.at(link).is_running) continue;
        const bool rises = asked.term > valve.highest || (asked.resumes && asked.term == valve.highest);
        if (!rises || is_in_the_way(valve, asked.stance)) continue;
        entry.has_vote = true;
        raise(id, asked.term);
    }
}

wire::Owner OwnerBook::owner_of(FlowId id, LinkId receiver) const {
    const Valve& valve = valves_.at(id);
    wire::Owner owner{.interest = {.valve = id}, .highest = valve.highest};
    for (const auto& [link, entry] : valve.entries) {
        const Controller& controller = controllers_.at(link);
        if (!controller.is_running) continue;
        if (link != receiver && !is_holding(entry.interest.stance)) owner.others_wait = true;
        if (link != receiver && entry.interest.stance == Stance::reclaims) owner.other_reclaims = true;
        if (link != receiver && entry.interest.is_primarys) owner.primary_waits = true;
        if (!entry.has_vote || entry.interest.term <= owner.interest.term) continue;
        owner.interest = entry.interest;
        owner.controller = controller.instance;
        owner.is_saved = entry.interest.term <= valve.saved;
    }
    return owner;
}

void OwnerBook::advance(Instant now, bool votes) {
    if (now >= next_lapse_) lapse_silent(now);
    const bool has_turned = std::exchange(votes_, votes) != votes;
    if (!std::exchange(has_newcomer_, false) && !has_turned && changed_.empty()) return;
    for (auto& [id, valve] : valves_) {
        if (has_turned) changed_.insert(id);
        if (votes && changed_.contains(id)) vote(id, valve);
    }
    for (auto& [link, controller] : controllers_) {
        const bool is_new = std::exchange(controller.is_new, false);
        wire::Owners news{.votes = votes};
        for (const auto& [id, valve] : valves_) {
            if (is_new || changed_.contains(id)) news.owners.push_back(owner_of(id, link));
        }
        if (is_new || has_turned || !news.owners.empty()) send_(link, news);
    }
    changed_.clear();
}

}  // namespace punctual
