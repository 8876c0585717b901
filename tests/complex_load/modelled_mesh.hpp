#pragma once

#include <deque>
#include <queue>

#include "complex_load/plant.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual::complex_load {

/// What a gateway's mesh would tell it: readings, receipts, heartbeats and reports. A second after a gateway has
/// stopped serving, its devices have moved to the others of its area, and they come back when it serves again.
class ModelledMesh final : public MeshSide {
public:
    struct Setting {
        std::size_t gateway = 0;  ///< Its place in the directory.
        Instant start;
        std::uint64_t seed = 0;
        Alarm alarm;
        std::uint64_t boot_count = 1;
        /// Told of each reading, and when it was due, before the gateway is.
        std::function<void(const Arrival&, Instant due)> on_reading;
    };

    ModelledMesh(Instant now, const Directory& directory, Setting setting);

    void on_wakeup(Instant now, RootListener& gateway);
    [[nodiscard]] Instant next_wakeup() const;

    void set_directory(const Directory& /*directory*/) override {}
    [[nodiscard]] std::uint64_t boot_count() const override { return setting_.boot_count; }
    void go_on_air(Instant /*now*/, std::uint64_t first_count) override { setting_.boot_count = first_count; }
    void set_serving(Instant /*now*/, bool serving) override { serving_ = serving; }
    [[nodiscard]] bool cell_is_stranded(Instant /*since*/) const override { return false; }
    void set_grant(const Grant& /*grant*/) override {}
    void set_wired_time(const std::optional<WiredTime>& /*time*/) override {}
    void learn_serial(FlowId flow, Serial serial) override;
    void send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                      Handling handling) override;
    void on_peer(Instant now, Address gateway, ByteView bytes) override;

private:
    struct Device {
        FlowSpec spec;
        Sensor sensor;  ///< A valve has only its `travel` from this.
        bool is_here = false;
        Instant turn;
        Instant next_report;
        Duration report_gap = 1s;
        Instant heard;
        Serial serial = serial_block;
    };
    using Turn = std::pair<Instant, FlowId>;

    void beat(Instant now, RootListener& gateway);
    [[nodiscard]] bool is_here(FlowId flow, const std::vector<std::size_t>& serving) const;
    void adopt(Instant now, Device& device);
    /// Each returns when the device is heard next.
    Instant hear_sensor(Instant now, Device& device, RootListener& gateway);
    Instant hear_valve(Instant now, Device& valve, RootListener& gateway);
    void prove(Instant now, Device& device, RootListener& gateway);

    Setting setting_;
    Random random_;
    PathReport path_;
    bool serving_ = false;
    Instant next_beat_;
    std::map<std::size_t, Instant> served_at_;  ///< For each gateway of the area.
    std::optional<std::vector<std::size_t>> last_serving_;
    std::map<FlowId, Device> devices_;
    std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
    std::deque<Arrival> receipts_;
};

}  // namespace punctual::complex_load
