#include "punctual/gateway/damage_losses.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* damage_losses_note = "damage-losses";
constexpr std::size_t most_losses = 32;

Holdings common_to(Holdings one, const Holdings& other) {
    Holdings rest = one;
    rest.remove(other);
    one.remove(rest);
    return one;
}

auto name_of(const wire::DamageLoss& loss) { return std::pair{loss.life, loss.number}; }

}  // namespace

DamageLosses::DamageLosses(std::uint64_t life, const Notes& notes, BatchLog& log) : log_(log), life_(life) {
    if (auto kept = find_note<std::vector<wire::DamageLoss>>(notes, damage_losses_note)) losses_ = std::move(*kept);
    if (is_damaged(notes)) save();
}

bool DamageLosses::is_damaged(const Notes& notes) { return is_damaged_note(notes, damage_losses_note); }

void DamageLosses::add(const wire::PossibleLoss& loss, Holdings batches) {
    losses_.push_back({life_, added_++, loss, std::move(batches)});
    save();
}

bool DamageLosses::on_offer(const wire::Offer& offer) {
    const std::vector<wire::DamageLoss> before = losses_;
    for (const wire::DamageLoss& theirs : offer.damage_losses) {
        const auto own = std::ranges::find(losses_, name_of(theirs), name_of);
        if (own == losses_.end()) {
            losses_.push_back(theirs);
        } else {
            own->unseen = common_to(own->unseen, theirs.unseen);
        }
    }
    for (wire::DamageLoss& each : losses_)
        each.unseen.remove(common_to(common_to(each.unseen, offer.batches), log_.holdings()));
    std::erase_if(losses_,
                  [&](const wire::DamageLoss& each) { return each.loss.span.to <= log_.expiry().trimmed().for_good; });
    if (losses_ == before) return false;
    save();
    return true;
}

std::vector<wire::PossibleLoss> DamageLosses::take_surplus() {
    std::vector<wire::PossibleLoss> surplus;
    if (losses_.size() <= most_losses) return surplus;
    // Every gateway keeps the same ones.
    std::ranges::sort(losses_, std::greater{}, [](const wire::DamageLoss& each) {
        return std::tuple{each.loss.span.to, name_of(each)};
    });
    for (; losses_.size() > most_losses; losses_.pop_back()) {
        if (!losses_.back().unseen.empty()) surplus.push_back(losses_.back().loss);
    }
    save();
    return surplus;
}

void DamageLosses::save() { log_.set_note(damage_losses_note, losses_.empty() ? Buffer{} : to_note(losses_)); }

}  // namespace punctual
