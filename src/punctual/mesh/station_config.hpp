#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "punctual/radio/radio.hpp"

namespace punctual {

/// A few bytes of flash that survive every fault. It is 0 in a new device.
class BootCounter {
public:
    virtual ~BootCounter() = default;
    [[nodiscard]] virtual std::uint64_t read() const = 0;
    /// Durable when it returns. Called at each start, and about once in 16,000 messages or 65,000 frames.
    virtual void write(std::uint64_t value) = 0;

    /// Eight more bytes, in which a sensor notes whether it is bursting. Without them, each loss of power costs it more
    /// of its budget. Give the last value written, or 0 if that may have been lost, but never an earlier one.
    [[nodiscard]] virtual std::uint64_t read_note() const { return 0; }
    /// Called up to twice for a start, and otherwise less than once a minute on average. A reading waits for it.
    virtual void write_note(std::uint64_t /*value*/) {}

    /// Eight more for each valve, which hold the serial that it has reached. Without them, a valve that restarts obeys
    /// a controller that it had fenced, until it hears the later one. Give the last value written, or 0 if none was.
    [[nodiscard]] virtual Serial read_fence(FlowId /*flow*/) const { return 0; }
    /// Durable when it returns, or else it throws a std::exception. Called before a new controller's first command is
    /// handed over, which is dropped if this fails. Also called once in 16,000 commands, after the hand-over.
    virtual void write_fence(FlowId /*flow*/, Serial /*serial*/) {}
};

/// What devices and gateways alike need in order to take part in the mesh.
struct StationConfig {
    Address address{};
    Hardware hardware;
    std::string router;             ///< One of `all_router_names()`.
    std::uint64_t random_seed = 0;  ///< Differs between stations, and between starts of one.
};

/// The routers that keep every promise, which the swarm draws from. The first is the default.
std::vector<std::string_view> router_names();
/// Those, and then any that are still being built.
std::vector<std::string_view> all_router_names();

}  // namespace punctual
