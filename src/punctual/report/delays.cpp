#include "punctual/report/delays.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::report {
namespace {

constexpr Duration step = 100us;
constexpr std::size_t last_bin = 100'000;  // It takes everything from 10 s on.

std::size_t bin_of(Duration delay) { return std::min(static_cast<std::size_t>((delay + step - 1us) / step), last_bin); }

template <class AtRank>
std::optional<Quantiles> pick(std::size_t count, AtRank at_rank) {
    if (count == 0) return std::nullopt;
    const auto at = [&](double share) { return at_rank(rank_of(share, count)); };
    return Quantiles{at(0.5), at(0.9), at(0.99), at(0.999), at(1)};
}

}  // namespace

std::size_t rank_of(double share, std::size_t count) {
    // The small term keeps 0.95 x 100 from rounding up to 96.
    const auto needed = static_cast<std::size_t>(std::ceil(share * static_cast<double>(count) - 1e-9));
    return std::clamp<std::size_t>(needed, 1, count) - 1;
}

std::optional<Quantiles> quantiles_of(const Frequencies<Duration>& delays) {
    return pick(delays.total, [&](std::size_t rank) { return delays.at_rank(rank); });
}

void DelayHistogram::add(const Frequencies<Duration>& delays) {
    if (delays.total == 0) return;
    longest_ = std::max(longest_, delays.counts.rbegin()->first);
    bins_.resize(bin_of(longest_) + 1);
    for (const auto& [delay, count] : delays.counts) bins_[bin_of(delay)] += count;
    count_ += delays.total;
}

std::optional<Quantiles> DelayHistogram::quantiles() const {
    return pick(count_, [&](std::size_t rank) {
        std::size_t bin = 0;
        for (std::uint64_t below = bins_[0]; below <= rank;) below += bins_[++bin];
        return bin + 1 == bins_.size() ? longest_ : step * static_cast<std::int64_t>(bin);
    });
}

}  // namespace punctual::report
