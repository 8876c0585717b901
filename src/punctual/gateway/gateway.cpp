#include "punctual/gateway/gateway.hpp"

#include <algorithm>

#include "punctual/gateway/saved_place.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {
namespace {

/// After longer, devices have given the gateway up, and return as soon to one that has plainly restarted.
constexpr Duration place_life = 3s;
constexpr Duration most_clock_disagreement = 10ms;

std::optional<SavedPlace> read_place(ByteView place) {
    const std::optional<ByteView> contents = from_note<ByteView>(place);
    return contents ? tagged::decode<SavedPlace>(*contents) : std::nullopt;
}

}  // namespace

/// Each side needs the other when it is made, so both are given this, which passes their calls on.
class Gateway::Logic final : public RootListener, public MeshSide {
public:
    Logic(Instant now, GatewayConfig config, const RootConfig& root_config, const GatewayPorts& ports)
        : boot_counter(ports.boot_counter),
          worker(ports.worker),
          wall_clock(ports.wall_clock),
          boot_count_before(config.boot_count),
          root(now, root_config, ports.radios, ports.boot_counter, *this, ports.drops),
          wired(now, std::move(config), {*this, ports.wire, ports.store, ports.wall_clock, ports.drops}) {
        has_wires = true;
    }

    /// Sends off what the mesh has just handed over, if it is not to wait for more.
    void after_root(Instant now) {
        if (wired.next_wakeup() <= now) wired.on_wakeup(now);
    }

    void look_for_company(Instant now) {
        if (former_company && !back_at && wired.company(now).carries_as(*former_company)) back_at = now;
    }

    void on_arrival(Instant now, const Arrival& arrival) override { wired.on_arrival(now, arrival); }
    void on_bare_receipts(Instant now, const BareReceipts& bare) override { wired.on_bare_receipts(now, bare); }
    void on_proof(Instant now, const Proof& proof) override { wired.on_proof(now, proof); }
    void on_fail_safes(Instant now, const std::vector<FailSafeEvidence>& actions) override {
        wired.on_fail_safes(now, actions);
    }
    void on_route_down(Instant now, FlowId flow, const std::optional<PathReport>& path, Duration cost) override {
        wired.on_route_down(now, flow, path, cost);
    }
    void on_serial_news(FlowId flow, Serial serial) override { wired.on_serial_news(flow, serial); }
    void send_to_peer(Address gateway, ByteView bytes) override {
        if (has_wires) wired.send_to_peer(gateway, bytes);
    }
    void store_page(std::uint16_t page, ByteView bytes) override { wired.store_page(page, bytes); }
    void start_job(Job job) override { worker.start(std::move(job)); }

    void set_directory(const Directory& directory) override { root.set_directory(directory); }
    [[nodiscard]] std::uint64_t boot_count() const override { return root.boot_count(); }
    void go_on_air(Instant now, std::uint64_t first_count) override { root.go_on_air(now, first_count); }
    void set_serving(Instant now, bool serving) override { root.set_serving(now, serving); }
    [[nodiscard]] bool cell_is_stranded(Instant since) const override { return root.cell_is_stranded(since); }
    [[nodiscard]] Coverage coverage(Instant now) const override { return root.coverage(now); }
    void set_grant(const Grant& grant) override { root.set_grant(grant); }
    void set_wired_time(const std::optional<WiredTime>& time) override { root.set_wired_time(time); }
    void on_stored_page(ByteView bytes) override { root.on_stored_page(bytes); }
    void learn_serial(FlowId flow, Serial serial) override { root.learn_serial(flow, serial); }
    void confirm(Instant now, const FailSafeEvidence& last, UtcTime date) override { root.confirm(now, last, date); }
    void send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                      Handling handling) override {
        root.send_command(now, flow, serial, payload, expires, handling);
    }
    [[nodiscard]] wire::LinkPage links(Instant now, const wire::LinksWanted& wanted) const override {
        return root.links(now, wanted);
    }
    void on_peer_link(Instant now, Address gateway, bool up) override { root.on_peer_link(now, gateway, up); }
    void on_peer(Instant now, Address gateway, ByteView bytes) override { root.on_peer(now, gateway, bytes); }
    void set_keys(const PlantKeys& keys) override { root.set_keys(keys); }
    [[nodiscard]] std::optional<KeyProgress> key_progress() const override { return root.key_progress(); }

    BootCounter& boot_counter;
    Worker& worker;
    const WallClock& wall_clock;
    std::uint64_t boot_count_before;
    /// While the wired side is being made it already calls the mesh, and can't yet be called back.
    bool has_wires = false;
    std::optional<Company> former_company;  ///< Of the start that it has resumed.
    std::optional<Instant> back_at;
    Root root;
    WiredSide wired;
};

Gateway::Gateway(Instant now, GatewayConfig config, const RootConfig& root, const GatewayPorts& ports) {
    config.address = root.station.address;
    config.first_channels = root.station.hardware.channels;
    config.boot_count = ports.boot_counter.read();
    config.first_start = config.boot_count == 0;
    logic_ = std::make_unique<Logic>(now, std::move(config), root, ports);
}

Gateway::~Gateway() = default;

void Gateway::on_frame(Instant now, std::size_t radio, const Reception& reception) {
    logic_->root.on_frame(now, radio, reception);
    logic_->after_root(now);
}

void Gateway::on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) {
    logic_->root.on_transmit_done(now, radio, result);
}

void Gateway::on_energy(Instant now, std::size_t radio, Channel channel, float dbm) {
    logic_->root.on_energy(now, radio, channel, dbm);
}

void Gateway::on_window_failed(Instant now, std::size_t radio, const WindowFailure& failure) {
    logic_->root.on_window_failed(now, radio, failure);
}

void Gateway::on_link_up(Instant now, LinkId link, const Peer& peer) { logic_->wired.on_link_up(now, link, peer); }

void Gateway::on_link_message(Instant now, LinkId link, ByteView message) {
    logic_->wired.on_link_message(now, link, message);
    logic_->look_for_company(now);
}

void Gateway::on_link_down(Instant now, LinkId link) { logic_->wired.on_link_down(now, link); }

void Gateway::on_written(Instant now, const std::optional<std::string>& error) { logic_->wired.on_written(now, error); }

void Gateway::on_read(Instant now, const std::vector<StoreEntry>& entries) { logic_->wired.on_read(now, entries); }

void Gateway::on_job_done(Instant now) { logic_->root.on_job_done(now); }

void Gateway::on_wakeup(Instant now) {
    if (logic_->root.next_wakeup() <= now) logic_->root.on_wakeup(now);
    logic_->after_root(now);
}

Instant Gateway::next_wakeup() const { return std::min(logic_->root.next_wakeup(), logic_->wired.next_wakeup()); }

void Gateway::on_radio_link(Instant now, bool up) {
    logic_->wired.on_radio_link(now, up);
    logic_->look_for_company(now);
}

void Gateway::revoke(Instant now, const std::vector<std::string>& names) { logic_->wired.revoke(now, names); }

void Gateway::record(Instant now, wire::AuditEvent event, const std::string& who, const std::string& detail) {
    logic_->wired.record(now, event, who, detail);
}

void Gateway::set_unsure(bool unsure) { logic_->wired.set_unsure(unsure); }

bool Gateway::is_unsure() const { return logic_->wired.is_unsure(); }

wire::Revoked Gateway::revoked() const { return logic_->wired.revoked(); }

void Gateway::follow(Instant now, const Directory& given) { logic_->wired.follow(now, given); }

wire::Renewal Gateway::follow(wire::FolderSecrets secrets) { return logic_->wired.follow(std::move(secrets)); }

std::optional<KeyProgress> Gateway::key_progress() const { return logic_->key_progress(); }

void Gateway::hand_over(Instant now) { logic_->root.hand_over(now); }

bool Gateway::has_handed_over(Instant now) const { return logic_->root.has_handed_over(now); }

void Gateway::close_disk(Instant now, bool restarts) {
    logic_->root.begin_parting(now);
    logic_->wired.close_disk(now, restarts);
}

bool Gateway::disk_closed() const { return logic_->wired.disk_closed(); }

bool Gateway::radios_idle() const { return logic_->root.idle(); }

bool Gateway::drained() const { return logic_->wired.drained(); }

Buffer Gateway::leave(Instant now, Instant since) const {
    return to_note(tagged::encoded(SavedPlace{.boot_count = logic_->boot_counter.read(),
                                              .left_at = now,
                                              .left_at_utc = logic_->wall_clock.utc(now),
                                              .plant_time = logic_->wired.plant_time(),
                                              .on_air = logic_->wired.on_air(),
                                              .serving = counters().serving,
                                              .mesh = logic_->root.place(since),
                                              .company = logic_->wired.company(now),
                                              .commands = logic_->wired.unsaved_commands()}));
}

Gateway::Resumption Gateway::resume(Instant now, ByteView place, bool takes_over, ByteView earlier_place) {
    const std::optional<SavedPlace> saved = read_place(place);
    const std::optional<SavedPlace> earlier = read_place(earlier_place);
    if (saved) logic_->wired.keep_commands(now, saved->commands);
    if (!saved || (!earlier && !earlier_place.empty()))
        return {.obstacle = "what it left is damaged, or of another release"};
    if (saved->boot_count != logic_->boot_count_before) return {.obstacle = "another start has come between"};
    if (!saved->on_air) return {.obstacle = "no other gateway had confirmed its boot counter"};
    const Duration away = now - saved->left_at;
    if (abs(logic_->wall_clock.utc(now) - saved->left_at_utc - away) > most_clock_disagreement || away < 0s) {
        return {.obstacle = "its clock has been set or started anew"};
    }
    if (away > place_life) return {.obstacle = "it was away for too long"};
    if (!logic_->root.resume(now, saved->mesh)) return {.obstacle = "what it left is of another release"};
    if (earlier) logic_->root.resume(now, earlier->mesh);
    logic_->wired.resume(now, saved->serving, saved->plant_time);
    if (takes_over) logic_->wired.take_over();
    logic_->former_company = saved->company;
    return {.left_at = saved->left_at};
}

std::optional<Instant> Gateway::back_at() const { return logic_->back_at; }

bool Gateway::has_recovered(Instant now) const {
    return !logic_->former_company || logic_->wired.company(now).has_all_of(*logic_->former_company);
}

const GatewayCounters& Gateway::counters() const { return logic_->wired.counters(); }

wire::LinkPage Gateway::links(Instant now, const wire::LinksWanted& wanted) const { return logic_->links(now, wanted); }

const Directory& Gateway::directory() const { return logic_->wired.directory(); }

}  // namespace punctual
