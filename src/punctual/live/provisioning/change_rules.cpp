#include "punctual/live/provisioning/change_rules.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/wire/list_rules.hpp"

namespace punctual::live {

Mistakes impossible_changes(const Directory& before, const Directory& after) {
    Mistakes mistakes;
    const std::set<std::string> listed = gateway_names(before);
    std::vector<std::string> changed;
    std::ranges::set_symmetric_difference(listed, gateway_names(after), std::back_inserter(changed));
    for (const std::string& name : changed) {
        const auto is_it = [&](const auto& node) { return folded(node.name) == folded(name); };
        const bool was_a_device =
            std::ranges::any_of(before.past.devices, is_it) && std::ranges::none_of(before.past.departures, is_it);
        const auto refuse = [&](std::string_view why) {
            mistakes.add("devices.csv", 0, fmt::format("gateway {} {}", shown(name), why));
        };
        if (was_a_device || (std::ranges::any_of(before.devices, is_it) && std::ranges::any_of(after.devices, is_it))) {
            refuse("changes its role or its letter case, which needs a restart of the plant: take a new name instead");
        }
    }
    if (mistakes.count() == 0 && std::min(listed.size(), gateway_names(after).size()) < 2)
        mistakes.add("devices.csv", 0, "only a plant of two gateways or more takes a change while it runs");
    return mistakes;
}

void check_channels(const ChannelList& next, Mistakes& mistakes) {
    for (const std::vector<std::uint8_t>& earlier : next.earlier) {
        if (std::ranges::find_first_of(earlier, next.channels) != earlier.end()) continue;
        return mistakes.add(
            "plant.toml", 0,
            fmt::format(
                "a device whose file has the channels [{}] would not find the plant. Keep one of those for now. "
                "Then give every device its new file, and drop that channel with `apply --files-copied`",
                fmt::join(earlier, ", ")));
    }
}

bool is_tighter(const FlowSpec& before, const FlowSpec& after) {
    return after.deadline < before.deadline || after.q > before.q;
}

bool is_harder(const FlowSpec& before, const FlowSpec& after) {
    return is_tighter(before, after) || after.period < before.period || after.min_period < before.min_period ||
           after.payload_bytes > before.payload_bytes || after.priority > before.priority;
}

bool asks_again(const FlowSpec& row, const FlowSpec& refused, const FlowSpec& in_force) {
    const auto keeps = [&](auto term, auto harder) {
        return harder(refused.*term, in_force.*term) && !harder(refused.*term, row.*term);
    };
    return keeps(&FlowSpec::deadline, std::less{}) || keeps(&FlowSpec::q, std::greater{}) ||
           keeps(&FlowSpec::period, std::less{}) || keeps(&FlowSpec::min_period, std::less{}) ||
           keeps(&FlowSpec::payload_bytes, std::greater{}) || keeps(&FlowSpec::priority, std::greater{});
}

bool needs_trial(const Directory& before, const FlowEntry& old, const FlowSpec& after) {
    return old.spec.direction == after.direction && is_harder(old.spec, after) &&
           flaw_in(old, format_of(before, old.spec.id)).empty();
}

void put_back(Directory& loaded, std::size_t row, const Directory& before, const FlowEntry& old) {
    FlowEntry& flow = loaded.flows[row];
    const FlowSpec numbered = std::exchange(flow.spec, old.spec);
    flow.spec.id = numbered.id;
    flow.spec.device = numbered.device;
    flow.loop = old.loop;
    std::erase_if(loaded.ranges, [&](const FlowRange& range) { return range.flow == numbered.id; });
    if (const auto range = std::ranges::find(before.ranges, old.spec.id, &FlowRange::flow);
        range != before.ranges.end())
        loaded.ranges.push_back({numbered.id, range->range});
    std::erase_if(loaded.instruments.listed, [&](const Instrument& each) { return each.flow == numbered.id; });
    Instrument instrument = before.instruments.of(old.spec.id);
    instrument.flow = numbered.id;
    loaded.instruments.add(std::move(instrument));
}

void copy_row(Directory& into, const Directory& from, const FlowEntry& flow) {
    const auto row = std::ranges::find(into.flows, flow.name, &FlowEntry::name);
    if (row != into.flows.end()) put_back(into, static_cast<std::size_t>(row - into.flows.begin()), from, flow);
}

std::optional<std::vector<FlowEntry>> edited_rows(Directory before, const Directory& after) {
    std::map<FlowId, PayloadFormat> old_formats = formats_of(before);
    const std::map<FlowId, PayloadFormat> formats = formats_of(after);
    std::vector<FlowEntry> edited;
    for (const FlowEntry& flow : after.flows) {
        if (formats.at(flow.spec.id) != old_formats[flow.spec.id]) copy_row(before, after, edited.emplace_back(flow));
    }
    return same_lists(before, after) ? std::optional(edited) : std::nullopt;
}

}  // namespace punctual::live
