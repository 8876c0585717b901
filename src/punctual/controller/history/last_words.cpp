#include "punctual/controller/history/last_words.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

// More than two controllers' times of day differ, so that the new row is dated after the other's.
constexpr Duration settling_time = 300ms;
// Two controllers that see the same trouble seldom mark a flow further apart.
constexpr Duration time_to_agree = 700ms;
// No flow has it, so whoever speaks for the flow writes its own.
constexpr std::uint8_t unknown_state = 255;

}  // namespace

bool is_mark(std::uint8_t state) { return state == number(FlowState::degraded) || state == number(FlowState::refused); }

void LastWords::on_claims(Instant now, const wire::Claims& claims) {
    if (claims.keeper) {
        Keeper& keeper = keepers_[claims.instance];
        if (claims.number > keeper.last_claims + 1) keeper.followed = {};
        keeper.last_claims = std::max(keeper.last_claims, claims.number);
        keeper.heard = now;
        keeper.open = claims.open && claims.open->well_formed() ? claims.open : std::nullopt;
        keeper.has_valves = !claims.claims.empty();
        for (const wire::WrittenStatus& row : claims.written) keeper.followed.add(number(row.flow));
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

Instant LastWords::review_keepers(Instant now, UtcTime date, const Others& others) {
    Instant heard = now;
    departures_ += std::erase_if(keepers_, [&](const auto& each) {
        const auto& [instance, keeper] = each;
        heard = std::min(heard, keeper.heard);
        if (!others.gone(instance)) return false;
        doubt_words_of(instance, keeper, date - (now - keeper.heard));
        return true;
    });
    return heard;
}

// Even a keeper whose links have closed may only be cut off. It then marks its admitted flows, and stores those marks
// with their dates if it returns.
void LastWords::doubt_words_of(std::uint64_t instance, const Keeper& keeper, UtcTime heard) {
    const auto serial = static_cast<Serial>(std::max(heard.time_since_epoch(), 0us).count());
    const NumberSet open = keeper.open.value_or(NumberSet{});
    for (const NumberSet::Run run : open.runs()) {
        for (std::uint64_t each = run.from; each < std::min<std::uint64_t>(run.to, UINT16_MAX); ++each) {
            const auto flow = static_cast<FlowId>(each);
            const auto word = words_.find(flow);
            const bool has_word = word != words_.end();
            if (has_word && word->second.writer != instance && keepers_.contains(word->second.writer)) continue;
            const bool was_admitted = has_word && word->second.row.state == number(FlowState::admitted);
            if (keeper.followed.contains(each) && !was_admitted) continue;
            const Serial after = std::max(serial, has_word ? word->second.row.serial : 0);
            words_[flow] = {{flow, after, unknown_state}, instance, keeper.heard, false, true};
        }
    }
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
        const bool is_superseded = left || (!word.in_charge && in_charge.contains(flow));
        const bool is_bystanders = !left && !valves.empty() && !keepers_.at(word.writer).has_valves;
        const bool promises_nothing = is_mark(word.row.state) || word.row.state == number(FlowState::pending);
        if (!is_superseded && !(is_bystanders && promises_nothing)) return false;
        const std::optional<FlowStatus> own = status_of(flow);
        if (!own || own->state == FlowState::pending || own->cause == Cause::other_controller) return false;
        if (!is_superseded && own->state != FlowState::admitted) return false;
        if (word.row.state != number(own->state)) restate(flow, word.row.serial);
        return true;
    });
}

}  // namespace punctual::control
