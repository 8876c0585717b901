#pragma once

#include "punctual/bridge/register_encoding.hpp"
#include "punctual/core/directory.hpp"

namespace punctual::bridge {

inline constexpr int registers_per_unit = 1 << 16;

enum class Table : std::uint8_t { coil, discrete, input, holding };

constexpr bool has_bits(Table table) { return table == Table::coil || table == Table::discrete; }
constexpr bool can_hold(Table table, ValueType type) { return !has_bits(table) || type == ValueType::boolean; }
constexpr bool is_writable(Table table) { return table == Table::coil || table == Table::holding; }
/// Over TCP, both 0 and 255 mean the server itself.
constexpr int meant_unit(int unit) { return unit == 0 || unit == 255 ? 1 : unit; }

struct RegisterPlace {
    int unit = 1;
    int address = 0;  ///< As on the wire, from 0.
    Table table = Table::holding;
};

/// What a point shows of its flow. `usable` is 1 while the quality is good or degraded.
enum class Shows : std::uint8_t { value, quality, good, usable, age_ms };

/// Which of a flow's values a point shows.
enum class Keeps : std::uint8_t {
    latest,      ///< The latest, whatever its quality.
    last_sound,  ///< The last that was no fault, however old.
    recent,      ///< The latest if it is no fault and not too old, and otherwise none.
};

/// One number in a register map.
struct Point {
    RegisterPlace place;         ///< Of its first register.
    std::optional<FlowId> flow;  ///< Nothing if the plant no longer has the flow, or the value.
    std::size_t variable = 0;
    Shows shows = Shows::value;
    Encoding encoding;
    std::optional<double> substitute;  ///< The raw number that is shown in place of a value that is not usable.
    Keeps keeps = Keeps::latest;
};

/// Says which point is where: by the default rule, or by a user's file.
class RegisterLayout {
public:
    virtual ~RegisterLayout() = default;

    /// Call this before the other methods, and at each change of the plant.
    virtual void follow(const Directory& directory) = 0;
    [[nodiscard]] virtual bool has_function(int code) const = 0;
    [[nodiscard]] virtual bool has_unit(int unit) const = 0;
    /// The points that have any of these addresses, in order.
    [[nodiscard]] virtual std::vector<Point> read_by(RegisterPlace first, int count) const = 0;
    /// The points that a write to these addresses covers. The caller checks that they are valves' values and fill the
    /// addresses exactly.
    [[nodiscard]] virtual std::vector<Point> written_by(RegisterPlace first, int count) const = 0;
    /// Whether each point that shows one of this flow's numbers can hold it.
    [[nodiscard]] virtual bool holds(FlowId flow, std::span<const double> numbers) const = 0;
};

}  // namespace punctual::bridge
