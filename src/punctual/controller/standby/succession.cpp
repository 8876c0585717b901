#include "punctual/controller/standby/succession.hpp"

namespace punctual::control {

bool Succession::on_checkpoint(const SavedBudget& saved, Serial place) {
    if (accounts_.merge(saved, around_.config.instance)) {
        inherited_by_ = 0;
        if (next_) accounts_.count_to(*next_);
    }
    if (place < place_) return false;
    place_ = place;
    return true;
}

void Succession::on_settled(Serial next) {
    accounts_.count_to(next);
    // Only now is it known how far the inherited misses have aged.
    if (!std::exchange(next_, next)) inherited_by_ = 0;
}

bool Succession::settle() { return accounts_.settle(around_.others); }

void Succession::inherit(MissWindow& window) {
    if (std::exchange(inherited_by_, around_.others.version()) == around_.others.version()) return;
    // What nobody can account for has missed. An observer promises nothing, and shows the budget as it was written.
    window = accounts_.worst(
        [this](std::uint64_t writer) { return !around_.observer() && !around_.others.ran_beside(writer); });
}

Serial Succession::complete(SavedBudget& saving, Serial next) {
    saving.own.counted_to = next;
    accounts_.pass_on(saving);
    place_ = std::max(place_ + 1, next);
    return place_;
}

}  // namespace punctual::control
