#include "punctual/wire/difference.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "punctual/core/fillings.hpp"
#include "punctual/core/flow_labels.hpp"
#include "punctual/core/list_words.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual {
namespace {

// A row under its file's column names. The first cell is its name.
using Cells = std::vector<std::pair<std::string_view, std::string>>;
using Rows = std::map<std::uint16_t, Cells>;

constexpr std::string_view none = "(none)";

Rows device_rows(const Directory& directory) {
    Rows rows;
    for (const DeviceEntry& device : directory.devices) {
        rows[number(device.address)] = {{"device", device.name},
                                        {"role", std::string(role_names.at(number(device.role)))},
                                        {"hardware", fmt::to_string(device.hardware)}};
    }
    return rows;
}

using Formats = std::map<FlowId, PayloadFormat>;

/// Gateways compare lists between two readings, so a flow that has not changed is not put into words.
std::set<FlowId> unchanged_flows(const Directory& before, const Formats& old_formats, const Directory& after,
                                 const Formats& formats) {
    std::map<FlowId, const FlowEntry*> old;
    for (const FlowEntry& flow : before.flows) old[flow.spec.id] = &flow;
    std::set<FlowId> unchanged;
    for (const FlowEntry& flow : after.flows) {
        const FlowId id = flow.spec.id;
        if (old.contains(id) && *old[id] == flow && old_formats.at(id) == formats.at(id)) unchanged.insert(id);
    }
    return unchanged;
}

Rows flow_rows(const Directory& directory, const Formats& formats, const Rows& devices,
               const std::set<FlowId>& left_out) {
    Rows rows;
    const auto or_none = [](const std::string& text) { return text.empty() ? std::string(none) : text; };
    for (const auto& [name, loop, spec] : directory.flows) {
        if (left_out.contains(spec.id)) continue;
        const PayloadFormat& format = formats.at(spec.id);
        const auto& [flow, variables, description, watchdog, fail_safe] = format.instrument();
        rows[number(spec.id)] = {{"flow", name},
                                 {"device", devices.at(number(spec.device)).front().second},
                                 {"direction", std::string(direction_names.at(number(spec.direction)))},
                                 {"period_ms", fmt::to_string(to_ms(spec.period))},
                                 {"min_period_ms", fmt::to_string(to_ms(spec.min_period))},
                                 {"deadline_ms", fmt::to_string(to_ms(spec.deadline))},
                                 {"q", fmt::to_string(spec.q)},
                                 {"priority", fmt::to_string(spec.priority)},
                                 {"payload_bytes", fmt::to_string(spec.payload_bytes)},
                                 {"loop", or_none(loop)},
                                 {"min", or_none(format.range().min_text())},
                                 {"max", or_none(format.range().max_text())},
                                 {"values", or_none(variables == Instrument{}.variables ? "" : to_text(variables))},
                                 {"description", or_none(description.empty() ? "" : fmt::format("{:?}", description))},
                                 {"watchdog_ms", or_none(watchdog == 0us ? "" : fmt::to_string(to_ms(watchdog)))},
                                 {"fail_safe_value", or_none(format.text(fail_safe))}};
    }
    return rows;
}

std::string describe(const Cells* before, const Cells& after) {
    std::vector<std::string> parts;
    for (std::size_t i = 0; i < after.size(); ++i) {
        const auto& [column, value] = after[i];
        if (before == nullptr) {
            if (i > 0 && value != none) parts.push_back(fmt::format("{} {}", column, value));
        } else if ((*before)[i].second != value) {
            parts.push_back(fmt::format("{} {} -> {}", column, (*before)[i].second, value));
        }
    }
    return fmt::format("{}", fmt::join(parts, ", "));
}

void compare(const Rows& before, const Rows& after, bool is_device, std::vector<Difference>& found) {
    using enum Difference::Kind;
    for (const auto& [key, cells] : before) {
        if (!after.contains(key)) found.push_back({removed, is_device, cells.front().second, ""});
    }
    for (const auto& [key, cells] : after) {
        const auto old = before.find(key);
        if (old == before.end()) {
            found.push_back({added, is_device, cells.front().second, describe(nullptr, cells)});
        } else if (old->second != cells) {
            found.push_back({changed, is_device, cells.front().second, describe(&old->second, cells)});
        }
    }
}

}  // namespace

std::vector<Difference> differences(const Directory& before, const Directory& after) {
    const Rows devices_before = device_rows(before);
    const Rows devices_after = device_rows(after);
    std::vector<Difference> found;
    compare(devices_before, devices_after, true, found);
    const Formats old_formats = formats_of(before);
    const Formats formats = formats_of(after);
    // A flow's row names its device, whose letter case may have changed.
    const std::set<FlowId> unchanged = std::ranges::count(found, Difference::Kind::changed, &Difference::kind) == 0
                                           ? unchanged_flows(before, old_formats, after, formats)
                                           : std::set<FlowId>{};
    compare(flow_rows(before, old_formats, devices_before, unchanged),
            flow_rows(after, formats, devices_after, unchanged), false, found);
    const FlowLabels old_labels(before);
    const FlowLabels labels(after);
    std::map<FlowId, std::size_t> old_sizes;
    for (const FlowEntry& flow : before.flows) old_sizes[flow.spec.id] = flow.spec.payload_bytes;
    std::set<std::string> changed;
    for (const auto& [name, loop, spec] : after.flows) {
        const Fillings fillings(revisions_of(after.instruments, spec.id));
        const Meaning meaning = fillings.original(labels.of(spec.id).meaning);
        // A valve whose file names no values has only the size to go by.
        const bool is_resized = spec.direction == Direction::down && meaning == Meaning::bare_float &&
                                spec.payload_bytes != old_sizes[spec.id];
        const ValueRange range = labels.of(spec.id).limits.value_or(ValueRange{});
        const ValueRange old_range = old_labels.of(spec.id).limits.value_or(ValueRange{});
        const bool is_widened =
            spec.direction == Direction::down && (range.min < old_range.min || range.max > old_range.max);
        if (is_resized || is_widened || meaning != fillings.original(old_labels.of(spec.id).meaning))
            changed.insert(name);
    }
    for (Difference& each : found)
        each.changes_meaning = each.kind == Difference::Kind::changed && !each.is_device && changed.contains(each.name);
    return found;
}

std::string to_text(const Difference& difference) {
    return fmt::format("{} {} {}{}{}", std::string_view("+-~")[number(difference.kind)],
                       difference.is_device ? "device" : "flow", difference.name, difference.detail.empty() ? "" : ": ",
                       difference.detail);
}

}  // namespace punctual
