#include "punctual/gateway/lives.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* lives_note = "lives";
// A peer that has been away for more starts than this, or a backup that is as old, causes a needless doubt.
constexpr std::size_t most_lives = 512;

}  // namespace

Lives::Lives(std::uint64_t life, const Notes& notes, BatchLog& log)
    : log_(log), kept_(find_note<Kept>(notes, lives_note).value_or(Kept{})) {
    kept_.own.push_back(life);
    save();
}

void Lives::describe(Address peer, wire::Offer& offer) const {
    offer.lives = kept_.own;
    const auto known = std::ranges::find(kept_.peers, peer, &PeersLives::peer);
    if (known != kept_.peers.end()) offer.receivers_lives = known->lives;
}

void Lives::on_offer(Address peer, const wire::Offer& offer) {
    if (offer.lives.empty()) return;
    const auto known = std::ranges::find(kept_.peers, peer, &PeersLives::peer);
    if (known == kept_.peers.end()) {
        kept_.peers.push_back({peer, offer.lives});
    } else if (known->lives != offer.lives &&
               (known->lives.empty() || std::ranges::count(offer.lives, known->lives.back()) > 0)) {
        known->lives = offer.lives;
    } else {
        return;
    }
    save();
}

bool Lives::accounts_for(std::uint64_t life) const { return std::ranges::count(kept_.own, life) > 0; }

void Lives::account_for(const std::vector<std::uint64_t>& lives) {
    // They move to the end, so that the last of them is not the first to be forgotten.
    const std::uint64_t present = kept_.own.back();
    std::erase_if(kept_.own, [&](std::uint64_t life) { return std::ranges::count(lives, life) > 0; });
    kept_.own.insert(kept_.own.end(), lives.begin(), lives.end());
    std::erase(kept_.own, present);
    kept_.own.push_back(present);
    save();
}

bool Lives::saved() const { return log_.has_saved(lives_note); }

void Lives::save() {
    if (kept_.own.size() > most_lives) kept_.own.erase(kept_.own.begin(), kept_.own.end() - most_lives);
    log_.set_note(lives_note, to_note(kept_));
}

}  // namespace punctual
