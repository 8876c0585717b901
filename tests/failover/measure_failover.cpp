// measure_failover PLANT SCENARIO [SEED...]
//
// Measures what the death of one gateway, the scenario's first power_off, costs. Fails if a message that another
// gateway heard missed in replication, or if under 95% of the dead one's flows that have another feasible path and
// budget left are admitted 5 s later. The seeds are judged together. It fails too if any run breaks a rule of the
// swarm's ledger.
#include <fmt/format.h>

#include <set>

#include "gateway_watch.hpp"
#include "punctual/swarm/owed_budget.hpp"
#include "punctual/swarm/witness.hpp"

namespace punctual::failover {
namespace {

constexpr Duration time_to_return = 5s;
constexpr Duration watched = 20s;
// Long enough for the fate of every message that was watched to be known.
constexpr Duration settling = 5s;
// Which of the marginal flows one run holds is a matter of chance.
constexpr std::array<std::uint64_t, 3> other_seeds{101, 102, 103};

std::vector<Event>::iterator death_in(Scenario& scenario) {
    const auto death = std::ranges::find_if(
        scenario.events, [](const Event& event) { return std::holds_alternative<event::PowerOff>(event.what); });
    if (death == scenario.events.end()) throw BadInput("the scenario has no power_off");
    return death;
}

/// A simulation up to 25 s after `died`, and what became of every message in it.
struct Run {
    Run(const swarm::Trial& trial, std::size_t victim, TrueTime died)
        : ledger(trial.plant.directory, failures),
          watch(trial.plant.directory, victim, {died, died + watched}, ledger) {
        std::optional<sim::Simulation> simulation;
        swarm::Witness witness(ledger, [&] { return simulation->now(); });
        const sim::Options options{
            .device_program = witness.watch(trial.options.device_program),
            .control_program = witness.watch(swarm::Party::primary, trial.options.control_program),
            .taps = {&ledger, &watch},
            .row_sinks = {&states},
            .drop_sinks = {&watch}};
        simulation.emplace(trial.plant, trial.scenario, options).run_until(died + watched + settling);
        simulation.reset();
        if (!failures.kinds.empty())
            throw std::runtime_error(fmt::format("seed {} broke a promise:\n{}", trial.scenario.seed, failures.text()));
    }

    swarm::Failures failures;
    swarm::Ledger ledger;
    swarm::StateLog states;
    GatewayWatch watch;
};

/// The flows that have another feasible path: under the same load and with the gateway never there, most runs have q of
/// their messages on time. Marks play no part in that, or a controller could pass by admitting less.
std::set<FlowId> feasible_flows(swarm::Trial trial, std::size_t victim, TrueTime died) {
    const auto death = death_in(trial.scenario);
    death->at = 0s;
    death->lasts.reset();
    std::map<FlowId, std::size_t> runs_met;
    std::set<FlowId> flows;
    for (const std::uint64_t seed : other_seeds) {
        trial.scenario.seed = seed;
        const Run run(trial, victim, died);
        for (const FlowEntry& flow : trial.plant.directory.flows) {
            double sent = 0;
            double on_time = 0;
            for (const swarm::Ledger::Message& message : run.ledger.messages(flow.spec.id)) {
                if (!Span{died, died + watched}.holds(message.sent)) continue;
                sent += 1;
                on_time += swarm::on_time(flow.spec, message) ? 1 : 0;
            }
            if (sent > 0 && on_time >= flow.spec.q * sent && 2 * ++runs_met[flow.spec.id] > other_seeds.size())
                flows.insert(flow.spec.id);
        }
    }
    return flows;
}

struct Counts {
    int its_flows = 0;
    int of_all_back = 0;
    int feasible = 0;
    int owed = 0;  ///< Feasible, and with budget left.
    int back = 0;
    int stayed = 0;
    int heard = 0;
    int missed_in_replication = 0;
    int expired_in_a_sync = 0;  ///< No gateway can be quicker than two disks.

    [[nodiscard]] bool are_back() const { return static_cast<double>(back) / std::max(1, owed) >= 0.95; }
};

void count_replication(const Run& run, const Directory& directory, Counts& counts) {
    int waited_needlessly = 0;
    for (const auto& [key, stay] : run.watch.stays) {
        const FlowSpec& flow = directory.flows[number(key.first)].spec;
        const swarm::Ledger::Message& message = run.ledger.messages(flow.id)[key.second];
        ++counts.heard;
        if (swarm::on_time(flow, message)) continue;
        if (stay.waited_needlessly()) {
            ++waited_needlessly;
        } else if (Span{stay.copied, stay.passed_on}.holds(message.sent + flow.deadline)) {
            ++counts.expired_in_a_sync;
        }
    }
    counts.missed_in_replication += std::max(waited_needlessly, run.watch.given_up);
}

void play(const swarm::Trial& trial, std::size_t victim, TrueTime died, const std::set<FlowId>& feasible,
          Counts& counts) {
    const Directory& directory = trial.plant.directory;
    const TrueTime due = died + time_to_return;
    const Span afterwards{due, died + watched};
    const Run run(trial, victim, died);
    const auto& [failures, ledger, states, watch] = run;
    count_replication(run, directory, counts);
    int not_back = 0;
    for (const auto& [flow, lean] : watch.leaning) {
        if (lean <= 0 || !states.admitted(flow, died)) continue;
        const FlowEntry& entry = directory.flows[number(flow)];
        const bool back = states.admitted(flow, due);
        ++counts.its_flows;
        counts.of_all_back += back ? 1 : 0;
        not_back += back ? 0 : 1;
        if (!feasible.contains(flow)) continue;
        ++counts.feasible;
        if (!back && !swarm::has_budget_left(trial, entry.spec, ledger, states, due)) continue;
        ++counts.owed;
        counts.back += back ? 1 : 0;
        counts.stayed += states.admissions(flow, afterwards) == Spans{afterwards} ? 1 : 0;
        if (!back) fmt::print("seed {}: {} is {}\n", trial.scenario.seed, entry.name, states.cause(flow, due));
    }
    fmt::print("on seed {}, {} of all its flows are not back\n", trial.scenario.seed, not_back);
}

/// Returns whether replication cost nothing.
bool report(const Counts& counts) {
    const auto share = [&](int flows) { return static_cast<double>(flows) / std::max(1, counts.owed); };
    fmt::print("the gateway had {} admitted flows, of which {} are admitted 5 s later\n", counts.its_flows,
               counts.of_all_back);
    fmt::print("{} have another feasible path, and {} of those budget left\n", counts.feasible, counts.owed);
    fmt::print("of those, admitted 5 s later: {:.1f}%, and from then until 20 s: {:.1f}%\n", 100 * share(counts.back),
               100 * share(counts.stayed));
    fmt::print("missed in replication: {} of {} that another gateway heard; {} more expired while two disks synced\n",
               counts.missed_in_replication, counts.heard, counts.expired_in_a_sync);
    return counts.heard > 0 && counts.missed_in_replication == 0;
}

}  // namespace
}  // namespace punctual::failover

int main(int argc, char** argv) try {
    using namespace punctual;
    if (argc < 3) {
        fmt::print(stderr, "usage: measure_failover PLANT SCENARIO [SEED...]\n");
        return 2;
    }
    swarm::Trial trial{load_plant(argv[1])};
    trial.scenario = load_scenario(argv[2], trial.plant);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs yet.
    const Event death = *failover::death_in(trial.scenario);
    const TrueTime died{death.at};
    const std::size_t victim = std::get<event::PowerOff>(death.what).devices.at(0);
    const std::set<FlowId> feasible = failover::feasible_flows(trial, victim, died);
    failover::Counts counts;
    for (int i = 3; i < std::max(argc, 4); ++i) {
        if (i < argc) trial.scenario.seed = std::stoull(argv[i]);
        failover::play(trial, victim, died, feasible, counts);
    }
    return failover::report(counts) && counts.are_back() ? 0 : 1;
} catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
}
