#include "complex_load/room.hpp"

namespace punctual::complex_load {
namespace {

constexpr Duration command_period = 250ms;

}  // namespace

Room::Room(World& world, const std::string& name, ControllerRole role, std::function<bool(std::size_t area)> has_area)
    : Machine(world, {std::nullopt, name, true, role != ControllerRole::observer}),
      role_(role),
      has_area_(std::move(has_area)),
      controller_(world.now(),
                  {.name = name,
                   .role = role,
                   .instance = world.random.bits(),
                   .time_of_day = World::utc(world.now()),
                   .lateness = 20ms,
                   .clock = {[this] { return clock(); }}},
                  Directory{.version = 0}, *this, *this) {
    controller_.subscribe(*this);
}

Instant Room::next_wakeup() const {
    if (!opened_ && controller_.directory().version > 0) return controller_.now();
    // A real event loop's timers count in milliseconds.
    const Instant wanted = controller_.next_wakeup();
    const Instant woken = wanted <= controller_.now() ? wanted : std::chrono::ceil<std::chrono::milliseconds>(wanted);
    return std::min(woken, next_command_);
}

void Room::on_wakeup(Instant now) {
    controller_.on_wakeup(now);
    if (!opened_ && controller_.directory().version > 0) open_flows(now);
    for (; next_command_ <= now; next_command_ += command_period / valves_.size()) {
        const FlowSpec& valve = valves_[commands_++ % valves_.size()];
        if (role_ == ControllerRole::primary) ++world_.second(next_command_).commands;
        if (now < next_command_ + command_period)
            controller_.send(valve.id, payload_of(valve.id, commands_), next_command_);
    }
}

void Room::open_flows(Instant now) {
    opened_ = true;
    for (const FlowEntry& flow : world_.directory.flows) {
        if (!has_area_(area_of(flow.spec.id))) continue;
        controller_.open(flow.spec.id);
        if (flow.spec.direction == Direction::down && role_ != ControllerRole::observer) valves_.push_back(flow.spec);
    }
    if (!valves_.empty()) next_command_ = now;
}

void Room::on_reading(const Reading& reading) {
    // The bound on the two clocks moves it a little earlier.
    if (role_ == ControllerRole::primary) ++world_.second(reading.sent_after + 50us).handed_over;
}

void Room::on_command_result(const CommandResult& result) {
    if (role_ == ControllerRole::primary && result.outcome == CommandOutcome::confirmed)
        ++world_.second(result.issued).confirmed;
}

void Room::on_status(const FlowStatus& status) {
    if (role_ != ControllerRole::primary) return;
    Second& second = world_.second(world_.now());
    if (status.state == FlowState::admitted) {
        second.admissions += admitted_.insert(status.flow).second ? 1 : 0;
    } else {
        second.marks += static_cast<std::int64_t>(admitted_.erase(status.flow));
    }
}

}  // namespace punctual::complex_load
