#pragma once

#include <functional>
#include <set>

#include "punctual/bridge/register_layout.hpp"

namespace punctual::bridge {

/// A point of a user's map. It goes by names, since a change of the plant may move a value within its flow.
struct MapRow {
    std::size_t line = 0;
    std::string flow;
    std::string value;  ///< Empty for the flow's only value, and for a point that shows none.
    Point point;
    /// It is written as `--map` prints the default map. A write to its flow then has all the values side by side from
    /// the first one's address, wherever the others are read.
    bool is_printed = false;
};

/// The order of a map's rows, for the address that is so much `further` on.
inline auto sort_key(const RegisterPlace& place, int further = 0) {
    return std::tuple(meant_unit(place.unit), place.table, place.address + further);
}
/// Of the first address behind the point.
inline auto end_key(const Point& point) { return sort_key(point.place, point.encoding.width()); }

/// The layout of a user's own map.
class UserLayout final : public RegisterLayout {
public:
    /// Is told of each row whose flow or value a change of the plant has taken away.
    using OnLost = std::function<void(const MapRow&)>;

    /// The rows are in order, and don't overlap.
    UserLayout(std::vector<MapRow> rows, OnLost on_lost);

    void follow(const Directory& directory) override;
    [[nodiscard]] bool has_function(int /*code*/) const override { return true; }
    [[nodiscard]] bool has_unit(int unit) const override { return units_.contains(meant_unit(unit)); }
    [[nodiscard]] std::vector<Point> read_by(RegisterPlace first, int count) const override;
    [[nodiscard]] std::vector<Point> written_by(RegisterPlace first, int count) const override;
    [[nodiscard]] bool holds(FlowId flow, std::span<const double> numbers) const override;

private:
    std::vector<MapRow> rows_;
    OnLost on_lost_;
    std::set<int> units_;
    std::multimap<FlowId, std::size_t> value_rows_;  ///< Places in `rows_`, also of values that the flow has lost.
};

/// The place of the value that a row names.
std::optional<std::size_t> find_value(std::span<const Variable> variables, std::string_view name);

}  // namespace punctual::bridge
