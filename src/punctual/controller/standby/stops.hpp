#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "punctual/core/ids.hpp"

namespace punctual::control {

/// Which controllers the gateways have seen stop: their links closed while they were still talking. All that such a one
/// sent has arrived, whereas one that just falls silent may be cut off, and promising still.
class Stops {
public:
    /// Takes a gateway's whole list. Returns true if it has changed.
    bool on_word(Address gateway, const std::vector<std::uint64_t>& stopped) {
        std::vector<std::uint64_t>& known = by_gateway_[gateway];
        if (known == stopped) return false;
        known = stopped;
        return true;
    }

    /// One link may break by itself.
    [[nodiscard]] bool seen(std::uint64_t controller) const {
        return std::ranges::count_if(by_gateway_, [&](const auto& word) {
                   return std::ranges::find(word.second, controller) != word.second.end();
               }) >= 2;
    }

private:
    std::map<Address, std::vector<std::uint64_t>> by_gateway_;
};

}  // namespace punctual::control
