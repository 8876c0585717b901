#include "stories/story.hpp"

#include "support/first_seed.hpp"

namespace punctual {

Story::Story() {
    RadioSettings& radio = builder_.plant.radio;
    radio.path_loss_exponent = 8;
    radio.shadowing_db = 0;
    radio.channel_spread_db = 1;
    trial.scenario.seed = first_seed();
    random = Random(trial.scenario.seed);
    trial.options.taps.push_back(this);
    trial.options.row_sinks.push_back(this);
}

Position Story::at_steps(double x, double y) {
    constexpr double step_m = 3.6;  // 84.5 dB, against 108.6 dB for two steps.
    return {x * step_m, y * step_m};
}

FlowId Story::flow(double x, double y, const FlowSpec& spec) {
    const Role role = spec.direction == Direction::up ? Role::sensor : Role::actuator;
    return static_cast<FlowId>(builder_.add_flow(builder_.add_device(role, at_steps(x, y)), spec));
}

void Story::two_gateways() {
    gateway(0, 0);
    gateway(0, 0);
}

std::vector<FlowId> Story::grid(int side) {
    const int last = side - 1;
    gateway(0, 0);
    gateway(last, 0);
    gateway(0, last);
    std::vector<FlowId> flows;
    for (int x = 0; x < side; ++x) {
        for (int y = 0; y < side; ++y) {
            if (x * y == 0 && (x + y) % last == 0) continue;
            flows.push_back(flow(x, y, flows.size() % 5 == 4 ? command : reading));
        }
    }
    return flows;
}

void Story::happens(Duration at, Duration lasts, decltype(Event::what) what) {
    trial.scenario.events.push_back({at, lasts, std::move(what)});
}

sim::Simulation& Story::begin(Duration duration) {
    trial.plant = builder_.plant;
    trial.scenario.duration = duration;
    trial.scenario.score_from = 0s;
    trial.scenario.score_until = duration;
    return run_.emplace(trial).simulation();
}

swarm::Outcome Story::end() {
    swarm::Outcome outcome = finish();
    EXPECT_EQ(outcome.failures.text(), "");
    return outcome;
}

double Story::end_and_count_late_returns() {
    swarm::Failures failures = finish().failures;
    const auto late = failures.kinds.extract("not_readmitted");
    EXPECT_EQ(failures.text(), "");
    return late ? static_cast<double>(late.mapped().count) : 0;
}

swarm::Outcome Story::finish() {
    swarm::Outcome outcome = run_->finish();
    report_ = outcome.report.text;
    return outcome;
}

void Story::TearDown() {
    if (HasFailure()) fmt::print("{}", report_);
}

std::size_t Story::device_of(FlowId flow) const {
    return number(builder_.plant.directory.flows.at(number(flow)).spec.device);
}

const std::vector<swarm::Ledger::Message>& Story::messages(FlowId flow) const { return run_->ledger().messages(flow); }

double Story::arrived(FlowId flow, Duration from, Duration until, swarm::Party issuer) const {
    double sent = 0;
    double handed_over = 0;
    for (const auto& message : messages(flow)) {
        if (message.issuer != issuer || message.sent < TrueTime{from} || message.sent >= TrueTime{until}) continue;
        sent += 1;
        handed_over += message.arrived() ? 1 : 0;
    }
    return handed_over / std::max(sent, 1.0);
}

double Story::least_arrived(const std::vector<FlowId>& flows, Duration from, Duration until) const {
    double least = 1;
    for (const FlowId flow : flows) least = std::min(least, arrived(flow, from, until));
    return least;
}

testing::AssertionResult Story::held(FlowId flow, Duration from, Duration until) const {
    std::string state = "pending";
    std::string story = builder_.plant.directory.flows.at(number(flow)).name;
    if (const auto changes = changes_.find(flow); changes != changes_.end()) {
        for (const Change& change : changes->second) {
            story += fmt::format("\n  {:.3f} s {} {}", to_seconds(change.at), change.state, change.reason);
            if (change.at <= from || (change.at <= until && change.state != "admitted")) state = change.state;
        }
    }
    return testing::AssertionResult(state == "admitted") << story;
}

double Story::held_from(const std::vector<FlowId>& flows, Duration until) const {
    Duration latest{};
    for (const FlowId flow : flows) {
        Duration from = until;
        for (const Change& change : changes_.at(flow)) {
            if (change.at <= until) from = change.state == "admitted" ? std::min(from, change.at) : until;
        }
        latest = std::max(latest, from);
    }
    return to_seconds(latest);
}

FlowStatus Story::status(FlowId flow) { return run_->simulation().controller().controller().status(flow); }

void Story::add(const StatusRow& row) {
    changes_[row.flow].push_back({row.at.time_since_epoch(), std::string(row.state), std::string(row.reason)});
}

}  // namespace punctual
