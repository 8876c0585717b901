#pragma once

#include <array>
#include <vector>

#include "punctual/core/few.hpp"
#include "punctual/mesh/plan/radio_id.hpp"
#include "punctual/radio/radio.hpp"

// What the nodes have measured of their links, over the air. It is all that the scheduler knows of the site.
namespace punctual::mesh {

/// One value for each of the channels 11 to 26. Those outside the plant's band mean nothing.
template <class Value>
struct ByChannel {
    std::array<Value, 16> values{};

    Value& operator[](Channel channel) { return values.at(channel - 11); }
    const Value& operator[](Channel channel) const { return values.at(channel - 11); }
    bool operator==(const ByChannel&) const = default;
};

/// A neighbour as one radio has heard it. A gateway's radios take turns at its beacons, so they are heard as one.
struct HeardLink {
    Address from{};
    /// The mean at full power, with the noise taken off, and corrected for the beacons that were too weak to be heard.
    ByChannel<float> signal_dbm;
    /// The share that arrived of the beacons that the signal and the crowd should have let through. It is 1 on a link
    /// whose signal tells the whole story.
    float delivery = 1;
    bool is_two_way = false;  ///< It has answered a call, so the link works although its own report may lack it.

    bool operator==(const HeardLink&) const = default;
};

struct RadioSurvey {
    RadioId at;
    ByChannel<float> noise_dbm;    ///< With foreign interference, and without the mesh's own frames.
    std::vector<HeardLink> heard;  ///< Not all that are audible: tables are small, and parts of a report get lost.

    bool operator==(const RadioSurvey&) const = default;
};

/// In the order of `at`. A link may be told of by either end or by both, and a device whose own report was lost may
/// still have been heard by others.
using Survey = std::vector<RadioSurvey>;

/// A change of noise that is worth a report: about twice a fade's deviation, which a usual link's margin can't spare.
inline constexpr float notable_noise_db = 6;

/// A `HeardLink::delivery` up to this is more than bad luck, if most of a node's links have it.
inline constexpr float lossy_delivery = 0.87F;

/// One beacon that was heard after the survey.
struct Sighting {
    Address from{};
    Channel channel = 0;
    float dbm = 0;
};

/// A planned link that has broken since the survey, and has not been seen to mend.
struct LinkLoss {
    Address neighbour{};
    bool is_used = false;  ///< The running plan still relies on it.

    bool operator==(const LinkLoss&) const = default;
};
using LinkLosses = Few<LinkLoss, 7>;

}  // namespace punctual::mesh
