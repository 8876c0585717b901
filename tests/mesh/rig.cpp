#include "mesh/rig.hpp"

#include <utility>

#include "punctual/core/check.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration frame_time = 2ms;
constexpr std::uint64_t random_seed = 1;
constexpr float strong_dbm = -70;
constexpr int most_steps_at_once = 100;

}  // namespace

void Rig::ToyRadio::transmit(const Transmission& transmission) {
    rig.message_bytes += transmission.message_bytes;
    check(done_at == never, "a radio does one thing at a time");
    check(std::ranges::count(rig.settings_.hardware.channels, transmission.channel) == 1, "the channel is allowed");
    check(rig.nonces_.insert(transmission.seal->nonce).second, "a nonce is used once");
    job = transmission;
    done_at = rig.now + frame_time + (transmission.message_bytes > 0 ? std::exchange(rig.next_stall, {}) : 0us);
}

void Rig::ToyRadio::measure_energy(Channel channel) {
    check(done_at == never, "a radio does one thing at a time");
    measures = channel;
    done_at = rig.now + 320us;
}

Rig::Rig() : Rig(Settings()) {}

Rig::Rig(Settings settings) : settings_(std::move(settings)) {
    for (std::size_t i = 0; i < settings_.gateway_radios; ++i) radios_.emplace_back(*this, gateway_address, i);
    restart_gateway();
    restart_device();
}

void Rig::restart_gateway() {
    std::vector<Radio*> radios(settings_.gateway_radios);
    for (std::size_t i = 0; i < radios.size(); ++i) {
        radios_[i].job.reset();
        radios_[i].done_at = never;
        radios[i] = &radios_[i];
    }
    root.emplace(now, RootConfig{config(gateway_address), plant_key}, radios, root_flash_, gateway, drops);
    root_life_ = {.epoch = static_cast<std::uint32_t>(root_flash_.value), .began = now - first_uptime(random_seed)};
    list_flows();
    root->go_on_air(now, root->boot_count());
    root->set_serving(now, true);
}

StationConfig Rig::config(Address address) const {
    return {.address = address, .hardware = settings_.hardware, .router = settings_.router, .random_seed = random_seed};
}

void Rig::restart_device() {
    if (device) radios_.pop_back();
    DeviceListener& listener = *this;
    device.emplace(now, DeviceConfig{config(device_address), keys_of(device_address), {[this] { return now; }}},
                   radios_.emplace_back(*this, device_address, 0), device_flash, listener, drops);
    device_life_ = {.epoch = static_cast<std::uint32_t>(device_flash.value), .began = now - first_uptime(random_seed)};
    for (const auto& [id, flow] : flows_) device->open(now, flow);
}

void Rig::list_flows() {
    std::vector<FlowSpec> listed;
    for (const auto& [id, spec] : flows_) listed.push_back(spec);
    root->set_directory(directory_of(listed));
}

void Rig::open(const FlowSpec& flow) {
    flows_[flow.id] = flow;
    list_flows();
    device->open(now, flow);
}

void Rig::command(const FlowSpec& flow, Serial serial, bool in_doubt, bool urgent) {
    root->send_command(now, flow.id, serial, numbered(serial), now + flow.deadline, {true, in_doubt, urgent});
}

void Rig::on_command(Instant /*at*/, FlowId /*flow*/, const Payload& payload) {
    commands.push_back(payload);
    if (after_command) after_command();
}

RadioHost& Rig::host(Address node) { return node == device_address ? static_cast<RadioHost&>(*device) : *root; }

void Rig::hear(Address node, std::size_t radio, const Transmission& transmission, Instant started_at) {
    Reception reception{transmission.frame, transmission.channel, strong_dbm, started_at};
    if (transmission.seal) apply_seal(reception.frame, frame_key_, *transmission.seal, started_at);
    if (node == device_address || !swallows) host(node).on_frame(now, radio, reception);
}

void Rig::receive(Address node, const Transmission& transmission) { hear(node, 0, transmission, now); }

void Rig::relay(const Message& message) {
    Packet packet{.messages = {message}};
    Transmission transmission{.frame = {.destination = device_address}};
    relay_.seal(now, packet, &device_life_, transmission);
    receive(device_address, transmission);
}

void Rig::finish(ToyRadio& radio) {
    using enum TransmitResult::Outcome;
    radio.done_at = never;
    if (!radio.job) return host(radio.address).on_energy(now, radio.index, radio.measures, -98);
    const Transmission job = *std::exchange(radio.job, std::nullopt);
    const Address to = job.frame.destination;
    TransmitResult result{.outcome = job.wants_ack ? no_ack : sent,
                          .transmissions = 1,
                          .started_at = now - frame_time,
                          .ack_rssi_dbm = strong_dbm};
    if (answer_for_others && to != broadcast && to != device_address && to != gateway_address) {
        answer_for_others(job, result);
    }
    for (const ToyRadio& other : radios_) {
        if (other.address == radio.address || other.listens != job.channel) continue;
        if (to == other.address) {
            result.outcome = acknowledged;
            result.ack_body = other.ack;
        }
        if (to == other.address || to == broadcast) hear(other.address, other.index, job, result.started_at);
    }
    host(radio.address).on_transmit_done(now, radio.index, result);
}

void Rig::run_for(Duration time) {
    const Instant end = now + time;
    for (int steps_at_once = 0;;) {
        ToyRadio& radio = *std::ranges::min_element(radios_, {}, &ToyRadio::done_at);
        const Instant next = std::min({radio.done_at, device->next_wakeup(), root->next_wakeup()});
        if (next > end) break;
        steps_at_once = next > now ? 0 : steps_at_once + 1;
        check(steps_at_once < most_steps_at_once, "a wake-up does not stay in the past");
        now = std::max(now, next);
        if (radio.done_at == next) {
            finish(radio);
        } else {
            host(device->next_wakeup() == next ? device_address : gateway_address).on_wakeup(now);
        }
        check(device->queued() <= settings_.hardware.queue_messages, "the queue keeps to its capacity");
    }
    now = end;
}

}  // namespace punctual::mesh
