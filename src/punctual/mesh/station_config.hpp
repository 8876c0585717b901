#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

#include "punctual/radio/radio.hpp"

namespace punctual {

namespace mesh {
struct Fitted;
extern const Fitted default_fitted;
}  // namespace mesh

/// A few bytes of flash that survive every fault. It is 0 in a new device.
class BootCounter {
public:
    virtual ~BootCounter() = default;
    [[nodiscard]] virtual std::uint64_t read() const = 0;
    /// Keeps all 64 bits, and is durable when it returns. The value never falls. Called at each start, about once in
    /// 16,000 messages or 65,000 frames, and by the default `write_fence`. If it throws a std::exception in a running
    /// sensor, the flow's readings are dropped, and each tries again.
    virtual void write(std::uint64_t value) = 0;
    /// Called with each of the last few messages before such a write, so that it can be done in the background.
    virtual void prepare(std::uint64_t /*value*/) {}

    /// Eight more bytes, in which a sensor notes which flows are bursting. Without them, each loss of power costs it
    /// more of its budget. Give the last value written, or 0 if that may have been lost, but never an earlier one.
    [[nodiscard]] virtual std::uint64_t read_note() const { return 0; }
    /// Called as a burst begins or ends: but for a start's first, under once a minute on average. A reading waits.
    virtual void write_note(std::uint64_t /*value*/) {}

    /// Eight more for each valve, which hold the serial that it has reached. Give the last value written, or 0 if none
    /// was. By default the counter's own high bits keep the highest term that any valve of the device has obeyed. After
    /// a restart, the controller of a valve with a lower term then has to take it over again.
    [[nodiscard]] virtual Serial read_fence(FlowId /*flow*/) const {
        // The valve has obeyed at least the first command of that term.
        return fence_bits() == 0 ? 0 : ((fence_bits() & ~has_term) >> count_bits << fence_shift) + 1;
    }
    /// Durable when it returns, or else it throws a std::exception. Called before a new controller's first command is
    /// handed over, which is dropped if this fails. Also called once in 16,000 commands, after the hand-over.
    virtual void write_fence(FlowId /*flow*/, Serial serial) {
        const std::uint64_t bits = has_term | serial >> fence_shift << count_bits;
        if (bits <= fence_bits()) return;
        if (count() > count_mask) throw std::length_error("the boot count leaves no room for a fence");
        write(bits | count());
    }
    /// `write_fence` for a flash that can be slow. It is asked again every few milliseconds for as long as it gives
    /// false, and the device's watchdogs run meanwhile.
    virtual bool write_fence_soon(FlowId flow, Serial serial) {
        write_fence(flow, serial);
        return true;
    }

    /// Eight more for each valve, in which it notes whether it has fail-safe actions to report. Give the last value
    /// written, or 0 if none was. The default is a note of actions of any date, so without these bytes each loss of
    /// power makes history warn of all the valve's time before.
    [[nodiscard]] virtual std::uint64_t read_valve_note(FlowId /*flow*/) const { return count() > 1 ? 1 : 0; }
    /// Begins the write, and neither waits for it nor throws. Called just before a fail-safe action, again when that
    /// has been reported, and once an hour. That is at most 60 times in any hour, and 12 in the long run.
    virtual void write_valve_note(FlowId /*flow*/, std::uint64_t /*value*/) {}

    /// The boot count: the counter without such a term.
    [[nodiscard]] std::uint64_t count() const { return read() - fence_bits(); }
    void set_count(std::uint64_t count) { write(fence_bits() | count); }
    void prepare_count(std::uint64_t count) { prepare(fence_bits() | count); }

private:
    /// The counter has no room for so many low bits of a serial.
    static constexpr int fence_shift = 28;
    /// A counter with this bit has a fence below it, and the count below that.
    static constexpr std::uint64_t has_term = std::uint64_t{1} << 63;
    /// Epochs on the air repeat long before the count has used these up.
    static constexpr int count_bits = fence_shift - 1;
    static constexpr std::uint64_t count_mask = (std::uint64_t{1} << count_bits) - 1;

    [[nodiscard]] std::uint64_t fence_bits() const { return (read() & has_term) != 0 ? read() & ~count_mask : 0; }
};

/// What devices and gateways alike need in order to take part in the mesh.
struct StationConfig {
    Address address{};
    Hardware hardware;
    std::uint64_t random_seed = 0;                       ///< Differs between stations, and between starts of one.
    const mesh::Fitted* fitted = &mesh::default_fitted;  ///< Only a simulation tries others.
};

}  // namespace punctual
