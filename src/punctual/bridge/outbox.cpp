#include "punctual/bridge/outbox.hpp"

namespace punctual::bridge {

bool Outbox::add(MqttMessage message, net::MachineTime now) {
    // Even for one that is dropped, since only a later probe can show that a stall is over.
    needs_probe_ = true;
    if (lag_.stalled(now) && !message.may_wait) return false;
    held_.push_back({std::move(message), now});
    return true;
}

void Outbox::on_probe(int id, net::MachineTime now) {
    needs_probe_ = false;
    lag_.on_probe(id, now);
}

Outbox::Released Outbox::on_answer(int id, net::MachineTime now) {
    // To send what a stall has held up would begin the next backlog.
    const bool was_stalled = lag_.stalled(now);
    const std::optional<net::MachineTime> probed = lag_.on_answer(id, now);
    if (!probed) return {};
    needs_probe_ = needs_probe_ || lag_.stalled(now);
    return release(*probed, was_stalled ? std::nullopt : std::optional(now + lag_.round_trip() / 2));
}

Outbox::Released Outbox::give_up() { return release(net::MachineTime::max(), std::nullopt); }

/// `arrival` is when the broker should have them, and nothing if it lags.
Outbox::Released Outbox::release(net::MachineTime added_by, std::optional<net::MachineTime> arrival) {
    Released released;
    for (; !held_.empty() && held_.front().since <= added_by; held_.pop_front()) {
        auto& [message, since] = held_.front();
        if (!arrival && !message.may_wait) {
            ++released.dropped;
            continue;
        }
        if (arrival && message.lapse && *arrival > since + message.lapse->after) message.text = message.lapse->text();
        released.messages.push_back(std::move(message));
    }
    return released;
}

}  // namespace punctual::bridge
