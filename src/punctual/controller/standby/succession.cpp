#include "punctual/controller/standby/succession.hpp"

namespace punctual::control {

bool Succession::on_checkpoint(const SavedBudget& saved, Serial saved_at) {
    if (saved_at < saved_at_) return false;
    saved_ = saved;
    saved_at_ = saved_at;
    later_ = sent_between(saved_at, next_);
    inherited_.reset();
    open_ = true;
    return true;
}

void Succession::on_settled(Serial next) {
    later_ += sent_between(std::max(saved_at_, std::exchange(next_, next).value_or(0)), next);
    if (watching_) return;
    watching_ = {next, around_.now};
    // Only now is it known how far the inherited misses have aged.
    inherited_.reset();
}

Succession::Since Succession::since() const {
    if (watching_ && watching_->from <= saved_at_) return Since::watched;
    const std::uint64_t writer = saved_->own.writer;
    if (watching_ && around_.other.instance == writer && around_.other.heard > watching_->since)
        return Since::writer_ran;
    return around_.stops.seen(writer) ? Since::writer_stopped : Since::unknown;
}

void Succession::inherit(MissWindow& window) {
    if (!saved_) return;
    const Since known = since();
    if (inherited_ >= known) return;
    inherited_ = known;
    const Account& theirs = saved_->own;
    const MissWindow own = std::exchange(window, {theirs.miss_ages, later_});
    // An observer promises nothing, and shows the budget as it was written.
    if (around_.observer()) return;
    open_ = known >= Since::writer_ran;
    // The other may have started with no record at all.
    if (known == Since::watched) return window.merge(own);
    // What nobody can account for has missed.
    const int unsaved = known == Since::unknown ? theirs.if_cut_off : theirs.if_stopped;
    window.add(0, std::max<int>(saved_->left_open, open_ ? 0 : unsaved));
}

void Succession::keep_for_other(SavedBudget& saving, const MissWindow& own) const {
    if (!saved_ || later_ >= window_messages) return;
    const Account& theirs = saved_->own;
    MissWindow worse = own;
    worse.merge({theirs.miss_ages, later_});
    saving.own.miss_ages = worse.ages();
    // A standby saves only in a primary's place, which may have died with promises open.
    if (!open_ || around_.config.role == ControllerRole::primary) return;
    saving.left_open =
        std::max(saved_->left_open, around_.stops.seen(theirs.writer) ? theirs.if_stopped : theirs.if_cut_off);
}

}  // namespace punctual::control
