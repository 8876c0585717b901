#include "punctual/controller/history/last_words.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

// More than two controllers' times of day differ, so that the new row is dated after the other's.
constexpr Duration settling_time = 300ms;

}  // namespace

void LastWords::on_claims(Instant now, const wire::Claims& claims) {
    if (claims.keeper) {
        keepers_.insert(claims.instance);
    } else {
        keepers_.erase(claims.instance);
    }
    for (const wire::WrittenStatus& row : claims.written) {
        Word& word = words_[row.flow];
        if (row.serial <= word.row.serial) continue;
        const bool in_charge = std::ranges::count(claims.claims, row.flow, &wire::Claim::flow) > 0;
        word = {row, claims.instance, now, in_charge};
    }
}

void LastWords::review(Instant now, const Others& others, const NoteWriter& notes,
                       const std::vector<wire::Claim>& valves,
                       const std::function<std::optional<FlowStatus>(FlowId)>& status_of,
                       const std::function<void(FlowId, Serial after)>& restate) {
    std::erase_if(keepers_, [&](std::uint64_t keeper) { return others.gone(keeper); });
    if (words_.empty()) return;
    std::set<FlowId> in_charge;
    for (const wire::Claim& claim : valves) in_charge.insert(claim.flow);
    std::erase_if(words_, [&](const auto& each) {
        const auto& [flow, word] = each;
        if (notes.last_status(flow) > word.row.serial) return true;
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
