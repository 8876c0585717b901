#include "carrier/probe_stack.hpp"

#include "punctual/mesh/carrier.hpp"

namespace punctual::mesh {

std::map<Address, RootProbe> root_probes;
std::map<Address, DeviceKeys> device_probes;

namespace {

template <class Base>
struct Silent : Base {
    void submit(Instant /*now*/, const Message& /*message*/) override {}
    void on_frame(Instant /*now*/, std::size_t /*radio*/, const Reception& /*reception*/) override {}
    void on_transmit_done(Instant /*now*/, std::size_t /*radio*/, const TransmitResult& /*result*/) override {}
    void on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) override {}
    void on_wakeup(Instant /*now*/) override {}
    [[nodiscard]] Instant next_wakeup() const override { return never; }
};

struct ProbeDevice final : Silent<Carrier> {
    void set_flow(Instant /*now*/, const FlowSpec& /*flow*/, bool /*open*/) override {}
    std::optional<PathReport> assess(Instant /*now*/, const FlowSpec& /*flow*/, const Offered& /*offered*/) override {
        return std::nullopt;
    }
    [[nodiscard]] bool warns_of_way_up(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_shaky(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_crowded() const override { return false; }
    [[nodiscard]] bool has_waiting(FlowId /*flow*/, Instant /*since*/) const override { return false; }
    [[nodiscard]] std::size_t queued() const override { return 0; }
};

struct ProbeRoot final : Silent<RootCarrier> {
    explicit ProbeRoot(const RootCarrierPorts& ports) : probe(root_probes[ports.config.address]) {
        probe.host = &ports.host;
    }

    void set_directory(const Directory& directory) override {
        probe.directory = directory;
        // The first call comes while the gateway is still being made. No link is up, so this must be dropped.
        for (const DeviceEntry& device : directory.devices) probe.host->send_to_peer(device.address, {});
    }
    void on_peer_link(Instant /*now*/, Address gateway, bool up) override { probe.link_news[gateway].push_back(up); }
    void on_peer(Instant now, Address gateway, ByteView bytes) override {
        probe.heard.push_back({now, gateway, {bytes.begin(), bytes.end()}});
    }

    void begin_parting(Instant /*now*/) override {}
    void go_on_air(Instant /*now*/, bool /*new_life*/) override {}
    void set_serving(Instant /*now*/, bool /*serving*/) override {}
    [[nodiscard]] bool cell_is_stranded(Instant /*since*/) const override { return false; }
    void set_wired_time(const WiredTime& /*time*/) override {}
    void set_grant(const Grant& /*grant*/) override {}
    void carry(Instant /*now*/, const Grant& /*grant*/) override {}
    [[nodiscard]] bool idle() const override { return true; }
    void report_ways_down(Instant /*now*/) override {}
    [[nodiscard]] std::vector<std::uint8_t> save(Instant /*since*/) const override { return {}; }
    bool resume(Instant /*now*/, ByteView /*saved*/) override { return false; }

    RootProbe& probe;
};

}  // namespace

std::unique_ptr<Carrier> make_carrier(Instant /*now*/, const CarrierPorts& ports) {
    device_probes[ports.config.address] = ports.keys;
    return std::make_unique<ProbeDevice>();
}

std::unique_ptr<RootCarrier> make_root_carrier(Instant /*now*/, const RootCarrierPorts& ports) {
    return std::make_unique<ProbeRoot>(ports);
}

}  // namespace punctual::mesh
