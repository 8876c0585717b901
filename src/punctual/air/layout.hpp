#pragma once

#include <cstdint>
#include <vector>

#include "punctual/air/air.hpp"

namespace punctual {

/// A radio's number within the air.
using RadioId = std::uint32_t;

inline constexpr Channel lowest_channel = 11;
inline constexpr std::size_t channel_count = 16;
constexpr std::size_t channel_index(Channel channel) { return std::size_t{channel} - lowest_channel; }

/// Numbers the radios so that those close together get close numbers, which keeps sets of neighbours compact.
/// A device's radios are consecutive.
class Layout {
public:
    explicit Layout(const Site& site);

    [[nodiscard]] RadioId radios() const { return static_cast<RadioId>(owners_.size()); }
    [[nodiscard]] std::size_t devices() const { return radios_of_.size(); }
    [[nodiscard]] std::size_t device_of(RadioId radio) const { return owners_[radio].device; }
    [[nodiscard]] std::size_t area_of(RadioId radio) const { return owners_[radio].area; }
    [[nodiscard]] RadioId first_radio(std::size_t device) const { return radios_of_[device].first; }
    [[nodiscard]] RadioPlace place_of(RadioId radio) const { return {owners_[radio].device, owners_[radio].radio}; }
    [[gnu::always_inline]] void prefetch(RadioId radio) const { __builtin_prefetch(&owners_[radio]); }
    /// One past the last.
    [[nodiscard]] RadioId end_radio(std::size_t device) const { return radios_of_[device].end; }

private:
    struct Radios {
        RadioId first = 0;
        RadioId end = 0;
    };
    struct Owner {
        std::uint32_t device = 0;
        std::uint16_t radio = 0;
        std::uint16_t area = 0;
    };
    std::vector<Owner> owners_;
    std::vector<Radios> radios_of_;
};

}  // namespace punctual
