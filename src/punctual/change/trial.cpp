#include "punctual/change/trial.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <future>

namespace punctual::change {
namespace {

/// Every gateway sends an observer the whole directory, which in a large plant on a busy machine takes a while.
constexpr Duration longest_lag = 30s;

}  // namespace

Trial::Trial(net::Loop& loop, const client::Access& access)
    : loop_(loop), plant_(loop, access, {.role = ControllerRole::observer, .mirror = true}) {
    plant_.subscribe(*this);
    plant_.connect();
    loop.on_signals({SIGINT, SIGTERM, SIGHUP}, [this] { interrupted_ = true; });
}

void Trial::on_status(const FlowStatus& status) {
    if (status.state == FlowState::admitted) {
        admitted_.insert(status.flow);
        once_admitted_.insert(status.flow);
    } else if (admitted_.erase(status.flow) > 0) {
        marks_.try_emplace(status.flow, status.reason);
    }
}

// Asking after each of a large plant's events would take longer than the events do.
void Trial::run_until(const std::function<bool()>& done, Duration longest) {
    const net::MachineTime limit = net::machine_now() + longest;
    while (!done() && net::machine_now() < limit && !interrupted_) pause();
}

void Trial::pause() {
    loop_.run_until([] { return false; }, 50ms);
}

void Trial::keep_watching_during(const std::function<void()>& work) {
    std::future<void> done = std::async(std::launch::async, work);
    while (done.wait_for(0s) != std::future_status::ready) loop_.run_until([] { return false; }, 2ms);
    done.get();
}

void Trial::await_admission(const std::vector<FlowId>& flows, Duration longest) {
    for (const FlowId flow : flows) plant_.open(flow);
    run_until([&] { return std::ranges::all_of(flows, [this](FlowId flow) { return admitted_.contains(flow); }); },
              longest);
}

void Trial::watch(const std::vector<FlowId>& flows, Duration span) {
    for (const FlowId flow : flows) plant_.open(flow);
    run_until([&] { return flows.empty(); }, span);
}

void Trial::await_mark(const std::vector<FlowId>& flows, Duration longest) {
    const auto marked = [this](FlowId flow) { return marks_.contains(flow); };
    run_until([&] { return flows.empty() || std::ranges::any_of(flows, marked); }, longest);
}

void Trial::await_version(std::uint64_t version) {
    loop_.run_until([&] { return directory().version >= version; }, longest_lag);
}

bool Trial::is_uncommanded(FlowId flow) const {
    const FlowStatus now = status(flow);
    return !once_admitted_.contains(flow) && now.state != FlowState::admitted && now.cause == Cause::other_controller;
}

std::string Trial::lack(FlowId flow) const {
    const FlowStatus now = status(flow);
    if (now.state == FlowState::admitted || is_uncommanded(flow)) return {};
    return fmt::format("{}{}{}", name(now.state), now.reason.empty() ? "" : ": ", now.reason);
}

std::vector<FlowId> Trial::await_sound_flows(Duration longest) {
    std::vector<FlowId> flows;
    for (const FlowEntry& flow : directory().flows) plant_.open(flows.emplace_back(flow.spec.id));
    const auto lacks = [this](FlowId flow) { return !lack(flow).empty(); };
    run_until([&] { return std::ranges::none_of(flows, lacks); }, longest);
    std::erase_if(flows, lacks);
    return flows;
}

std::string Trial::find_lost(const std::vector<FlowId>& flows, Duration span) {
    watch(flows, span);
    const auto lacks = [this](FlowId flow) { return !lack(flow).empty(); };
    run_until([&] { return std::ranges::none_of(flows, lacks); }, span);
    const auto first = std::ranges::find_if(flows, lacks);
    if (first == flows.end()) return {};
    const auto row = std::ranges::find(directory().flows, *first, [](const FlowEntry& each) { return each.spec.id; });
    return fmt::format("{} of the flows had no promise without it. {} was {}", std::ranges::count_if(flows, lacks),
                       row != directory().flows.end() ? row->name : "One", lack(*first));
}

std::string Trial::obstacle(const FlowSpec& before, const FlowSpec& after) const {
    if (const std::string state = lack(before.id); !state.empty()) return "even as it is, it is " + state;
    const FlowStatus now = status(before.id);
    if (now.state != FlowState::admitted) return {};
    return before.direction == Direction::up ? plant_.obstacle(after) : obstacle_to_commanded(now, after);
}

}  // namespace punctual::change
