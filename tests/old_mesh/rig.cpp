#include "old_mesh/rig.hpp"

#include <utility>

#include "punctual/core/check.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration frame_time = 2ms;
constexpr Duration turn_time = 192us;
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
    const Instant begins = transmission.at.value_or(rig.now);
    check(begins <= rig.now + furthest_order, "a frame is not ordered too far ahead");
    const bool stalls = transmission.csma && transmission.message_bytes > 0;
    done_at = std::max(begins, rig.now) + frame_time + (stalls ? std::exchange(rig.next_stall, {}) : 0us);
    cut_short.reset();
    if (!transmission.at || transmission.csma) return;
    ++rig.timed_frames;
    if (begins < rig.now + scaled(rig.order_lateness, rig.lateness_random_.uniform()) + turn_time)
        std::tie(cut_short, done_at) = std::pair(TransmitResult::Outcome::too_late, rig.now);
}

void Rig::ToyRadio::cancel() {
    if (job && !cut_short && rig.now < done_at - frame_time)
        std::tie(cut_short, done_at) = std::pair(TransmitResult::Outcome::cancelled, rig.now);
}

void Rig::ToyRadio::open_window(const ReceiveWindow& window) {
    std::erase_if(windows, [&](const ReceiveWindow& old) { return old.from + old.length + frame_time < rig.now; });
    const auto is_pending = [&](const ReceiveWindow& other) { return other.from - turn_time > rig.now; };
    check(std::cmp_less(std::ranges::count_if(windows, is_pending), most_pending_windows), "a window has room");
    check(window.from >= rig.now, "a window is ordered before it opens");
    check(std::ranges::count(rig.settings_.hardware.channels, window.channel) == 1, "the channel is allowed");
    const bool late = window.from < rig.now + scaled(rig.order_lateness, rig.lateness_random_.uniform());
    late ? void(++failed_windows) : windows.push_back(window);
}

Channel Rig::ToyRadio::tuned_at(Instant at) const {
    const auto open = std::ranges::find_if(
        windows, [&](const ReceiveWindow& window) { return at >= window.from && at < window.from + window.length; });
    return open != windows.end() ? open->channel : listens;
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
        radios_[i].windows.clear();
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
    DeviceConfig device_config{config(device_address), keys_of(device_address), {[this] { return now; }}};
    device_config.flow_name = [name = flow_name_at_device](FlowId /*flow*/) { return name; };
    device.emplace(now, device_config, radios_.emplace_back(*this, device_address, 0), *device_counter, listener,
                   drops);
    device_life_ = {.epoch = static_cast<std::uint32_t>(device_counter->count()),
                    .began = now - first_uptime(random_seed)};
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
    Packet packet{{.messages = {message}}};
    Transmission transmission{.frame = {.destination = device_address}};
    relay_.seal(now, packet, &device_life_, transmission);
    receive(device_address, transmission);
}

void Rig::finish(ToyRadio& radio) {
    using enum TransmitResult::Outcome;
    radio.done_at = never;
    if (!radio.job) return host(radio.address).on_energy(now, radio.index, radio.measures, -98);
    const Transmission job = *std::exchange(radio.job, std::nullopt);
    if (radio.cut_short) return host(radio.address).on_transmit_done(now, radio.index, {.outcome = *radio.cut_short});
    const Address to = job.frame.destination;
    TransmitResult result{.outcome = job.wants_ack ? no_ack : sent,
                          .transmissions = 1,
                          .started_at = now - frame_time,
                          .ack_rssi_dbm = strong_dbm};
    if (answer_for_others && to != broadcast && to != device_address && to != gateway_address) {
        answer_for_others(job, result);
    }
    for (const ToyRadio& other : radios_) {
        if (other.address == radio.address || other.tuned_at(result.started_at) != job.channel) continue;
        if (other.address == device_address && job.channel == dead_channel) continue;
        if (to == other.address) {
            result.outcome = acknowledged;
            result.ack_body = other.ack;
            timed_frames_taken += job.at && !job.csma ? 1 : 0;
        }
        if (to == other.address || to == broadcast) hear(other.address, other.index, job, result.started_at);
    }
    host(radio.address).on_transmit_done(now, radio.index, result);
}

void Rig::run_for(Duration time) {
    const Instant end = now + time;
    for (int steps_at_once = 0;;) {
        for (ToyRadio& radio : radios_) {
            for (; radio.failed_windows > 0; --radio.failed_windows)
                host(radio.address).on_window_failed(now, radio.index, {});
        }
        ToyRadio& radio = *std::ranges::min_element(radios_, {}, &ToyRadio::done_at);
        const Instant wakeup = std::min(device->next_wakeup(), root->next_wakeup());
        const Instant next = std::min(radio.done_at, std::min(wakeup, never - wake_lateness) + next_wake_late_);
        if (next > end) break;
        steps_at_once = next > now ? 0 : steps_at_once + 1;
        check(steps_at_once < most_steps_at_once, "a wake-up does not stay in the past");
        now = std::max(now, next);
        if (radio.done_at == next) {
            finish(radio);
        } else {
            host(device->next_wakeup() == wakeup ? device_address : gateway_address).on_wakeup(now);
            next_wake_late_ = scaled(wake_lateness, lateness_random_.uniform());
        }
        check(device->queued() <= settings_.hardware.queue_messages, "the queue keeps to its capacity");
    }
    now = end;
}

}  // namespace punctual::mesh::old
