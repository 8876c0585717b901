#include "punctual/bridge/outbox.hpp"

#include <algorithm>

namespace punctual::bridge {

bool Outbox::add(MqttMessage message, net::MachineTime now) {
    if (message.kind == MqttMessage::Kind::repeat) return repeats_.add(std::move(message), now);
    repeats_.cancel(message.topic);
    // Even for one that is dropped, since only a later probe can show that a stall is over.
    needs_probe_ = true;
    if (lag_.stalled(now) && message.kind != MqttMessage::Kind::change) return false;
    held_.push_back({std::move(message), now});
    return true;
}

bool Outbox::wants_probe(net::MachineTime now) const {
    // Probes take room on a narrow link too, and repeats need only one for each batch.
    return (needs_probe_ || (!repeats_.empty() && !lag_.awaits_answer())) && lag_.wants_probe(now);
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
    Released released = release(*probed, was_stalled ? std::nullopt : std::optional(now + lag_.round_trip() / 2));
    const Duration lag = was_stalled ? BrokerLag::most_lag : now - *probed - lag_.round_trip();
    std::ranges::move(repeats_.on_answer(*probed, lag, now), std::back_inserter(released.messages));
    return released;
}

Outbox::Released Outbox::give_up() { return release(net::MachineTime::max(), std::nullopt); }

/// `arrival` is when the broker should have them, and nothing if it lags.
Outbox::Released Outbox::release(net::MachineTime added_by, std::optional<net::MachineTime> arrival) {
    Released released;
    for (; !held_.empty() && held_.front().since <= added_by; held_.pop_front()) {
        auto& [message, since] = held_.front();
        if (!arrival && message.kind != MqttMessage::Kind::change) {
            ++released.dropped;
            continue;
        }
        if (arrival && message.lapse && *arrival > since + message.lapse->after) message.text = message.lapse->text();
        released.messages.push_back(std::move(message));
    }
    return released;
}

}  // namespace punctual::bridge
