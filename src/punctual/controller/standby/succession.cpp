#include "punctual/controller/standby/succession.hpp"

namespace punctual::control {
namespace {

// Beyond this, the oldest two are made one.
constexpr std::size_t most_gaps = 8;
// By then, a controller that runs has been heard since a gap was found. No trial is so short.
constexpr Duration gap_patience = 700ms;

}  // namespace

bool Succession::on_checkpoint(const SavedBudget& saved, Serial place) {
    if (accounts_.merge(saved, around_.config.instance)) {
        changed_ = true;
        promises_ended_ = around_.now;
        if (next_) accounts_.count_to(*next_);
    }
    if (place < place_) return false;
    place_ = place;
    return true;
}

void Succession::on_settled(Serial next, Instant sent_after) {
    accounts_.count_to(next);
    if (!std::exchange(next_, next)) watching_since_ = around_.now;
    if (caught_up_ < around_.took_over && sent_after >= around_.took_over) caught_up_ = around_.now;
    if (sent_after < promises_ended_) return;
    const auto sent_since = [next](const Account& account) {
        const bool counted =
            account.open_from > 0 && (account.open_from == next || sent_between(account.open_from, next) > 0);
        return static_cast<int>(counted ? next - account.open_from : window_messages);
    };
    settled_ = accounts_.limit(sent_since) || settled_;
}

void Succession::on_lost(Serial until, std::int64_t readings) {
    changed_ = true;
    gaps_.push_back({until, std::min(readings, window_messages), around_.now});
    gaps_due_ = around_.now + gap_patience;
    if (gaps_.size() <= most_gaps) return;
    gaps_[1].readings = std::min(gaps_[0].readings + gaps_[1].readings, window_messages);
    gaps_.erase(gaps_.begin());
}

void Succession::on_report(Instant sent_after, const std::function<bool(Serial)>& calm) {
    if (sent_after < promises_ended_) return;
    reported_ = true;
    const auto most = [&](const Account& account) -> int {
        if (account.open_from == 0 || !calm(account.open_from)) return window_messages;
        return std::min(account.if_calm, account.if_cut_off);
    };
    settled_ = accounts_.limit(most) || settled_;
}

void Succession::on_replaced() {
    accounts_.forget_serials();
    gaps_.clear();
}

bool Succession::settle() {
    changed_ = std::exchange(others_version_, around_.others.version()) != around_.others.version() || changed_;
    if (accounts_.settle(around_.others)) {
        changed_ = settled_ = true;
        promises_ended_ = around_.now;
    }
    return std::exchange(settled_, false);
}

int Succession::most_unaccounted(const Account& account) const {
    // An observer promises nothing, and shows the budget as it was written.
    if (around_.observer()) return 0;
    const bool watched = next_ ? around_.others.ran_after(account.writer, watching_since_)
                               : around_.others.ran_after(account.writer, long_ago) && !account.gone_for;
    return watched ? lost_in(account, [](Instant /*found*/) { return true; }) : static_cast<int>(window_messages);
}

int Succession::lost_in(const Account& account, const std::function<bool(Instant)>& counts) const {
    std::int64_t lost = 0;
    for (const Gap& gap : gaps_) lost += gap.until > account.open_from && counts(gap.found) ? gap.readings : 0;
    return static_cast<int>(lost);
}

MissWindow Succession::worst() const {
    return or_sum(accounts_.worst([this](const Account& account) { return most_unaccounted(account); }));
}

MissWindow Succession::owed_for_others() const {
    return or_sum(without_copies([this](const Account& account) { return around_.others.gone(account.writer); }));
}

MissWindow Succession::without_copies(const std::function<bool(const Account&)>& whole) const {
    return accounts_.without_copies(whole, [this](const Account& account) { return most_unaccounted(account); });
}

MissWindow Succession::or_sum(const MissWindow& bound, const MissWindow& own) const {
    if (!reported_ || bound.misses() == 0) return bound;
    const MissWindow sum = own.own_on_top_of(without_copies([](const Account& /*account*/) { return false; }));
    return sum.misses() < bound.misses() ? sum : bound;
}

bool Succession::succeeds(std::uint64_t writer) const {
    if (around_.stands_by && around_.others.gone(writer)) return true;
    // One that runs on is handed the same news, and soon saves what it missed before the takeover. Later misses are its
    // own affair.
    return caught_up_ < around_.took_over || !around_.others.ran_after(writer, caught_up_ + notice);
}

void Succession::take_in(MissWindow& window) {
    const bool took_over = std::exchange(took_over_, around_.took_over) != around_.took_over;
    if (around_.now >= gaps_due_) {
        gaps_due_ = never;
        changed_ = true;
    }
    if (!std::exchange(changed_, false) && !took_over) return;
    // What was open before this controller began to watch has been in its window from the start.
    const MissWindow theirs = accounts_.worst([this](const Account& account) {
        // A writer that has outlived a gap has saved its own count of it.
        const auto unsaved = [&](Instant found) {
            return around_.now >= found + gap_patience && !around_.others.ran_after(account.writer, found);
        };
        return succeeds(account.writer) ? std::optional(lost_in(account, unsaved)) : std::nullopt;
    });
    // Theirs may hold a copy of this controller's own misses.
    window.merge(or_sum(theirs, window));
}

Serial Succession::complete(SavedBudget& saving, Serial next) {
    saving.own.counted_to = saving.own.open_from = next;
    accounts_.pass_on(saving);
    place_ = std::max(place_ + 1, next);
    return place_;
}

}  // namespace punctual::control
