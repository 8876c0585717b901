#pragma once

#include <map>

#include "punctual/air/span.hpp"
#include "punctual/report/run_figures.hpp"
#include "punctual/sim/addressees.hpp"
#include "punctual/sim/tap.hpp"

namespace punctual::sim {

/// Counts the unicast frames that each link is asked to carry in the scored seconds, for the map of a record.
class LinkCounter final : public Tap {
public:
    LinkCounter(const Plant& plant, const Scenario& scenario)
        : scored_(scored_span(scenario)), addressees_(plant.directory), senders_(plant.directory.devices.size()) {}

    [[nodiscard]] bool wants_hops(TrueTime /*now*/) const override { return false; }
    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override {
        const Frame& frame = transmission.frame;
        if (!scored_.holds(now) || frame.destination == broadcast) return;
        ++senders_[place.device][{frame.source, addressees_.node_of(frame.destination)}];
    }

    [[nodiscard]] std::vector<LinkLoad> loads() const {
        std::vector<LinkLoad> loads;
        for (const auto& links : senders_) {
            for (const auto& [ends, frames] : links) loads.push_back({ends.first, ends.second, frames});
        }
        return loads;
    }

private:
    Span scored_;
    Addressees addressees_;
    std::vector<std::map<std::pair<Address, Address>, std::uint64_t>> senders_;
};

}  // namespace punctual::sim
