#include "punctual/controller/promise/stretches.hpp"

#include <algorithm>
#include <tuple>

namespace punctual::control {
namespace {

constexpr int free_marks = 3;
// Beyond this, two are merged into one that is worse than either.
constexpr std::size_t most_stretches = 32;

}  // namespace

void Stretches::on_time(Instant sent) {
    for (Stretch& stretch : stretches_) stretch.tally.messages += sent >= stretch.from ? 1 : 0;
    if (allowance_ < most_ && all_bear(allowance_ + 1)) ++allowance_;
}

void Stretches::take_back(Instant sent) {
    for (Stretch& stretch : stretches_) {
        if (sent >= stretch.from) stretch.tally.take_back();
    }
}

void Stretches::missed(Instant sent, std::int64_t misses) {
    stretches_.push_back({sent, free_marks, {}});
    for (Stretch& stretch : stretches_) stretch.tally = stretch.tally.plus_misses(misses);
    review();
}

void Stretches::missed_before_mark(std::int64_t misses) {
    for (Stretch& stretch : stretches_) {
        if (stretch.free_marks < 0) stretch.tally = stretch.tally.plus_misses(misses);
    }
    review();
}

void Stretches::marked(Instant now, Instant aside_from) {
    // Each miss began a stretch, so the oldest of those holds all that the mark may leave aside.
    const auto first = std::ranges::find_if(stretches_, [&](const Stretch& stretch) {
        return stretch.free_marks == free_marks && stretch.from >= aside_from;
    });
    const std::int64_t aside = first != stretches_.end() ? first->tally.misses : 0;
    stretches_.erase(first, stretches_.end());
    for (Stretch& stretch : stretches_) {
        if (stretch.free_marks > 0) stretch.tally = stretch.tally.plus_misses(-aside);
        stretch.free_marks = std::max(stretch.free_marks - 1, -1);
    }
    stretches_.push_back({now, free_marks - 1, {}});
    review();
}

void Stretches::forgive(int allowance) {
    if (allowance_ >= allowance) return;
    for (Stretch& stretch : stretches_) {
        while (!bears(stretch, allowance)) stretch.tally.messages += 1 + stretch.tally.messages / 32;
    }
    review();
}

void Stretches::clear() {
    stretches_.clear();
    allowance_ = unlimited;
}

void Stretches::restore(const std::vector<SavedStretch>& saved) {
    clear();
    for (const SavedStretch& each : saved) {
        stretches_.push_back({long_ago,
                              std::clamp<int>(each.free_marks, -1, free_marks),
                              {static_cast<std::int64_t>(each.messages), static_cast<std::int64_t>(each.misses)}});
    }
    review();
}

std::vector<SavedStretch> Stretches::saved() const {
    std::vector<SavedStretch> saved;
    saved.reserve(stretches_.size());
    for (const Stretch& each : stretches_) {
        const std::int64_t misses = std::max<std::int64_t>(each.tally.misses, 0);
        saved.push_back({static_cast<std::int8_t>(each.free_marks),
                         static_cast<std::uint64_t>(std::max(each.tally.messages, misses)),
                         static_cast<std::uint64_t>(misses)});
    }
    return saved;
}

bool Stretches::bears(const Stretch& stretch, int misses) const {
    return stretch.free_marks > 0 || !stretch.tally.plus_misses(misses).beyond_chance(allowed_);
}

bool Stretches::all_bear(int misses) const {
    return std::ranges::all_of(stretches_, [&](const Stretch& stretch) { return bears(stretch, misses); });
}

void Stretches::review() {
    drop_milder();
    if (stretches_.empty() || stretches_.front().free_marks > 0) return;
    allowance_ = std::min(allowance_, most_);
    while (allowance_ > 0 && !all_bear(allowance_)) --allowance_;
    while (allowance_ < most_ && all_bear(allowance_ + 1)) ++allowance_;
}

void Stretches::drop_milder() {
    // From now on two with as many free marks gain the same. If the older one's extra part kept to q, its chance stays
    // over half the other's.
    for (std::size_t newer = stretches_.size(); newer-- > 1;) {
        const Stretch& old = stretches_[newer - 1];
        const Stretch& young = stretches_[newer];
        const Tally extra{old.tally.messages - young.tally.messages, old.tally.misses - young.tally.misses};
        if (old.free_marks == young.free_marks && extra.messages >= 0 && extra.within(allowed_))
            stretches_.erase(stretches_.begin() + static_cast<std::ptrdiff_t>(newer - 1));
    }
    if (stretches_.size() <= most_stretches) return;
    const auto on_time = [&](std::size_t place) {
        return stretches_[place].tally.messages - stretches_[place].tally.misses;
    };
    std::size_t kept = 0;
    std::int64_t least = std::numeric_limits<std::int64_t>::max();
    for (std::size_t place = 0; place + 1 < stretches_.size(); ++place) {
        const std::int64_t between = on_time(place) - on_time(place + 1);
        if (stretches_[place].free_marks == stretches_[place + 1].free_marks && between < least)
            std::tie(kept, least) = std::pair(place, between);
    }
    const std::int64_t misses = std::max(stretches_[kept].tally.misses, stretches_[kept + 1].tally.misses);
    stretches_[kept].tally = {std::min(on_time(kept), on_time(kept + 1)) + misses, misses};
    stretches_.erase(stretches_.begin() + static_cast<std::ptrdiff_t>(kept + 1));
}

}  // namespace punctual::control
