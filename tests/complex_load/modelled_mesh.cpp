#include "complex_load/modelled_mesh.hpp"

#include "punctual/air/mixing.hpp"

namespace punctual::complex_load {
namespace {

constexpr Duration command_travel = 20ms;
constexpr Duration receipt_travel = 30ms;
constexpr Duration sensor_heartbeat = 1350ms;
constexpr Duration beat_gap = 100ms;
constexpr Duration time_to_move = 1s;

}  // namespace

ModelledMesh::ModelledMesh(Instant now, const Directory& directory, Setting setting)
    : setting_(std::move(setting)),
      random_(mix(setting_.seed, setting_.gateway)),
      path_{Verdict::fits, 40ms, 55ms, 3, static_cast<Address>(setting_.gateway)},
      next_beat_(std::max(now, setting_.start)) {
    const std::size_t area = setting_.gateway / gateways_per_area;
    for (std::size_t i = 0; i < gateways_per_area; ++i) served_at_[area * gateways_per_area + i] = next_beat_;
    served_at_[setting_.gateway] = Instant::min();
    for (const FlowEntry& flow : directory.flows) {
        if (area_of(flow.spec.id) == area)
            devices_.emplace(flow.spec.id, Device{flow.spec, {flow.spec, setting_.seed, setting_.alarm}});
    }
}

Instant ModelledMesh::next_wakeup() const {
    return std::min({next_beat_, turns_.empty() ? never : turns_.top().first,
                     receipts_.empty() ? never : receipts_.front().sent_after + receipt_travel});
}

void ModelledMesh::on_wakeup(Instant now, RootListener& gateway) {
    if (now >= next_beat_) beat(now, gateway);
    for (; !receipts_.empty() && receipts_.front().sent_after + receipt_travel <= now; receipts_.pop_front()) {
        learn_serial(receipts_.front().flow, receipts_.front().serial + 1);
        devices_.at(receipts_.front().flow).heard = now;
        gateway.on_arrival(now, receipts_.front());
    }
    while (!turns_.empty() && turns_.top().first <= now) {
        const auto [due, flow] = turns_.top();
        turns_.pop();
        Device& device = devices_.at(flow);
        if (!device.is_here || due != device.turn) continue;
        const bool is_valve = device.spec.direction == Direction::down;
        device.turn = is_valve ? hear_valve(now, device, gateway) : hear_sensor(now, device, gateway);
        turns_.emplace(device.turn, flow);
    }
}

void ModelledMesh::beat(Instant now, RootListener& gateway) {
    next_beat_ = now + beat_gap;
    if (serving_) served_at_[setting_.gateway] = now;
    std::vector<std::size_t> serving;
    for (const auto& [peer, served_at] : served_at_) {
        if (served_at > now - time_to_move) serving.push_back(peer);
        if (serving_ && peer != setting_.gateway) gateway.send_to_peer(static_cast<Address>(peer), {});
    }
    if (std::exchange(last_serving_, serving) == serving) return;
    for (auto& [flow, device] : devices_) {
        const bool was_here = std::exchange(device.is_here, is_here(flow, serving));
        if (device.is_here && !was_here) adopt(now, device);
        if (!device.is_here && was_here && device.spec.direction == Direction::down)
            gateway.on_route_down(now, flow, std::nullopt, {});
    }
}

void ModelledMesh::on_peer(Instant now, Address gateway, ByteView /*bytes*/) { served_at_[number(gateway)] = now; }

bool ModelledMesh::is_here(FlowId flow, const std::vector<std::size_t>& serving) const {
    const bool is_at_home = serving.empty() || std::ranges::count(serving, gateway_of(flow)) > 0;
    return (is_at_home ? gateway_of(flow) : serving[mix(number(flow)) % serving.size()]) == setting_.gateway;
}

void ModelledMesh::adopt(Instant now, Device& device) {
    // Devices that move find their new gateway within a quarter of a second.
    device.turn = std::max(now, setting_.start + 2s) + random_.between(0s, 250ms);
    if (device.spec.direction == Direction::up) {
        device.serial = device.sensor.first_from(now - setting_.start);
        device.turn = std::min(device.turn, setting_.start + device.sensor.arrival(device.serial));
    }
    device.next_report = device.turn;
    device.report_gap = 1s;
    turns_.emplace(device.turn, device.spec.id);
}

Instant ModelledMesh::hear_sensor(Instant now, Device& device, RootListener& gateway) {
    const Sensor& sensor = device.sensor;
    const bool samples = device.turn >= setting_.start + sensor.arrival(device.serial);
    const Serial serial = samples ? device.serial++ : 0;
    if (samples && !sensor.is_lost(serial)) {
        if (serial % 32 == 0) gateway.on_serial_news(device.spec.id, serial);
        const Instant sent = device.turn - sensor.travel();
        const Arrival arrival{device.spec.id, serial, payload_of(device.spec.id, serial), sent, now - sent};
        setting_.on_reading(arrival, device.turn);
        gateway.on_arrival(now, arrival);
        device.heard = device.turn;
    }
    if (!samples || device.turn >= device.next_report) prove(now, device, gateway);
    return std::min(setting_.start + sensor.arrival(device.serial),
                    std::max(device.heard + sensor_heartbeat, device.turn + 1us));
}

Instant ModelledMesh::hear_valve(Instant now, Device& valve, RootListener& gateway) {
    gateway.on_route_down(now, valve.spec.id, path_, command_travel);
    if (valve.turn >= valve.next_report || valve.turn > valve.heard + 340ms) prove(now, valve, gateway);
    return valve.turn + 1s;
}

void ModelledMesh::prove(Instant now, Device& device, RootListener& gateway) {
    Proof proof{device.spec.id, device.serial, device.turn - device.sensor.travel()};
    device.heard = device.turn;
    if (device.turn >= device.next_report) {
        proof.path = path_;
        proof.boot = BootReport{1, 7};
        const bool has_sent = device.spec.direction == Direction::up && device.serial > serial_block;
        const Serial steady = has_sent ? std::min<Serial>(device.sensor.steady_run(device.serial - 1), 1000) : 0;
        proof.sending = {.runs = {{static_cast<std::uint16_t>(steady), scaled(device.spec.period, untold_gap)}},
                         .spell = 1U << 31,
                         .period = device.spec.period};
        device.next_report = device.turn + random_.between(device.report_gap * 3 / 4, device.report_gap);
        device.report_gap = std::min<Duration>(2 * device.report_gap, 60s);
    } else {
        proof.verdict = Verdict::fits;
    }
    gateway.on_proof(now, proof);
}

void ModelledMesh::learn_serial(FlowId flow, Serial serial) {
    const auto valve = devices_.find(flow);
    if (valve != devices_.end() && valve->second.spec.direction == Direction::down)
        valve->second.serial = std::max(valve->second.serial, serial);
}

void ModelledMesh::send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                                Handling /*handling*/) {
    const Instant handed_over = now + command_travel;
    if (devices_.contains(flow) && !is_lost_command(payload) && handed_over <= expires)
        receipts_.push_back({flow, serial, payload, handed_over, receipt_travel});
}

}  // namespace punctual::complex_load
