#include "punctual/bridge/user_layout.hpp"

#include <algorithm>

#include "punctual/plant/words.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::bridge {

std::optional<std::size_t> find_value(std::span<const Variable> variables, std::string_view name) {
    if (name.empty() && variables.size() == 1) return 0;
    NameIndex names;
    for (const Variable& variable : variables) names.add(variable.name);
    return names.find(name);
}

UserLayout::UserLayout(std::vector<MapRow> rows, OnLost on_lost)
    : rows_(std::move(rows)), on_lost_(std::move(on_lost)) {
    for (const MapRow& row : rows_) units_.insert(row.point.place.unit);
}

void UserLayout::follow(const Directory& directory) {
    NameIndex names;
    for (const FlowEntry& entry : directory.flows) names.add(entry.name);
    const auto formats = formats_of(directory);
    value_rows_.clear();
    for (std::size_t i = 0; i < rows_.size(); ++i) {
        Point& point = rows_[i].point;
        const bool had_flow = point.flow.has_value();
        point.flow.reset();
        if (const auto listed = names.find(rows_[i].flow)) {
            const FlowId flow = directory.flows[*listed].spec.id;
            std::optional<std::size_t> variable = 0;
            if (point.shows == Shows::value) {
                value_rows_.emplace(flow, i);
                const std::vector<Variable>& variables = formats.at(flow).variables();
                variable = find_value(variables, rows_[i].value);
                if (variable && !can_hold(point.place.table, variables[*variable].type)) variable.reset();
            }
            if (variable) point.flow = flow;
            point.variable = variable.value_or(0);
        }
        if (had_flow && !point.flow) on_lost_(rows_[i]);
    }
}

std::vector<Point> UserLayout::read_by(RegisterPlace first, int count) const {
    auto row =
        std::ranges::upper_bound(rows_, sort_key(first), {}, [](const MapRow& each) { return end_key(each.point); });
    std::vector<Point> points;
    for (; row != rows_.end() && sort_key(row->point.place) < sort_key(first, count); ++row)
        points.push_back(row->point);
    return points;
}

std::vector<Point> UserLayout::written_by(RegisterPlace first, int count) const {
    std::vector<Point> points = read_by(first, count);
    if (points.empty() || !points[0].flow) return points;
    std::map<std::size_t, Point> printed;
    for (auto [each, end] = value_rows_.equal_range(*points[0].flow); each != end; ++each) {
        const MapRow& row = rows_[each->second];
        if (row.is_printed && row.point.flow && row.point.place.table == first.table)
            printed.emplace(row.point.variable, row.point);
    }
    const auto is_own_value = [&](const Point& point) {
        return point.flow == points[0].flow && point.shows == Shows::value;
    };
    if (!printed.contains(0) || sort_key(printed.at(0).place) != sort_key(first) ||
        std::ranges::count_if(points, is_own_value) >= std::ssize(printed))
        return points;
    points.clear();
    for (auto& [variable, point] : printed) {
        point.place = first;
        first.address += point.encoding.width();
        points.push_back(point);
    }
    return points;
}

bool UserLayout::holds(FlowId flow, std::span<const double> numbers) const {
    const auto [from, to] = value_rows_.equal_range(flow);
    return std::all_of(from, to, [&](const auto& each) {
        const Point& point = rows_[each.second].point;
        return point.flow && point.encoding.fits(numbers[point.variable]);
    });
}

}  // namespace punctual::bridge
