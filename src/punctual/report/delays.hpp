#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "punctual/core/time.hpp"

namespace punctual::report {

struct Quantiles {
    Duration p50{};
    Duration p90{};
    Duration p99{};
    Duration p999{};
    Duration max{};
};

/// The place, among `count` > 0 sorted values, of the smallest that at least `share` of them do not exceed.
std::size_t rank_of(double share, std::size_t count);

/// How often each value has come. It grows with their variety, and not with their number.
template <class Value>
struct Frequencies {
    void add(Value value) {
        ++counts[value];
        ++total;
    }

    [[nodiscard]] std::optional<Value> quantile(double share) const {
        if (total == 0) return std::nullopt;
        return at_rank(rank_of(share, total));
    }

    [[nodiscard]] Value at_rank(std::size_t rank) const {
        auto entry = counts.begin();
        for (; rank >= entry->second; ++entry) rank -= entry->second;
        return entry->first;
    }

    std::map<Value, std::size_t> counts;
    std::size_t total = 0;
};

std::optional<Quantiles> quantiles_of(const Frequencies<Duration>& delays);

template <class Value>
std::optional<Value> quantile_of(std::vector<Value> values, double share) {
    if (values.empty()) return std::nullopt;
    const auto place = values.begin() + static_cast<std::ptrdiff_t>(rank_of(share, values.size()));
    std::nth_element(values.begin(), place, values.end());
    return *place;
}

/// Counts delays in steps of 0.1 ms. Quantiles round up to a step, and the maximum is exact.
class DelayHistogram {
public:
    void add(const Frequencies<Duration>& delays);
    [[nodiscard]] std::optional<Quantiles> quantiles() const;

private:
    std::vector<std::uint64_t> bins_;
    std::uint64_t count_ = 0;
    Duration longest_{};
};

}  // namespace punctual::report
