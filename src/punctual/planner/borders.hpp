#pragma once

#include "punctual/air/survey.hpp"
#include "punctual/plant/cautions.hpp"

namespace punctual::planner {

/// The usable links that have an end in one area.
struct Border {
    std::size_t links = 0;
    std::size_t crossing = 0;  ///< Those whose other end is in another area.

    [[nodiscard]] double share() const {
        return links == 0 ? 0 : static_cast<double>(crossing) / static_cast<double>(links);
    }
};

/// One for each area.
std::vector<Border> borders_of(const Site& site);

/// One for each area that shares so much air with its neighbours that it may lose by it.
std::vector<Caution> border_cautions(const Site& site, const std::vector<Border>& borders);

}  // namespace punctual::planner
