#pragma once

#include <memory>

#include "punctual/bridge/process_image.hpp"
#include "punctual/bridge/register_map.hpp"
#include "punctual/net/address_ranges.hpp"

namespace punctual::bridge {

/// Why a request is refused, by the exception codes of the Modbus application protocol.
enum class Refusal : std::uint8_t {
    none = 0,
    illegal_function = 0x01,
    illegal_address = 0x02,
    illegal_value = 0x03,  ///< For a request's structure only, never for what a register is to hold.
    device_failure = 0x04,
    path_unavailable = 0x0a,
};

enum class WordOrder : std::uint8_t { high_first, low_first };

struct ModbusOptions {
    bool allow_writes = false;
    /// Reads take it to be `high_first` if it is not stated. A write in the wrong order can shut a valve, so whoever
    /// takes writes must state it: here, or in the rows of their own map.
    std::optional<WordOrder> word_order;
    net::AddressRanges writers = net::AddressRanges::of_loopback();  ///< The peers whose writes are allowed.
};

/// What a plant's registers and bits hold, and what a write to them does. It does no I/O.
class RegisterBank final : private ControlListener {
public:
    /// Without a layout it has the default one. The port must stop before this does.
    RegisterBank(ControlPort& port, const ModbusOptions& options, std::unique_ptr<RegisterLayout> layout = nullptr);

    /// Qualities and ages are worked out at the port's `now`. A bit takes one word.
    Refusal read(RegisterPlace first, std::span<std::uint16_t> words) const;
    /// Sends one command to each valve that is written, or refuses and sends none. Nothing means that it is taking
    /// charge of a valve: ask again shortly.
    std::optional<Refusal> write(RegisterPlace first, std::span<const std::uint16_t> words, const Reception& reception);
    void release_idle_valves() { image_.writes().release_idle_valves(); }

    [[nodiscard]] const RegisterLayout& layout() const { return *layout_; }
    [[nodiscard]] ProcessImage& image() { return image_; }

private:
    /// For each valve, its numbers by their place in a command.
    using Written = std::map<FlowId, std::map<std::size_t, double>>;

    void on_directory(const Directory& directory) override { layout_->follow(directory); }

    [[nodiscard]] double raw_number(const Point& point, const Sample& sample, Instant now) const;
    /// Nothing unless the words are all of some valves' values, once each.
    [[nodiscard]] std::optional<Written> decode(RegisterPlace first, std::span<const std::uint16_t> words) const;

    ControlPort& port_;
    bool allow_writes_;
    std::unique_ptr<RegisterLayout> layout_;
    ProcessImage image_;
};

}  // namespace punctual::bridge
