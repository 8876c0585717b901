#include "punctual/planner/trial.hpp"

#include "punctual/planner/packing.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual {

template <>
struct Fields<report::Counts> {
    static auto of(auto& self) {
        auto& [sent, promised, on_time, kept, late_receipts] = self;
        return std::tie(sent, promised, on_time, kept, late_receipts);
    }
};

template <>
struct Fields<report::Change> {
    static auto of(auto& self) {
        auto& [at, state, state_text, reason, cause, blame] = self;
        return std::tie(at, state, state_text, reason, cause, blame);
    }
};

template <>
struct Fields<planner::Findings::Flow> {
    static auto of(auto& self) {
        auto& [counts, alarmed, last, mark, hops, bound] = self;
        return std::tie(counts, alarmed, last, mark, hops, bound);
    }
};

template <>
struct Fields<planner::Findings> {
    static auto of(auto& self) {
        auto& [flows, counts, loops, loops_held, promises_kept, formed_at] = self;
        return std::tie(flows, counts, loops, loops_held, promises_kept, formed_at);
    }
};

template <>
struct Fields<planner::Traffic> {
    static auto of(auto& self) {
        auto& [ways, ways_up, on_air] = self;
        return std::tie(ways, ways_up, on_air);
    }
};

}  // namespace punctual

namespace punctual::planner {
namespace {

struct PackedTrial {
    std::string name;
    Findings findings;
    Buffer admitted;
    Traffic traffic;

    static auto fields(auto& self) { return std::tie(self.name, self.findings, self.admitted, self.traffic); }
};

Duration time_of_forming(const report::Findings& found) {
    std::vector<int> admitted{0};
    for (const report::Moment& moment : found.timeline)
        admitted.push_back(admitted.back() + moment.state_changes[number(report::State::admitted)]);
    const int most = std::ranges::max(admitted);
    return (std::ranges::find_if(admitted, [&](int count) { return 10 * count >= 9 * most; }) - admitted.begin()) *
           found.moment_length;
}

}  // namespace

const report::Change& Trial::obstacle(std::size_t flow) const {
    const Findings::Flow& found = findings.flows[flow];
    return found.mark ? *found.mark : found.last;
}

Trial trial_of(const Plant& plant, const Scenario& scenario, const report::Findings& found) {
    Trial trial{
        .scenario = scenario,
        .findings = {
            {}, found.all.counts, found.loops, found.loops_held, found.breaches.empty(), time_of_forming(found)}};
    for (std::size_t i = 0; i < found.flows.size(); ++i) {
        const report::FlowFindings& flow = found.flows[i];
        trial.findings.flows.push_back(
            {flow.counts, flow.alarmed, flow.last, flow.mark, flow.hops, flow.path ? flow.path->bound : std::nullopt});
        // A flow that opens or closes while it is watched can't be admitted throughout.
        const bool comes_and_goes = !events_of(plant.directory, scenario, i).opens.empty();
        const bool in_vain = flow.never_admitted && flow.last.state == report::State::closed;
        trial.admitted.push_back(flow.held || (comes_and_goes && !flow.mark && !in_vain));
    }
    return trial;
}

std::string packed(const Trial& trial) {
    return pack(PackedTrial{trial.name, trial.findings, {trial.admitted.begin(), trial.admitted.end()}, trial.traffic});
}

Trial unpacked_trial(const std::string& bytes) {
    auto [name, findings, admitted, traffic] = unpack<PackedTrial>(bytes);
    return {std::move(name), {}, std::move(findings), {admitted.begin(), admitted.end()}, std::move(traffic)};
}

double promised_share(const report::Counts& counts) {
    return counts.sent == 0 ? 1 : static_cast<double>(counts.kept) / static_cast<double>(counts.sent);
}

std::set<std::string> lost_loops(const Plant& plant, const Trial& trial) {
    std::set<std::string> loops;
    for (std::size_t i = 0; i < trial.admitted.size(); ++i) {
        const std::string& loop = plant.directory.flows[i].loop;
        if (!trial.admitted[i] && !loop.empty()) loops.insert(loop);
    }
    return loops;
}

}  // namespace punctual::planner
