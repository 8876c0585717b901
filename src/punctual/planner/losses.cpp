#include "punctual/planner/losses.hpp"

#include <nlohmann/json.hpp>

#include "punctual/planner/batch.hpp"
#include "punctual/planner/excerpt.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::planner {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Loss, device, lost, interrupted, share)

namespace {

/// Enough to give a second run other draws.
constexpr Duration second_delay = 1s;

/// For every gateway, and every relay of a loop that is whole: the loops whose ways lead through it.
std::map<std::size_t, std::set<std::string>> loops_by_device(const Plant& plant, const Trial& intact) {
    const auto broken = lost_loops(plant, intact);
    std::map<std::size_t, std::set<std::string>> loops;
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) {
        if (plant.directory.devices[i].role == Role::gateway) loops[i];
    }
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
        const std::string& loop = plant.directory.flows[i].loop;
        if (loop.empty() || broken.contains(loop)) continue;
        for (const DeviceIndexes* way : {&intact.traffic.ways[i], &intact.traffic.ways_up[i]}) {
            for (const std::size_t hop : std::span(*way).subspan(1)) loops[hop].insert(loop);
        }
    }
    return loops;
}

/// A plant that is run up to the moment of the loss, from which each loss branches off.
class LossTrials {
public:
    LossTrials(const Plant& plant, const Scenario& scenario, const PlanOptions& options)
        : plant_(plant), options_(options), trunk_({"intact", plant, scenario}, options) {
        trunk_.grow(scenario.score_from + loss_delay);
        Batch batch("The whole plant", options);
        batch.start(trunk_, "intact", scenario);
        intact_ = batch.trial(0);
    }

    /// The run without a loss.
    [[nodiscard]] const Trial& intact() const { return intact_; }

    std::vector<Loss> lose(std::string_view batch, const DeviceIndexes& devices, Duration delay) {
        const auto branch = [&](std::size_t i) {
            return trunk_.play([&](sim::Simulation& simulation) {
                return nlohmann::json(watch(simulation, devices[i], delay)).dump();
            });
        };
        const auto tell = [&](std::size_t done) {
            options_.progress(batch, static_cast<double>(done) / static_cast<double>(devices.size()));
        };
        if (!devices.empty()) tell(0);
        std::vector<Loss> losses;
        for (const std::string& text : sim::run_branches(devices.size(), options_.jobs, branch, tell))
            losses.push_back(nlohmann::json::parse(text).get<Loss>());
        return losses;
    }

private:
    Loss watch(sim::Simulation& simulation, std::size_t device, Duration delay) const {
        // The trunk has stopped just before the loss.
        simulation.run_for(1us);
        const TrueTime end{simulation.scenario().score_until};
        simulation.run_for(std::min(delay, (end - simulation.now()) / 2));
        const TrueTime from = simulation.now();
        simulation.station(device).power_off();
        // A loop may hold on a weak path at first, so the whole time is watched. Even a short watch lasts until the
        // messages of the share's time have arrived or expired.
        simulation.run_until(std::clamp(from + 2 * share_watch, end, end + closing_silence));
        Loss loss = cost_of(device, trial_of(plant_, simulation.scenario(), simulation.findings({from, end})));
        loss.share = promised_share(simulation.findings({from, std::min(from + share_watch, end)}).all.counts);
        return loss;
    }

    [[nodiscard]] Loss cost_of(std::size_t device, const Trial& without) const {
        const auto& flows = plant_.directory.flows;
        std::set<std::string> ignored = lost_loops(plant_, intact_);
        for (const FlowEntry& flow : flows) {
            if (flow.spec.device == plant_.directory.devices[device].address) ignored.insert(flow.loop);
        }
        Loss loss{.device = device};
        for (std::size_t i = 0; i < flows.size(); ++i) {
            if (without.admitted[i] || flows[i].loop.empty() || ignored.contains(flows[i].loop)) continue;
            (without.findings.flows[i].last.is_mark() ? loss.lost : loss.interrupted).insert(flows[i].loop);
        }
        std::erase_if(loss.interrupted, [&](const std::string& loop) { return loss.lost.contains(loop); });
        return loss;
    }

    const Plant& plant_;
    const PlanOptions& options_;
    Trunk trunk_;
    Trial intact_;
};

/// Returns whether there were any others.
bool keep_only(Loss& loss, const std::set<std::string>& loops) {
    const auto other = [&](const std::string& loop) { return !loops.contains(loop); };
    return std::erase_if(loss.lost, other) + std::erase_if(loss.interrupted, other) > 0;
}

}  // namespace

Losses find_losses(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Scenario whole = scenario.value_or(Scenario{});
    Scenario part =
        excerpt(whole, moment_of_interest(whole), loss_delay + options.watch.value_or(loss_watch), full_settling);
    const TrueTime loss_time{part.score_from + loss_delay};
    part = with_every_flow(part, {loss_time, loss_time + 1us});
    // A flow that closed would seem to have recovered.
    for (Event& event : part.events) {
        if (std::holds_alternative<event::Open>(event.what)) event.lasts.reset();
    }
    part.seed = options.seed;
    LossTrials trials(plant, part, options);
    Losses found{trials.intact()};

    auto explained = loops_by_device(plant, found.intact);
    DeviceIndexes devices;
    for (const auto& [device, loops] : explained) devices.push_back(device);
    found.losses = trials.lose("One loss at a time", devices, 0s);

    // Near a plant's limit, any change makes some loops fall by chance. So one that does not lead through the lost
    // device must fall in a second run too.
    DeviceIndexes doubtful;
    for (Loss loss : found.losses) {
        if (keep_only(loss, explained[loss.device])) doubtful.push_back(loss.device);
    }
    for (const Loss& again : trials.lose("Losses that cost distant loops, again", doubtful, second_delay)) {
        explained[again.device].insert(again.lost.begin(), again.lost.end());
        explained[again.device].insert(again.interrupted.begin(), again.interrupted.end());
    }
    for (Loss& loss : found.losses) keep_only(loss, explained[loss.device]);

    std::ranges::stable_sort(found.losses, std::greater{}, [](const Loss& loss) {
        return std::pair{loss.lost.size(), loss.interrupted.size()};
    });
    return found;
}

}  // namespace punctual::planner
