#pragma once

#include <set>

#include "stories/story.hpp"

namespace punctual {

/// Loses what no scenario event can, and counts the frames with messages on each link.
class Links : public Story {
protected:
    using Link = std::pair<std::size_t, std::size_t>;  ///< From, to.

    void on_transmit(TrueTime /*now*/, RadioPlace place, const Transmission& transmission) override {
        const std::size_t to = number(transmission.frame.destination);
        destinations_[{place.device, place.radio}] = to;
        if (transmission.message_bytes > 0) ++frames[{place.device, to}];
    }

    void on_transmit_done(TrueTime /*now*/, RadioPlace place, TransmitResult& result) override {
        const std::size_t to = destinations_[{place.device, place.radio}];
        const bool lost = dead.contains({place.device, to}) || dead.contains({to, place.device}) ||
                          ((place.device == loses_half_its_acks || to == loses_half_its_acks) && random.chance(0.5));
        if (lost && result.outcome == TransmitResult::Outcome::acknowledged) {
            result = {TransmitResult::Outcome::no_ack, result.transmissions, result.started_at};
        }
    }

    bool on_frame(TrueTime /*now*/, RadioPlace place, Reception& reception) override {
        return !dead.contains({number(reception.frame.source), place.device});
    }

    [[nodiscard]] double arrivals(std::size_t gateway) {
        return static_cast<double>(run().simulation().gateway(gateway).gateway().counters().arrivals);
    }

    std::set<Link> dead;
    std::optional<std::size_t> loses_half_its_acks;
    std::map<Link, double> frames;

private:
    std::map<std::pair<std::size_t, std::size_t>, std::size_t> destinations_;
};

}  // namespace punctual
