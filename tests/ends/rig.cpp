#include "ends/rig.hpp"

#include <utility>

#include "punctual/core/check.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration hop_time = 2ms;
constexpr Duration beacon_gap = 500ms;
constexpr int most_steps_at_once = 100;

StationConfig config(Address address) { return {.address = address, .random_seed = 1}; }

}  // namespace

template <class Base>
struct Rig::Side : Base {
    explicit Side(Rig& owner) : rig(owner) {}
    void on_frame(Instant /*now*/, std::size_t /*radio*/, const Reception& /*reception*/) override {
        if (const auto heard = std::exchange(rig.heard_, {})) heard();
    }
    void on_transmit_done(Instant /*now*/, std::size_t /*radio*/, const TransmitResult& /*result*/) override {}
    void on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) override {}
    void on_wakeup(Instant /*now*/) override {}
    [[nodiscard]] Instant next_wakeup() const override { return never; }

    Rig& rig;
};

struct Rig::DeviceSide final : Side<Carrier> {
    using Side::Side;
    [[nodiscard]] Occasions occasions() const override { return rig.at_device; }
    void submit(Instant /*now*/, const Message& message) override {
        rig.after_a_hop([&rig = rig, got = rig.carried(message)] {
            if (rig.swallows) return;
            rig.heard_ = [&] { rig.root_end_->on_message(rig.now, got); };
            rig.root->on_frame(rig.now, 0, {});
        });
    }
    std::optional<PathReport> assess(Instant /*now*/, const FlowSpec& /*flow*/, const Offered& /*offered*/) override {
        return rig.way_up;
    }
    void set_flow(Instant /*now*/, const FlowSpec& /*flow*/, bool /*open*/) override {}
    [[nodiscard]] bool warns_of_way_up(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_shaky(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_crowded() const override { return rig.crowded; }
    [[nodiscard]] bool has_waiting(FlowId /*flow*/, Instant /*since*/) const override { return false; }
    [[nodiscard]] std::size_t queued() const override { return 0; }
};

struct Rig::RootSide final : Side<RootCarrier> {
    using Side::Side;
    void begin_parting(Instant /*now*/) override {}
    [[nodiscard]] Occasions occasions() const override { return rig.at_gateway; }
    void submit(Instant /*now*/, const Message& command) override {
        send([&rig = rig, got = rig.carried(command)] { rig.device_end_->on_command(rig.now, got); });
    }
    void carry(Instant /*now*/, const Grant& grant) override {
        send([&rig = rig, grant] { rig.device_end_->on_grant(rig.now, grant); });
    }
    void send(const std::function<void()>& heard) {
        rig.after_a_hop([&rig = rig, heard] {
            rig.heard_ = heard;
            rig.device->on_frame(rig.now, 0, {});
        });
    }
    void set_directory(const Directory& /*directory*/) override {}
    void go_on_air(Instant /*now*/, bool /*new_life*/) override {}
    void set_serving(Instant /*now*/, bool /*serving*/) override {}
    [[nodiscard]] bool cell_is_stranded(Instant /*since*/) const override { return false; }
    void set_wired_time(const WiredTime& /*time*/) override {}
    void set_grant(const Grant& /*grant*/) override {}
    [[nodiscard]] bool idle() const override { return true; }
    void report_ways_down(Instant /*now*/) override {}
    [[nodiscard]] std::vector<std::uint8_t> save(Instant /*since*/) const override { return {}; }
    bool resume(Instant /*now*/, ByteView /*saved*/) override { return false; }
};

std::unique_ptr<Carrier> make_carrier(Instant /*now*/, const CarrierPorts& ports) {
    Rig& rig = dynamic_cast<Rig::NoRadio&>(ports.radio).rig;
    rig.device_end_ = &ports.listener;
    return std::make_unique<Rig::DeviceSide>(rig);
}

std::unique_ptr<RootCarrier> make_root_carrier(Instant /*now*/, const RootCarrierPorts& ports) {
    Rig& rig = dynamic_cast<Rig::NoRadio&>(*ports.radios.front()).rig;
    rig.root_end_ = &ports.host;
    return std::make_unique<Rig::RootSide>(rig);
}

Rig::Rig() {
    restart_gateway();
    restart_device();
}

void Rig::restart_gateway(const std::optional<Directory>& lists) {
    const std::vector<Radio*> radios(8, &radio_);
    root.emplace(now, RootConfig{config(gateway_address), plant_key}, radios, root_flash_, gateway, drops);
    lists ? root->set_directory(*lists) : list_flows();
    root->go_on_air(now, root->boot_count());
    root->set_serving(now, true);
}

void Rig::restart_device(const Buffer& bequest, Duration since_bequest) {
    DeviceListener& listener = *this;
    DeviceConfig device_config{config(device_address), keys_of(device_address), {[this] { return now; }}};
    device_config.flow_name = [name = flow_name_at_device](FlowId /*flow*/) { return name; };
    device_config.meaning = [this](FlowId /*flow*/) { return meaning_at_device; };
    device_config.bequest = bequest;
    device_config.since_bequest = since_bequest;
    device.emplace(now, device_config, radio_, *device_counter, listener, drops);
    if (!device_opens_flows) return;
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
    gateway.commands[{flow.id, serial}] = numbered(serial);
    root->send_command(now, flow.id, serial, numbered(serial), now + flow.deadline, {true, in_doubt, urgent});
}

void Rig::on_command(Instant /*at*/, FlowId /*flow*/, const Payload& payload) {
    commands.push_back(payload);
    if (after_command) after_command();
}

void Rig::on_watchdog(Instant at, FlowId /*flow*/) {
    watchdogs.push_back(at);
    if (after_watchdog) after_watchdog();
}

void Rig::on_fail_safe(Instant at, FlowId /*flow*/, const Payload& /*payload*/) {
    fail_safes.push_back(at);
    if (after_fail_safe) after_fail_safe();
}

Message Rig::carried(const Message& message) {
    FrameBody body;
    BitWriter out(body);
    put_messages(out, {.messages = {message}}, now);
    out.finish();
    if (message.is_reading() || message.goes_down()) message_bytes += body.size();
    if ((message.is_reading() || message.goes_down()) && !message.is_spare()) ++bounded;
    BitReader in(view(body));
    MessageList got;
    check(take_messages(in, now - 1us, got), "a message can be read back");
    return got.messages.front();
}

void Rig::after_a_hop(std::function<void()> arrive) { in_flight_.emplace_back(now + hop_time, std::move(arrive)); }

void Rig::relay(const Message& message) {
    heard_ = [this, got = carried(message)] { device_end_->on_command(now, got); };
    device->on_frame(now, 0, {});
}

void Rig::run_for(Duration time) {
    const Instant end = now + time;
    for (int steps_at_once = 0;;) {
        const Instant arrival = in_flight_.empty() ? never : in_flight_.front().first;
        const Instant beacon = now - now.time_since_epoch() % beacon_gap + beacon_gap;
        const Instant next = std::min({arrival, beacon, device->next_wakeup(), root->next_wakeup()});
        if (next > end) break;
        steps_at_once = next > now ? 0 : steps_at_once + 1;
        check(steps_at_once < most_steps_at_once, "a wake-up does not stay in the past");
        now = std::max(now, next);
        if (next == arrival) {
            const auto arrive = std::move(in_flight_.front().second);
            in_flight_.pop_front();
            arrive();
        } else if (next == beacon) {
            device->on_frame(now, 0, {});
        } else {
            device->next_wakeup() == next ? device->on_wakeup(now) : root->on_wakeup(now);
        }
    }
    now = end;
}

}  // namespace punctual::mesh
