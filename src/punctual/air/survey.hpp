#pragma once

#include <functional>

#include "punctual/air/air.hpp"

namespace punctual {

struct SurveyedLink {
    RadioPlace from;
    RadioPlace to;
    Channel channel = 0;
    float rssi_dbm = 0;  ///< At full power, averaged over time.
};

/// Visits each link between two devices' radios whose mean strength is at least `least_dbm` and that the air
/// does not ignore, in the order of the plant's devices and channels. Throws BadInput if the plant's trace is bad.
void survey_links(const Plant& plant, double least_dbm, const std::function<void(const SurveyedLink&)>& visit);

/// Two devices that hear each other well enough for a route.
struct UsableLink {
    std::uint32_t one = 0;  ///< The lower place in `Site::devices`.
    std::uint32_t other = 0;
    float delivery = 0;  ///< Roughly, the share of frames that are acknowledged in quiet air, over all channels.
};

/// Each pair once, in rising order. Throws BadInput if the site's trace is bad.
std::vector<UsableLink> usable_links(const Site& site);

/// Throws BadInput if two areas have one PAN id, and a radio of one can receive a frame of the other.
void check_networks(const Site& site);

/// Throws BadInput if a trace that the plant names is bad.
void check_traces(const Plant& plant);

}  // namespace punctual
