#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/old/station.hpp"

namespace punctual::mesh::old {
namespace {

class DeviceCarrier final : public Carrier {
public:
    DeviceCarrier(Instant now, const CarrierPorts& ports)
        : station_(
              now, ports.config, Station::Role::device, ports.keys, {&ports.radio}, ports.blocks, ports.drops,
              [&listener = ports.listener](Instant at, const Message& command) { listener.on_command(at, command); },
              [&listener = ports.listener](Instant at, const Grant& grant) { return listener.on_grant(at, grant); }) {}

    void set_flow(Instant now, const FlowSpec& flow, bool open) override {
        if (flow.direction == Direction::down) station_.topology().set_own_flow(now, flow.id, open);
    }
    void submit(Instant now, const Message& message) override { forwarder_.submit(now, message); }
    std::optional<PathReport> assess(Instant now, const FlowSpec& flow, const Offered& offered) override {
        return forwarder_.assess(now, flow, offered);
    }

    [[nodiscard]] bool warns_of_way_up(Instant now) const override { return station_.watch().warns_of_way_up(now); }
    [[nodiscard]] bool is_shaky(Instant now) const override { return forwarder_.is_shaky(now); }
    [[nodiscard]] bool is_crowded() const override { return forwarder_.is_crowded(); }
    [[nodiscard]] bool has_waiting(FlowId flow, Instant since) const override {
        return forwarder_.has_waiting(flow, since);
    }
    [[nodiscard]] std::size_t queued() const override { return forwarder_.queued(); }

    [[nodiscard]] std::span<const std::byte> own_memory() const override { return std::as_bytes(std::span(this, 1)); }
    void prefetch_tables() override { station_.prefetch_tables(); }

    bool admits_own(Instant now, const Message& reading) override { return forwarder_.admits_own(now, reading); }
    void on_trouble() override { forwarder_.on_trouble(); }
    [[nodiscard]] bool receipts_contend() const override { return !forwarder_.plans(); }
    [[nodiscard]] bool always_repeats_reports() const override { return true; }
    [[nodiscard]] bool ignores_tenure() const override { return true; }

    void on_frame(Instant now, std::size_t radio, const Reception& reception) override {
        station_.on_frame(now, radio, reception);
    }
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override {
        station_.on_transmit_done(now, radio, result);
    }
    void on_energy(Instant now, std::size_t /*radio*/, Channel channel, float dbm) override {
        station_.on_energy(now, channel, dbm);
    }
    void on_window_failed(Instant /*now*/, std::size_t /*radio*/, const WindowFailure& failure) override {
        station_.on_window_failed(failure);
    }
    void on_wakeup(Instant now) override { station_.run(now); }
    [[nodiscard]] Instant next_wakeup() const override { return station_.next_wakeup(); }

private:
    Station station_;
    Forwarder& forwarder_ = station_.forwarder();
};

}  // namespace

std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports) {
    return std::make_unique<DeviceCarrier>(now, ports);
}

}  // namespace punctual::mesh::old
