#include "punctual/controller/history/last_words.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

// More than two controllers' times of day differ, so that the new row is dated after the other's.
constexpr Duration settling_time = 300ms;
// Two controllers that see the same trouble seldom mark a flow further apart.
constexpr Duration time_to_agree = 700ms;

}  // namespace

bool is_mark(std::uint8_t state) { return state == number(FlowState::degraded) || state == number(FlowState::refused); }

void LastWords::on_claims(Instant now, const wire::Claims& claims) {
    if (claims.keeper) {
        keepers_[claims.instance] = {now, claims.open && claims.open->well_formed() ? claims.open : std::nullopt};
    } else {
        keepers_.erase(claims.instance);
    }
    for (const wire::WrittenStatus& row : claims.written) {
        Word& word = words_[row.flow];
        if (row.serial <= word.row.serial) continue;
        const bool in_charge = std::ranges::count(claims.claims, row.flow, &wire::Claim::flow) > 0;
        word = {row, claims.instance, now, in_charge, claims.keeper};
    }
}

Instant LastWords::review_keepers(Instant now, const Others& others) {
    for (const auto& [instance, keeper] : keepers_) now = std::min(now, keeper.heard);
    std::erase_if(keepers_, [&](const auto& keeper) { return others.gone(keeper.first); });
    return now;
}

bool LastWords::has_keeper(FlowId flow) const {
    return std::ranges::any_of(keepers_, [flow](const auto& keeper) {
        return !keeper.second.open || keeper.second.open->contains(number(flow));
    });
}

bool LastWords::lacks_mark(Instant now, const FlowStatus& own) const {
    if (!is_mark(number(own.state)) || now < own.since + time_to_agree || !has_keeper(own.flow)) return false;
    const auto word = words_.find(own.flow);
    return word == words_.end() || (!is_mark(word->second.row.state) && now >= word->second.heard + time_to_agree);
}

void LastWords::review(Instant now, bool is_keeper, const NoteWriter& notes, const std::vector<wire::Claim>& valves,
                       const std::function<std::optional<FlowStatus>(FlowId)>& status_of,
                       const std::function<void(FlowId, Serial after)>& restate) {
    if (words_.empty()) return;
    std::set<FlowId> in_charge;
    for (const wire::Claim& claim : valves) in_charge.insert(claim.flow);
    std::erase_if(words_, [&](const auto& each) {
        const auto& [flow, word] = each;
        if (notes.last_status(flow) > word.row.serial) return true;
        // Two standbys that differ would answer each other for ever.
        if (!is_keeper && !word.by_keeper) return false;
        if (now < word.heard + settling_time) return false;
        // Two that both have the flow may differ, and each is right about its own promise.
        const bool left = word.row.state == number(FlowState::closed) || !keepers_.contains(word.writer);
        if (!left && (word.in_charge || !in_charge.contains(flow))) return false;
        const std::optional<FlowStatus> own = status_of(flow);
        if (!own || own->state == FlowState::pending || own->cause == Cause::other_controller) return false;
        if (word.row.state != number(own->state)) restate(flow, word.row.serial);
        return true;
    });
}

}  // namespace punctual::control
