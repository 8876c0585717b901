#include "loops/loop_controller.hpp"

#include <algorithm>

#include "punctual/client/value.hpp"

namespace loops {

using namespace punctual;

LoopController::LoopController(ControlPort& port) : port_(port) {
    port.subscribe(*this);
    LoopController::on_directory(port.directory());
}

void LoopController::on_directory(const Directory& directory) {
    sensors_.clear();
    for (auto& [name, loop] : loops_) {
        loop.valves.clear();
        loop.period = Duration::max();
    }
    for (const auto& [name, loop_name, flow] : directory.flows) {
        if (loop_name.empty()) continue;
        Loop& loop = loops_[loop_name];
        if (flow.direction == Direction::up) {
            sensors_[flow.id] = {&loop, 3 * flow.period + flow.deadline};
        } else {
            loop.valves.push_back(flow);
            loop.period = std::min(loop.period, flow.period);
        }
        port_.open(flow.id);
    }
    // Loops take turns, so that their commands don't all reach the gateways at once.
    for (std::int64_t turn = 0; auto& [name, loop] : loops_) {
        if (loop.valves.empty()) {
            loop.due = never;
        } else if (loop.due == never) {
            loop.due = port_.now() + loop.period * turn / std::ssize(loops_);
        }
        ++turn;
    }
}

void LoopController::on_reading(const Reading& reading) {
    const auto sensor = sensors_.find(reading.flow);
    if (sensor == sensors_.end() || !client::is_sound(reading.payload)) return;
    Loop& loop = *sensor->second.loop;
    if (reading.sent_after <= loop.sampled) return;
    loop.pressure = client::value_of(reading.payload);
    loop.sampled = reading.sent_after;
    loop.trusted_until = reading.sent_after + sensor->second.life;
}

void LoopController::on_charge(const ChargeChange& change) {
    if (!change.in_charge || !change.last_confirmed || !client::is_sound(change.last_confirmed->payload)) return;
    // A standby's output has moved nothing, and so may have drifted far from the valve's position.
    for (auto& [name, loop] : loops_) {
        if (std::ranges::count(loop.valves, change.flow, &FlowSpec::id) > 0)
            loop.pid.continue_from(client::value_of(change.last_confirmed->payload));
    }
}

Instant LoopController::next_wakeup() const {
    Instant next = never;
    for (const auto& [name, loop] : loops_) next = std::min(next, loop.due);
    return next;
}

void LoopController::on_wakeup(Instant now) {
    for (auto& [name, loop] : loops_) {
        if (loop.due > now) continue;
        loop.due += ((now - loop.due) / loop.period + 1) * loop.period;
        command(loop, now);
    }
}

void LoopController::command(Loop& loop, Instant now) {
    // A blind controller says nothing, so the valves' watchdogs make them safe.
    if (now > loop.trusted_until) return loop.pid.forget_trend();
    const auto position = static_cast<float>(loop.pid.update(loop.pressure, loop.period));
    for (const FlowSpec& valve : loop.valves) {
        port_.send(valve.id, client::value_payload(position, valve.payload_bytes), now);
    }
}

}  // namespace loops
