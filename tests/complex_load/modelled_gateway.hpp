#pragma once

#include <queue>

#include "complex_load/machine.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual::complex_load {

/// A gateway's real wired side, with a model of its mesh, and a store in memory whose syncs take 1 ms.
class ModelledGateway final : public Machine, MeshSide, Store, WallClock {
public:
    ModelledGateway(World& world, std::size_t index, const std::shared_ptr<const Directory>& directory);

    void follow(const std::shared_ptr<const Directory>& directory);

private:
    struct Device {
        FlowSpec spec;
        Duration travel{};
        Instant next_sample;
        Instant next_report;
        Duration report_gap = 1s;
        Instant heard;
        Serial serial = serial_block;
        std::uint16_t steady_readings = 0;
    };
    using Turn = std::pair<Instant, FlowId>;

    WireHost& host() override { return *side_; }
    [[nodiscard]] Instant next_wakeup() const override { return std::min(side_->next_wakeup(), turns_.top().first); }
    void on_wakeup(Instant now) override;
    /// Each returns when the device is heard next.
    Instant hear_sensor(Instant now, Instant due, Device& sensor);
    Instant hear_valve(Instant now, Instant due, Device& valve);
    void prove(Instant now, Instant due, Device& device);

    void set_directory(const Directory& /*directory*/) override {}
    [[nodiscard]] std::uint64_t boot_count() const override { return 1; }
    void go_on_air(Instant /*now*/, std::uint64_t /*first_count*/) override {}
    void set_serving(Instant /*now*/, bool /*serving*/) override {}
    [[nodiscard]] bool cell_is_stranded(Instant /*since*/) const override { return false; }
    void set_grant(const Grant& /*grant*/) override {}
    void set_wired_time(const std::optional<WiredTime>& /*time*/) override {}
    void learn_serial(FlowId /*flow*/, Serial /*serial*/) override {}
    void send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                      Handling handling) override;

    StoreContents contents() override { return {}; }
    std::vector<StoreEntry> read_now(const StoreRead& read) override;
    void write(StoreWrite write) override;
    void read(const StoreRead& read) override;
    [[nodiscard]] UtcTime utc(Instant now) const override { return World::utc(now); }

    PathReport path_;
    std::map<FlowId, Device> devices_;
    std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
    std::deque<Buffer> log_;
    std::unique_ptr<WiredSide> side_;
};

}  // namespace punctual::complex_load
