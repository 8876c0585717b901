#include "complex_load/modelled_gateway.hpp"

namespace punctual::complex_load {
namespace {

constexpr double reading_loss = 0.003;
constexpr double command_loss = 0.0005;
constexpr Duration sensor_heartbeat = 1350ms;
constexpr Duration disk_time = 1ms;
constexpr Instant devices_join = World::start + 2s;

}  // namespace

ModelledGateway::ModelledGateway(World& world, std::size_t index, const std::shared_ptr<const Directory>& directory)
    : Machine(world, {static_cast<Address>(index), directory->devices.at(index).name}),
      path_{Verdict::fits, 40ms, 55ms, 3, static_cast<Address>(index)} {
    for (const FlowEntry& flow : directory->flows) {
        if (gateway_of(flow.spec.id) != index) continue;
        const Instant first = devices_join + world.random.between(0s, flow.spec.period);
        devices_[flow.spec.id] = {flow.spec, world.random.between(10ms, 70ms), first,
                                  devices_join + world.random.between(0s, 2s)};
        turns_.emplace(first, flow.spec.id);
    }
    const GatewayConfig config{static_cast<Address>(index), directory, world.random.bits(), true};
    side_ = std::make_unique<WiredSide>(world.now(), config, WiredPorts{*this, *this, *this, *this, *this});
}

void ModelledGateway::follow(const std::shared_ptr<const Directory>& directory) {
    call_at(world_.now(), [this, directory](Instant now) { side_->follow(now, *directory); });
}

void ModelledGateway::on_wakeup(Instant now) {
    while (turns_.top().first <= now) {
        const auto [due, flow] = turns_.top();
        turns_.pop();
        Device& device = devices_.at(flow);
        const bool is_valve = device.spec.direction == Direction::down;
        turns_.emplace(is_valve ? hear_valve(now, due, device) : hear_sensor(now, due, device), flow);
    }
    side_->on_wakeup(now);
}

Instant ModelledGateway::hear_sensor(Instant now, Instant due, Device& sensor) {
    const bool samples = due >= sensor.next_sample;
    if (samples) {
        const bool in_alarm = bursts(sensor.spec.id) && due >= world_.alarm;
        sensor.steady_readings = in_alarm ? 0 : std::min(sensor.steady_readings + 1, 1000);
        sensor.next_sample = due + (in_alarm ? sensor.spec.min_period : sensor.spec.period);
        const Serial serial = sensor.serial++;
        const Instant sent = due - sensor.travel;
        if (!world_.random.chance(reading_loss)) {
            if (serial % 32 == 0) side_->on_serial_news(sensor.spec.id, serial);
            side_->on_arrival(now, {sensor.spec.id, serial, Payload(sensor.spec.payload_bytes, 1), sent, now - sent});
            ++world_.second(sent).readings;
        }
    }
    if (!samples || due >= sensor.next_report) prove(now, due, sensor);
    return std::min(sensor.next_sample, due + sensor_heartbeat);
}

Instant ModelledGateway::hear_valve(Instant now, Instant due, Device& valve) {
    side_->on_route_down(now, valve.spec.id, path_, 20ms);
    if (due >= valve.next_report || due > valve.heard + 340ms) prove(now, due, valve);
    return due + 1s;
}

void ModelledGateway::prove(Instant now, Instant due, Device& device) {
    Proof proof{device.spec.id, device.serial, due - device.travel};
    device.heard = due;
    if (due >= device.next_report) {
        proof.path = path_;
        proof.boot = BootReport{1, 7};
        const Duration gap = scaled(device.spec.period, untold_gap);
        proof.sending = {.runs = {{device.steady_readings, gap}}, .spell = 1U << 31, .period = device.spec.period};
        device.next_report = due + world_.random.between(device.report_gap * 3 / 4, device.report_gap);
        device.report_gap = std::min<Duration>(2 * device.report_gap, 60s);
    } else {
        proof.verdict = Verdict::fits;
    }
    side_->on_proof(now, proof);
}

void ModelledGateway::send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                                   Handling /*handling*/) {
    const Instant handed_over = now + 20ms;
    if (world_.random.chance(command_loss) || handed_over > expires) return;
    call_at(handed_over + 30ms, [this, receipt = Arrival{flow, serial, payload, handed_over, 30ms}](Instant then) {
        Device& valve = devices_.at(receipt.flow);
        valve.serial = std::max(valve.serial, receipt.serial + 1);
        valve.heard = then;
        side_->on_arrival(then, receipt);
    });
}

std::vector<StoreEntry> ModelledGateway::read_now(const StoreRead& read) {
    std::vector<StoreEntry> entries;
    for (LogPosition at = read.from; at < std::min<LogPosition>(read.to, log_.size()); ++at)
        entries.push_back({at, log_[at]});
    return entries;
}

void ModelledGateway::write(StoreWrite write) {
    if (!write.entry.empty()) log_.emplace_back(write.entry.begin(), write.entry.end());
    call_at(clock() + disk_time, [this](Instant now) { side_->on_written(now, {}); });
}

void ModelledGateway::read(const StoreRead& read) {
    call_at(clock() + disk_time, [this, read](Instant now) { side_->on_read(now, read_now(read)); });
}

}  // namespace punctual::complex_load
