#pragma once

#include <tuple>

#include "punctual/mesh/plan/survey.hpp"

// A survey's figures, rounded to the few bits in which they travel and are kept.
namespace punctual::mesh {

struct LinkReport {
    static constexpr std::size_t delivery_bits = 4;
    static constexpr std::uint8_t full_delivery = (1 << delivery_bits) - 1;
    static constexpr std::size_t bits_per_channel = 3;

    Address from{};
    std::uint8_t best = 0;      ///< The signal on the best channel.
    std::uint8_t delivery = 0;  ///< 0 for none.
    std::uint64_t below = 0;    ///< How far below the best each channel is, at `gap_place`.
    bool is_two_way = false;

    [[nodiscard]] float best_dbm() const;
    static auto fields(auto& self) {
        return std::tie(self.from, self.best, self.delivery, self.below, self.is_two_way);
    }
    bool operator==(const LinkReport&) const = default;
};

struct NoiseReport {
    static constexpr std::size_t bits_per_channel = 3;

    std::uint8_t quietest = 0;
    std::uint64_t above = 0;  ///< How far above it each channel is.

    static auto fields(auto& self) { return std::tie(self.quietest, self.above); }
    bool operator==(const NoiseReport&) const = default;
};

/// Where a channel's bits are in `below` and `above`.
std::size_t gap_place(Channel channel);
/// Only the `measured` channels travel. This guesses the others, which the plant may come to use.
void guess_unmeasured(LinkReport& report, const std::vector<Channel>& measured);

LinkReport to_report(const HeardLink& link, const Hardware& hardware);
HeardLink from_report(const LinkReport& report, const Hardware& hardware);
NoiseReport to_report(const ByChannel<float>& noise_dbm, const Hardware& hardware);
ByChannel<float> from_report(const NoiseReport& report, const Hardware& hardware);

}  // namespace punctual::mesh
