#include "punctual/planner/fix.hpp"

#include <fmt/format.h>

#include "punctual/planner/batch.hpp"
#include "punctual/planner/excerpt.hpp"
#include "punctual/planner/siting.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::planner {
namespace {

Scenario judged_part(const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Scenario part = watched(scenario, options).part;
    return with_every_flow(part, {TrueTime{part.score_from}, TrueTime{part.score_until}});
}

/// In a shortfall, a lost loop, a flow of priority 0 or a device out of reach weighs as much as this much of the share.
constexpr double loop_weight = 0.02;
constexpr int gateway_rounds = 4;
constexpr int twin_rounds = 5;
constexpr std::uint64_t most_mendings = 2;

Plant with_devices(Plant plant, Role role, const std::vector<Position>& positions) {
    auto& devices = plant.directory.devices;
    std::set<std::string> taken;
    for (const DeviceEntry& device : devices) taken.insert(folded(device.name));
    int serial = 0;
    for (const Position position : positions) {
        std::string name;
        while (name.empty() || taken.contains(folded(name)))
            name = fmt::format("{}-{}", role == Role::gateway ? "GW" : "RP", ++serial);
        devices.push_back({name, static_cast<Address>(devices.size()), role});
        plant.positions.emplace_back(position);
    }
    return plant;
}

Plant with_site_seed(Plant plant, std::uint64_t step) {
    plant.radio.site_seed += step;
    return plant;
}

std::size_t loops_lost(const Losses& found) {
    std::size_t count = 0;
    for (const Loss& loss : found.losses) count += loss.lost.size();
    return count;
}

/// A repeater beside each relay whose loss costs a loop. One more gateway may stand in for several, so only the dearest
/// gets a twin.
Plant with_twins(Plant plant, const Losses& found) {
    const auto is_gateway = [](const DeviceEntry& device) { return device.role == Role::gateway; };
    bool may_add_gateway = std::cmp_less(std::ranges::count_if(plant.directory.devices, is_gateway), limits::gateways);
    std::vector<Position> taken;
    for (const auto& position : plant.positions) taken.push_back(*position);
    for (const Loss& loss : found.losses) {
        const Role role = is_gateway(plant.directory.devices[loss.device]) ? Role::gateway : Role::repeater;
        if (loss.lost.empty() || taken.size() == limits::devices) continue;
        if (role == Role::gateway && !std::exchange(may_add_gateway, false)) continue;
        taken.push_back(site_twin(taken[loss.device], taken, range_m(plant.radio, 1.5)));
        plant = with_devices(std::move(plant), role, {taken.back()});
    }
    return plant;
}

class Search {
public:
    Search(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options)
        : given_devices_(plant.directory.devices.size()),
          owners_(flow_devices(plant.directory)),
          options_(options),
          whole_(scenario),
          scenario_(judged_part(scenario, options)),
          plant_(plant),
          trial_(run_trials("The plant as it is", {run_of(plant, scenario_)}, options).front()) {
        for (std::size_t i = 0; i < owners_.size(); ++i) {
            const FlowEvents events = events_of(plant.directory, scenario_, i);
            if (events.stops.empty() && events.cut_offs.empty()) {
                counted_.push_back(i);
            } else {
                doomed_loops_.insert(plant.directory.flows[i].loop);
            }
        }
    }

    Fix fix(Aim aim) {
        Fix fix{.before = trial_};
        const RadioSettings given = plant_.radio;
        grow();
        if (aim == Aim::outlast_any_one_loss) fix.losses = add_twins();
        const Plant with_its_twins = plant_;
        std::vector<Proof> unseen;
        for (std::uint64_t round = 0;; ++round) {
            const bool grown =
                plant_.directory.devices.size() > given_devices_ || plant_.radio.gateway_radios != given.gateway_radios;
            if (!grown && !enough()) break;
            unseen = unseen_runs(round, grown && !given.links);
            if (round == most_mendings || !enough() ||
                !mend(std::ranges::max(unseen, {}, [&](const Proof& proof) { return shortfall(proof.trial); })))
                break;
        }
        const bool was_mended = plant_.positions.size() != with_its_twins.positions.size() ||
                                plant_.radio.gateway_radios != with_its_twins.radio.gateway_radios;
        if (fix.losses && was_mended) fix.losses = losses_of(plant_);
        fix.plant = plant_;
        fix.enough = enough();
        fix.sturdy = std::ranges::all_of(unseen, [&](const Proof& proof) { return shortfall(proof.trial) == 0; });
        fix.proofs.push_back({given.site_seed, trial_});
        fix.proofs.insert(fix.proofs.end(), unseen.begin(), unseen.end());
        return fix;
    }

private:
    /// Flows' devices, as the calm plant shows them under its own site seed and two others.
    struct Survey {
        std::set<std::size_t> stranded;
        std::size_t troubles = 0;  ///< Flows, summed over the seeds.
        std::size_t own_troubles = 0;
    };

    void grow() {
        const bool modelled = !plant_.radio.links;
        if (modelled && !enough()) add_repeaters();
        if (!enough()) add_radios();
        for (int round = 0; modelled && round < gateway_rounds && !enough(); ++round) {
            if (!add_gateways()) break;
        }
    }

    [[nodiscard]] Losses losses_of(const Plant& plant) const {
        return find_losses(plant, whole_ ? std::optional(run_of(plant, *whole_).scenario) : std::nullopt, options_);
    }

    /// Takes the plant that loses the fewest loops, and gives its losses. A round may gain nothing by itself, as when a
    /// loop depends on two gateways, so the next builds on it all the same.
    Losses add_twins() {
        Losses best = losses_of(plant_);
        Plant plant = plant_;
        Losses last = best;
        for (int round = 0; round < twin_rounds && !plant.radio.links && loops_lost(last) > 0; ++round) {
            const std::size_t devices = plant.positions.size();
            plant = with_twins(std::move(plant), last);
            if (plant.positions.size() == devices) break;
            last = losses_of(plant);
            // A loop that is not whole even without a loss counts in no loss.
            if (loops_lost(last) >= loops_lost(best) ||
                lost_loops(plant, last.intact).size() > lost_loops(plant_, best.intact).size())
                continue;
            Trial trial = run_trials("With twins", {run_of(plant, scenario_)}, options_).front();
            if (shortfall(trial) > (enough() ? 0 : shortfall(trial_) + share_scatter)) continue;
            plant_ = plant;
            trial_ = std::move(trial);
            best = last;
        }
        return best;
    }

    /// Two runs with seeds that no survey and no earlier round has had. What was added must also suit `other_sites`.
    [[nodiscard]] std::vector<Proof> unseen_runs(std::uint64_t round, bool other_sites) const {
        std::vector<Run> runs;
        for (const std::uint64_t step : {3 + 4 * round, 4 + 4 * round}) {
            runs.push_back(run_of(with_site_seed(plant_, other_sites ? step : 0), scenario_));
            runs.back().scenario.seed += step;
        }
        const std::vector<Trial> trials = run_trials("Other seeds", runs, options_);
        std::vector<Proof> proofs;
        for (std::size_t i = 0; i < runs.size(); ++i) proofs.push_back({runs[i].plant.radio.site_seed, trials[i]});
        return proofs;
    }

    /// Neither the real site's shadowing nor its luck is known, so the plant gets what this other run needs too.
    /// False if that is nothing, or nothing helps, or it would spoil the plant under its own seed.
    bool mend(const Proof& other) {
        if (shortfall(other.trial) == 0) return false;
        Search there = *this;
        there.plant_.radio.site_seed = other.site_seed;
        there.scenario_.seed = other.trial.scenario.seed;
        there.trial_ = other.trial;
        there.grow();
        if (shortfall(there.trial_) >= shortfall(other.trial)) return false;
        there.plant_.radio.site_seed = plant_.radio.site_seed;
        Trial own = run_trials("The plant's own seeds", {run_of(there.plant_, scenario_)}, options_).front();
        if (shortfall(own) > 0) return false;
        plant_ = there.plant_;
        trial_ = std::move(own);
        return true;
    }

    /// A `loss` event that names no device applies to new ones too.
    [[nodiscard]] Run run_of(const Plant& plant, Scenario scenario) const {
        for (Event& event : scenario.events) {
            auto* loss = std::get_if<event::Loss>(&event.what);
            if (loss == nullptr || loss->devices.size() != given_devices_) continue;
            for (std::size_t i = given_devices_; i < plant.directory.devices.size(); ++i) loss->devices.push_back(i);
        }
        return {"fix", plant, std::move(scenario)};
    }

    [[nodiscard]] bool breaks_loop(const Trial& trial, std::size_t flow) const {
        const std::string& loop = plant_.directory.flows[flow].loop;
        return !trial.admitted[flow] && !loop.empty() && !doomed_loops_.contains(loop);
    }

    /// What it weighs that a flow is not admitted, apart from its loop. A slow flow hardly shows in the share.
    [[nodiscard]] double weight_of(const Trial& trial, std::size_t flow) const {
        if (trial.admitted[flow]) return 0;
        const FlowEntry& entry = plant_.directory.flows[flow];
        const bool grave = entry.spec.priority == 0 || trial.obstacle(flow).cause == "never_heard";
        return (grave && !breaks_loop(trial, flow) ? loop_weight : 0) + 1 / static_cast<double>(counted_.size());
    }

    [[nodiscard]] double share(const Trial& trial) const {
        report::Counts counts;
        for (const std::size_t i : counted_) counts += trial.findings.flows[i].counts;
        return promised_share(counts);
    }

    /// 0 for a plant that needs nothing.
    [[nodiscard]] double shortfall(const Trial& trial) const {
        std::set<std::string> loops;
        double flows = 0;
        for (const std::size_t i : counted_) {
            if (breaks_loop(trial, i)) loops.insert(plant_.directory.flows[i].loop);
            flows += weight_of(trial, i);
        }
        return std::max(0.0, enough_share - share(trial)) + loop_weight * static_cast<double>(loops.size()) + flows;
    }

    [[nodiscard]] bool enough() const { return shortfall(trial_) == 0; }

    /// Takes the first of `plants`, which are in order of price, that is enough or about as good as the best.
    /// False if none is worth having.
    bool choose(std::string_view batch, const std::vector<Plant>& plants) {
        std::vector<Run> runs;
        runs.reserve(plants.size());
        for (const Plant& plant : plants) runs.push_back(run_of(plant, scenario_));
        const std::vector<Trial> trials = run_trials(batch, runs, options_);
        double best = shortfall(trial_);
        for (const Trial& trial : trials) best = std::min(best, shortfall(trial));
        const double bar = best == 0 ? 0 : std::min(best + share_scatter, shortfall(trial_) - share_scatter);
        for (std::size_t i = 0; i < trials.size(); ++i) {
            if (shortfall(trials[i]) > bar) continue;
            plant_ = plants[i];
            trial_ = trials[i];
            return true;
        }
        return false;
    }

    /// In an alarm, congestion looks like bad links. So this is without it, but with walls and whatever else lasts.
    [[nodiscard]] Survey survey(const Plant& plant) const {
        Scenario lasting = scenario_;
        lasting.events = lasting_conditions(scenario_);
        const Scenario calm = excerpt(lasting, 0s, quiet_watch, full_settling);
        std::vector<Run> runs;
        for (const std::uint64_t step : {0, 1, 2}) runs.push_back(run_of(with_site_seed(plant, step), calm));
        const std::vector<Trial> trials = run_trials("Reach", runs, options_);
        Survey found;
        for (const Trial& trial : trials) {
            for (const std::size_t i : counted_) {
                if (trial.admitted[i]) continue;
                found.stranded.insert(owners_[i]);
                ++found.troubles;
                found.own_troubles += &trial == &trials.front() ? 1 : 0;
            }
        }
        return found;
    }

    [[nodiscard]] std::vector<Position> repeaters_for(const Plant& plant, const Survey& found, double scale) const {
        const std::set<std::size_t> owners(owners_.begin(), owners_.end());
        std::vector<Position> sound;
        std::vector<Position> stranded;
        for (std::size_t i = 0; i < plant.positions.size(); ++i) {
            // Nothing tells whether one of the plant's own repeaters is in reach.
            const bool known =
                owners.contains(i) || i >= given_devices_ || plant.directory.devices[i].role == Role::gateway;
            if (known) (found.stranded.contains(i) ? stranded : sound).push_back(*plant.positions[i]);
        }
        // So close that a link which shadowing spoils can usually be jumped.
        return site_repeaters(sound, stranded, scale * range_m(plant.radio, 1.5), scale * range_m(plant.radio, 3));
    }

    void add_repeaters() {
        Plant plant = plant_;
        Survey found = survey(plant);
        if (found.own_troubles == 0) return;
        for (const double scale : {1.0, 0.6}) {
            const std::vector<Position> sites = repeaters_for(plant, found, scale);
            if (sites.empty() || plant.positions.size() + sites.size() > limits::devices) continue;
            Plant denser = with_devices(plant, Role::repeater, sites);
            Survey then = survey(denser);
            if (4 * then.troubles > 3 * found.troubles) continue;
            plant = std::move(denser);
            found = std::move(then);
        }
        if (plant.positions.size() > plant_.positions.size()) choose("With repeaters", {plant});
    }

    void add_radios() {
        std::vector<Plant> plants;
        for (const std::size_t radios : {2, 4, 6, 8, 12}) {
            if (radios <= plant_.radio.gateway_radios || radios > plant_.radio.hardware.channels.size()) continue;
            plants.emplace_back(plant_).radio.gateway_radios = radios;
        }
        choose("With more radios", plants);
    }

    [[nodiscard]] std::vector<Need> needs() const {
        const auto sent = static_cast<double>(std::max<std::uint64_t>(1, trial_.findings.counts.sent));
        const bool short_of_share = promised_share(trial_.findings.counts) < enough_share;
        std::vector<Need> needs;
        for (const std::size_t i : counted_) {
            const report::Counts& counts = trial_.findings.flows[i].counts;
            const double weight = (short_of_share ? static_cast<double>(counts.sent - counts.kept) / sent : 0) +
                                  (breaks_loop(trial_, i) ? loop_weight : 0) + weight_of(trial_, i);
            if (weight > 0) needs.push_back({*plant_.positions[owners_[i]], weight});
        }
        return needs;
    }

    bool add_gateways() {
        std::vector<Position> lasting;
        std::size_t gateways = 0;
        for (std::size_t i = 0; i < plant_.positions.size(); ++i) {
            if (plant_.directory.devices[i].role != Role::gateway) continue;
            ++gateways;
            if (std::ranges::none_of(scenario_.events, [&](const Event& event) { return stops(event, i); }))
                lasting.push_back(*plant_.positions[i]);
        }
        const auto sites = site_gateways(lasting, needs(), std::min<std::size_t>(4, limits::gateways - gateways));
        std::vector<Plant> plants;
        for (auto end = sites.begin(); end != sites.end();) {
            plants.push_back(with_devices(plant_, Role::gateway, {sites.begin(), ++end}));
        }
        return choose("With more gateways", plants);
    }

    std::size_t given_devices_;
    DeviceIndexes owners_;
    const PlanOptions& options_;
    std::optional<Scenario> whole_;
    Scenario scenario_;    ///< The part that is judged.
    FlowIndexes counted_;  ///< All but those whose device the scenario stops or cuts off.
    std::set<std::string> doomed_loops_;
    Plant plant_;  ///< The best so far.
    Trial trial_;  ///< Of `plant_`.
};

}  // namespace

Fix find_fix(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options, Aim aim) {
    return Search(plant, scenario, options).fix(aim);
}

}  // namespace punctual::planner
