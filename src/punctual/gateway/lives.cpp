#include "punctual/gateway/lives.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* lives_note = "lives";
// A peer that has been away for more starts than this causes a needless doubt.
constexpr std::size_t most_lives = 64;

}  // namespace

Lives::Lives(std::uint64_t life, const Notes& notes, BatchLog& log)
    : log_(log), kept_(find_note<Kept>(notes, lives_note).value_or(Kept{})) {
    kept_.own.push_back(life);
    save();
}

void Lives::describe(Address peer, wire::Offer& offer) const {
    offer.lives = kept_.own;
    const auto known = std::ranges::find(kept_.peers, peer, &PeersLife::peer);
    if (known != kept_.peers.end()) offer.receivers_life = known->life;
}

void Lives::on_offer(Address peer, const wire::Offer& offer) {
    if (offer.lives.empty()) return;
    const auto known = std::ranges::find(kept_.peers, peer, &PeersLife::peer);
    if (known == kept_.peers.end()) {
        kept_.peers.push_back({peer, offer.lives.back()});
    } else if (known->life != offer.lives.back() && std::ranges::count(offer.lives, known->life) > 0) {
        known->life = offer.lives.back();
    } else {
        return;
    }
    save();
}

bool Lives::accounts_for(std::uint64_t life) const { return std::ranges::count(kept_.own, life) > 0; }

void Lives::account_for(std::uint64_t life) {
    kept_.own.insert(kept_.own.end() - 1, life);
    save();
}

bool Lives::saved() const { return log_.has_saved(lives_note); }

void Lives::save() {
    if (kept_.own.size() > most_lives) kept_.own.erase(kept_.own.begin());
    log_.set_note(lives_note, to_note(kept_));
}

}  // namespace punctual
