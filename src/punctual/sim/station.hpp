#pragma once

#include <map>
#include <memory>
#include <vector>

#include "punctual/mesh/station_config.hpp"
#include "punctual/sim/process.hpp"
#include "punctual/sim/world.hpp"

namespace punctual::sim {

class Flash final : public BootCounter {
public:
    [[nodiscard]] std::uint64_t read() const override { return value_; }
    void write(std::uint64_t value) override { value_ = value; }
    [[nodiscard]] std::uint64_t read_note() const override { return note_; }
    void write_note(std::uint64_t value) override { note_ = value; }
    [[nodiscard]] Serial read_fence(FlowId flow) const override {
        return fences_.contains(flow) ? fences_.at(flow) : 0;
    }
    void write_fence(FlowId flow, Serial serial) override { fences_[flow] = serial; }
    [[nodiscard]] std::uint64_t read_valve_note(FlowId flow) const override {
        return valve_notes_.contains(flow) ? valve_notes_.at(flow) : 0;
    }
    void write_valve_note(FlowId flow, std::uint64_t value) override { valve_notes_[flow] = value; }

private:
    std::uint64_t value_ = 0;
    std::uint64_t note_ = 0;
    std::map<FlowId, Serial> fences_;
    std::map<FlowId, std::uint64_t> valve_notes_;
};

/// A process with radios: a device or a gateway.
class Station : public Process {
public:
    Station(World& world, std::size_t index);

    [[nodiscard]] BootCounter& boot_counter() { return flash_; }

    /// What the air tells the host. A test may call these too, to replay or forge a frame.
    void on_frame(std::size_t radio, const Reception& reception);
    void on_transmit_done(std::size_t radio, const TransmitResult& result);
    void on_energy(std::size_t radio, Channel channel, float dbm);
    void on_window_failed(std::size_t radio, const WindowFailure& failure);

protected:
    [[nodiscard]] virtual RadioHost& host() = 0;
    void stop() override;
    void on_paused(bool paused) override;

    /// Gives the radios power, and returns them.
    std::vector<Radio*> start_radios();
    /// Each call has a new random seed.
    [[nodiscard]] StationConfig next_config();
    [[nodiscard]] const DeviceEntry& entry() const { return world_.devices[index_]; }
    [[nodiscard]] World& world() const { return world_; }
    [[nodiscard]] Random& random() { return random_; }

private:
    [[nodiscard]] std::size_t place_in_air() const { return world_.place_in_air(index_); }

    World& world_;
    std::size_t index_;
    Random random_;
    Flash flash_;
    std::vector<std::unique_ptr<Radio>> tapped_radios_;
};

}  // namespace punctual::sim
