#pragma once

#include <map>
#include <set>

#include "punctual/air/link_series.hpp"

namespace punctual {

/// One direction of a link over time. It points into the series that speak of it.
struct LinkHistory {
    struct State {
        float rssi_dbm = 0;
        float delivery_ratio = 0;
    };
    /// Where two have a step at one time, the one that is listed first counts.
    std::vector<const LinkSeries*> sources;

    /// This and the next give nothing for a channel on which nothing was ever heard.
    [[nodiscard]] std::optional<float> mean_rssi_dbm(Channel channel) const;
    /// A step holds until the next one, and the first holds from 0.
    [[nodiscard]] std::optional<State> at(Channel channel, Duration time) const;
    /// No state is stronger.
    [[nodiscard]] float strongest_dbm() const;
};

/// By sender and receiver as the trace counts them.
using LinkHistories = std::map<std::pair<std::size_t, std::size_t>, LinkHistory>;

/// The links between `nodes`. Nothing if there are more than `limits::measured_links`.
std::optional<LinkHistories> link_histories(const SeriesByEnds& series, const std::set<std::size_t>& nodes);

}  // namespace punctual
