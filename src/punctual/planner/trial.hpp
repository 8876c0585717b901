#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "punctual/mesh/station_config.hpp"
#include "punctual/planner/traffic.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/report/findings.hpp"
#include "punctual/sim/cores.hpp"

namespace punctual::planner {

inline constexpr Duration quiet_watch = 15s;
/// By then every flow is decided, and so has a reason if it is refused.
inline constexpr Duration full_settling = 60s;
/// A plant, or a cell, carries its load if this share of the messages is promised and on time.
inline constexpr double enough_share = 0.97;
/// Two shares that differ by less than this are within the scatter of runs.
inline constexpr double share_scatter = 0.01;

struct PlanOptions {
    std::uint64_t seed = 1;
    /// How long a flow must stay admitted. Without it, `quiet_watch` when quiet, and all of a scenario's scored
    /// seconds.
    std::optional<Duration> watch;
    bool headroom = true;
    std::size_t jobs = 2;  ///< Cores to use. No answer depends on it.
    std::shared_ptr<sim::Cores> cores = std::make_shared<sim::Cores>(jobs);
    /// Told how far each batch of runs has come, from 0 to 1.
    std::function<void(std::string_view batch, double done)> progress = [](std::string_view, double) {};
};

struct Run {
    std::string name;
    Plant plant;
    Scenario scenario;
};

/// What the planner reads of `report::Findings`, under the same names.
struct Findings {
    struct Flow {
        report::Counts counts;
        bool alarmed = false;
        report::Change last;
        std::optional<report::Change> mark;
        std::uint8_t hops = 0;
        std::optional<Duration> bound;  ///< The last that was stated.
    };

    std::vector<Flow> flows;
    report::Counts counts;  ///< Of all flows.
    std::uint64_t loops = 0;
    std::uint64_t loops_held = 0;
    bool promises_kept = true;
    Duration formed_at{};  ///< By then the cold start had admitted nine in ten of the flows that it ever did.
};

/// One simulated run of a plant.
struct Trial {
    std::string name;
    Scenario scenario;  ///< As it was run.
    Findings findings;
    std::vector<bool> admitted;  ///< For each flow: it was admitted for as long as it was watched.
    Traffic traffic;

    [[nodiscard]] double watched_s() const { return to_seconds(scenario.score_until - scenario.score_from); }
    [[nodiscard]] std::size_t count_admitted() const {
        return static_cast<std::size_t>(std::ranges::count(admitted, true));
    }
    /// Why a flow was not admitted: its dearest mark, or else the state that it was left in.
    [[nodiscard]] const report::Change& obstacle(std::size_t flow) const;
};

/// The scenario's run, by what was found of it. It has no name and no traffic.
Trial trial_of(const Plant& plant, const Scenario& scenario, const report::Findings& found);

/// For a trial that comes from another process. The bytes leave its scenario out.
std::string packed(const Trial& trial);
Trial unpacked_trial(const std::string& bytes);

/// Promised and on time, of those sent; 1 if none was.
double promised_share(const report::Counts& counts);

/// The loops with a flow that was not admitted throughout.
std::set<std::string> lost_loops(const Plant& plant, const Trial& trial);

}  // namespace punctual::planner
