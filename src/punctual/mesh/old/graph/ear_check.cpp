#include "punctual/mesh/old/graph/ear_check.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh::old {
namespace {

/// A node that has just chosen its channel may well have chosen a dead one.
constexpr Duration first_patience = 20s;
/// One that has been heard is asked once the two clocks may have drifted this far apart.
constexpr Duration most_drift = 10ms;
constexpr Duration longest_patience = 10min;
constexpr Duration ask_gap = 1s;
/// An ask that did not arrive shows nothing of the way back.
constexpr Duration retry_gap = 4s;
/// Of a faint frame, in asks. So a node leaves a channel on which under one beacon in three comes.
constexpr int worth_of_word = 3;
/// One faint frame may be luck.
constexpr int first_doubt = worth_of_word + 1;
constexpr int doubt_to_move = first_doubt + 7;
constexpr Duration command_memory = 1min;

}  // namespace

EarCheck::EarCheck(Neighbours& neighbours, double clock_ppm)
    : neighbours_(neighbours),
      patience_if_heard_(std::min(longest_patience, scaled(most_drift, 1 / (2e-6 * std::max(clock_ppm, 1.0))))),
      patience_(std::min(first_patience, patience_if_heard_)) {}

void EarCheck::on_heard(Instant now, Address sender, Channel own, bool faint) {
    neighbours_.for_each(sender, [&](Neighbour& neighbour) {
        const int doubt = faint && neighbour.word.channel == own ? neighbour.word.doubt - worth_of_word : 0;
        neighbour.word = {now, own, true, static_cast<std::uint8_t>(std::max(doubt, 0))};
    });
}

bool EarCheck::wants_word(Instant now, const Neighbour::Word& word) const {
    return word.doubt > 0 || now > word.since + (word.heard ? patience_if_heard_ : patience_);
}

bool EarCheck::is_sent_commands(Instant now) const {
    return std::ranges::any_of(neighbours_.all(),
                               [&](const Neighbour& one) { return one.commanded_at > now - command_memory; });
}

std::optional<Channel> EarCheck::on_try(Instant now, const Try& ended, Channel own, const Neighbour* parent) {
    const bool asked = std::exchange(under_way_, false);
    if (ended.to == nullptr || !ended.arrived || !(asked || ended.load == Try::Load::readings)) return std::nullopt;
    const Address address = ended.to->address;
    const auto set = [&](Neighbour::Word word) {
        neighbours_.for_each(address, [&](Neighbour& neighbour) { neighbour.word = word; });
    };
    if (ended.to->word.channel != own) set({.since = now, .channel = own});
    Neighbour::Word word = ended.to->word;
    if (asked) {
        rests_until_ = now + ask_gap;
        word.doubt = std::max<std::uint8_t>(word.doubt + 1, first_doubt);
        if (word.doubt > doubt_to_move) {
            // A move costs the node's children a moment, and two neighbours may need different channels.
            patience_ = std::min(2 * patience_, longest_patience);
            set({.since = now, .channel = own});
            const bool may_move = (parent != nullptr && parent->address == address) || !is_sent_commands(now);
            return may_move && ended.to->channel != own ? std::optional(ended.to->channel) : std::nullopt;
        }
        set(word);
    }
    if (due_ == never && wants_word(now, word)) std::tie(to_, due_) = std::pair(address, std::max(now, rests_until_));
    return std::nullopt;
}

Neighbour* EarCheck::take(Instant now) {
    due_ = never;
    Neighbour* to = neighbours_.likeliest(now, to_);
    under_way_ = to != nullptr && wants_word(now, to->word);
    if (!under_way_) return nullptr;
    rests_until_ = now + retry_gap;
    return to;
}

}  // namespace punctual::mesh::old
