#pragma once

#include "punctual/planner/trial.hpp"

namespace punctual::planner {

/// A pair <D, q>, and perhaps a slower pace.
struct Terms {
    Duration deadline{};
    double q = 0;
    std::optional<Duration> min_period;  ///< It holds in alarms too, and lengthens a usual period that is shorter.

    bool operator==(const Terms&) const = default;
    static auto fields(auto& self) { return std::tie(self.deadline, self.q, self.min_period); }
};

/// Weaker terms for flows that a plan did not admit, and what comes of taking them all.
struct Offers {
    std::vector<std::optional<Terms>> terms;  ///< For each flow.
    std::vector<Trial> trials;                ///< The plan's own runs, on those terms. Empty if none was found.
    std::size_t in_vain = 0;                  ///< Flows that asked for less in `trials` too, and were not admitted.
    bool withdrawn = false;                   ///< `trials` were worse than the plan's, so no terms are offered.
};

/// As for a trial.
std::string packed(const Offers& offers);
Offers unpacked_offers(const std::string& bytes);

/// False for a cause that no terms would mend, such as a device that can't be heard.
bool depends_on_terms(std::string_view cause);

/// Terms to try for a flow that was not admitted on its own, for this cause, the nearest first.
std::vector<Terms> terms_to_try(const FlowSpec& flow, std::string_view cause, std::optional<Duration> bound);

/// Likewise, slower paces on its own <D, q>. There are none unless the cause is one of load. `pace` is the shortest
/// period at which it was tried.
std::vector<Terms> rates_to_try(const FlowSpec& flow, std::string_view cause, Duration pace);

/// A flow that sends only a few messages while it is watched would be admitted for want of evidence. So no rate is
/// offered against load at a longer period than this.
Duration longest_period_to_try(const Trial& trial);

/// The least watchdog that a valve may have on these terms, if its row sets a shorter one.
std::optional<Duration> longer_watchdog(const Plant& plant, std::size_t flow, const Terms& terms);

Plant with_terms(Plant plant, const std::vector<std::optional<Terms>>& terms);
/// The flows that are slower in `offered` than in `plant` keep to that in the alarms.
Scenario at_offered_rates(Scenario scenario, const Plant& plant, const Plant& offered);

/// Keeps of `terms` what holds when the plan is made again with them, and nothing if that leaves the plant worse off.
/// `run` makes the same runs as gave `before`, of another plant.
Offers confirm_offers(const Plant& plant, const std::vector<Trial>& before, std::vector<std::optional<Terms>> terms,
                      const std::function<std::vector<Trial>(const Plant&)>& run);

}  // namespace punctual::planner
