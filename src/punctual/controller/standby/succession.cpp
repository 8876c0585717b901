#include "punctual/controller/standby/succession.hpp"

namespace punctual::control {
namespace {

// Beyond this, the oldest two are made one.
constexpr std::size_t most_gaps = 8;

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
    gaps_.push_back({until, std::min(readings, window_messages)});
    if (gaps_.size() <= most_gaps) return;
    gaps_[1].readings = std::min(gaps_[0].readings + gaps_[1].readings, window_messages);
    gaps_.erase(gaps_.begin());
}

void Succession::on_report(Instant sent_after, const std::function<bool(Serial)>& calm) {
    if (sent_after < promises_ended_) return;
    const auto most = [&](const Account& account) {
        return account.open_from > 0 && calm(account.open_from) ? account.if_calm : account.if_cut_off;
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
    if (!watched) return window_messages;
    std::int64_t lost = 0;
    for (const Gap& gap : gaps_) lost += gap.until > account.open_from ? gap.readings : 0;
    return static_cast<int>(lost);
}

void Succession::inherit(MissWindow& window, bool has_promised) {
    const bool changed = std::exchange(changed_, false);
    if (!has_promised) {
        window = accounts_.worst([this](const Account& account) { return most_unaccounted(account); });
    } else if (changed && around_.config.role == ControllerRole::standby) {
        window.merge(accounts_.worst([this](const Account& account) {
            const bool stands_in =
                around_.others.gone(account.writer) && around_.others.ran_after(account.writer, long_ago);
            return stands_in ? std::optional(most_unaccounted(account)) : std::nullopt;
        }));
    }
}

Serial Succession::complete(SavedBudget& saving, Serial next) {
    saving.own.counted_to = saving.own.open_from = next;
    accounts_.pass_on(saving);
    place_ = std::max(place_ + 1, next);
    return place_;
}

}  // namespace punctual::control
