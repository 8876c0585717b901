#include "punctual/gateway/lives.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* lives_note = "lives";
constexpr const char* left_note = "left-in";
// A start every night for over 40 years. A backup that is older causes a needless doubt.
constexpr std::size_t most_lives = 16'384;
constexpr std::size_t usual_lives_in_offer = 512;

using List = std::vector<std::uint64_t>;

List last_of(const List& lives, std::size_t most) {
    return {lives.end() - static_cast<std::ptrdiff_t>(std::min(most, lives.size())), lives.end()};
}

/// Has each life once, and ends with `later`.
List joined(List earlier, const List& later) {
    const std::set<std::uint64_t> moved(later.begin(), later.end());
    std::erase_if(earlier, [&](std::uint64_t life) { return moved.contains(life); });
    earlier.insert(earlier.end(), later.begin(), later.end());
    return last_of(earlier, most_lives);
}

bool ends_with(const List& lives, const List& end) { return last_of(lives, end.size()) == end; }

}  // namespace

Lives::Lives(std::uint64_t life, const Notes& notes, BatchLog& log)
    : log_(log),
      kept_(find_note<Kept>(notes, lives_note).value_or(Kept{})),
      left_in_(find_note<List>(notes, left_note).value_or(List{})) {
    kept_.own = joined(kept_.own, {life});
    save();
}

void Lives::describe(Address peer, wire::Offer& offer) {
    const std::size_t most = owed_all_.erase(peer) > 0 ? most_lives : usual_lives_in_offer;
    offer.lives = last_of(kept_.own, most);
    const auto known = std::ranges::find(kept_.peers, peer, &PeersLives::peer);
    if (known != kept_.peers.end()) offer.receivers_lives = last_of(known->lives, most);
}

void Lives::on_offer(Address peer, const wire::Offer& offer) {
    if (offer.lives.empty()) return;
    // It is back in the life in which it left, and is counted on again.
    if (std::erase(left_in_, offer.lives.back()) > 0) log_.set_note(left_note, to_note(left_in_));
    auto known = std::ranges::find(kept_.peers, peer, &PeersLives::peer);
    if (known == kept_.peers.end()) known = kept_.peers.insert(known, {peer});
    List& lives = known->lives;
    if (!ends_with(lives, {offer.lives.back()}) || !ends_with(offer.receivers_lives, {kept_.own.back()}))
        owed_all_.insert(peer);
    if (ends_with(lives, offer.lives) || (!lives.empty() && std::ranges::count(offer.lives, lives.back()) == 0)) return;
    lives = joined(lives, offer.lives);
    save();
}

void Lives::follow(const Ring& ring) {
    for (const auto& [peer, lives] : kept_.peers) {
        if (lives.empty() || ring.find(peer) != nullptr || had_left(peer)) continue;
        left_in_.push_back(lives.back());
        log_.set_note(left_note, to_note(left_in_));
    }
}

bool Lives::had_left(Address peer) const {
    const auto known = std::ranges::find(kept_.peers, peer, &PeersLives::peer);
    return known != kept_.peers.end() && !known->lives.empty() && std::ranges::count(left_in_, known->lives.back()) > 0;
}

bool Lives::accounts_for(std::uint64_t life) const { return std::ranges::count(kept_.own, life) > 0; }

void Lives::account_for(const std::vector<std::uint64_t>& lives) {
    if (lives.empty() || ends_with(kept_.own, lives)) return;
    // New ones go to the end, so that they are not the first to be forgotten.
    List all =
        accounts_for(lives.back()) ? joined(lives, kept_.own) : joined(joined(kept_.own, lives), {kept_.own.back()});
    if (all == kept_.own) return;
    kept_.own = std::move(all);
    save();
}

bool Lives::saved() const { return log_.has_saved(lives_note); }

void Lives::save() { log_.set_note(lives_note, to_note(kept_)); }

}  // namespace punctual
