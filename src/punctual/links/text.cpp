#include "punctual/links/text.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace punctual::links {
namespace {

using Row = std::vector<std::string>;

/// `sides` has a '<' or a '>' for each column.
std::string table(std::string_view sides, const std::vector<Row>& rows) {
    std::vector<std::size_t> widths(sides.size());
    for (const Row& row : rows) {
        for (std::size_t i = 0; i < row.size(); ++i) widths.at(i) = std::max(widths.at(i), row[i].size());
    }
    std::string text;
    for (const Row& row : rows) {
        for (std::size_t i = 0; i < row.size(); ++i)
            text += fmt::format(fmt::runtime(sides[i] == '<' ? "{:<{}}  " : "{:>{}}  "), row[i], widths[i]);
        text.erase(text.find_last_not_of(' ') + 1).push_back('\n');
    }
    return text;
}

/// Rounded up, so that nothing looks newer than it is.
std::string span(Duration length) {
    const auto in = [&](Duration unit) { return (length + unit - 1us) / unit; };
    if (length <= 2min) return fmt::format("{} s", in(1s));
    if (length <= 2h) return fmt::format("{} min", in(1min));
    return length <= 48h ? fmt::format("{} h", in(1h)) : fmt::format("{} days", in(24h));
}

std::string ago(std::optional<Duration> age) { return age ? span(*age) + " ago" : "at an unknown time"; }
std::string figure(std::optional<int> value) { return value ? fmt::to_string(*value) : ""; }
std::string percent(std::optional<double> share) { return share ? fmt::format("{:.0f}%", 100 * *share) : ""; }

std::string spaced(std::string_view word) {
    std::string text(word);
    std::ranges::replace(text, '_', ' ');
    return text;
}

std::string channel_table(const Device& device, const Names& names, bool all_channels) {
    std::vector<std::pair<std::string, std::map<int, std::string>>> lines{{"channel", {}}};
    const auto put = [&](const std::string& label, int channel, std::string text) {
        if (text.empty()) return;
        if (lines.back().first != label) lines.push_back({label, {}});
        lines.front().second[channel] = fmt::to_string(channel);
        lines.back().second[channel] = std::move(text);
    };
    for (const auto& [channel, dbm] : device.noise_dbm)
        put("noise, dBm, " + ago(device.noise_age), channel, figure(dbm));
    for (const Link& link : device.links) {
        if (!all_channels && link.use > Use::other_way) continue;
        const std::string_view name = names.of(link.neighbour);
        for (const auto& each : link.channels)
            put(fmt::format("from {}, dBm", name), each.channel, figure(each.signal_dbm));
        for (const auto& each : link.channels) put("  to it, dBm", each.channel, figure(each.far_signal_dbm));
        for (const auto& each : link.channels) put("  loss", each.channel, percent(each.loss));
    }
    if (lines.size() == 1) return "";
    std::vector<Row> rows;
    for (auto& [label, cells] : lines) {
        Row& row = rows.emplace_back(Row{label});
        for (const auto& [channel, heading] : lines.front().second) row.push_back(cells[channel]);
    }
    return '\n' + table('<' + std::string(lines.front().second.size(), '>'), rows);
}

}  // namespace

std::string verdict(const Link& link) {
    if (link.lost_for) return "lost for " + span(*link.lost_for);
    if (link.state == LinkState::weak) return "weak: " + spaced(name(link.weakness));
    return link.state == LinkState::good ? "good" : "stale";
}

std::vector<std::string> notes(const Device& device, const Names& names) {
    std::vector<std::string> found;
    if (!device.trouble.empty())
        found.push_back(device.trouble == "state_lost" ? "does not answer" : "marked: " + spaced(device.trouble));
    if (device.plan == wire::PlanState::none)
        found.emplace_back(device.report_age ? "has no plan" : "has not reported");
    if (device.plan == wire::PlanState::unconfirmed) found.emplace_back("has not confirmed its plan");
    if (const Link* link = device.parent_link(); link != nullptr && link->state <= LinkState::weak)
        found.push_back("the link to its parent is " + verdict(*link));
    if (const std::size_t lost = device.count(LinkState::lost); lost > 0)
        found.push_back(fmt::format("{} link{} lost", lost, lost == 1 ? "" : "s"));
    if (device.only_way) found.push_back(fmt::format("has only one way, through {}", names.of(device.only_way)));
    if (device.joins > 1) found.push_back(fmt::format("joined {} times", device.joins));
    return found;
}

std::string totals(const std::vector<Device>& devices) {
    const auto is_poor = [](const Device& device) {
        return device.parent_link() != nullptr && device.parent_link()->state <= LinkState::weak;
    };
    return fmt::format(
        "{} devices: {} without a confirmed plan, {} on a weak or lost link, {} with only one way", devices.size(),
        devices.size() - std::ranges::count(devices, wire::PlanState::confirmed, &Device::plan),
        std::ranges::count_if(devices, is_poor),
        std::ranges::count_if(devices, [](const Device& device) { return device.only_way.has_value(); }));
}

std::string overview(const std::vector<Device>& devices, const Names& names) {
    std::vector<Row> rows{{"device", "parent", "hops", "dBm", "loss", "link", "measured", "usable", "joins", "notes"}};
    for (const Device& device : devices) {
        const Link* parent = device.parent_link();
        Row& row = rows.emplace_back(7);
        if (parent != nullptr) {
            row = {"",
                   std::string(names.of(parent->neighbour)),
                   fmt::to_string(device.way.size()),
                   figure(parent->signal_dbm),
                   percent(parent->loss),
                   std::string(name(parent->state)),
                   ago(parent->age)};
        }
        row.front() = names.of(device.address);
        row.insert(row.end(), {fmt::format("{} of {}", device.usable(), device.links.size()),
                               fmt::to_string(device.joins), fmt::to_string(fmt::join(notes(device, names), "; "))});
    }
    return totals(devices) + "\n\n" + table("<<>>><>>><", rows);
}

std::string details(const Device& device, const Names& names, bool all_channels) {
    std::string text(names.of(device.address));
    for (const Address node : device.way) text += fmt::format(" > {}", names.of(node));
    for (const std::string& note : notes(device, names)) text += "\n  " + note;
    if (device.only_gateway)
        text += fmt::format("\n  reaches only {} without a weak link", names.of(device.only_gateway));
    if (device.join_age) text += "\n  last joined " + ago(device.join_age);
    if (device.report_age) text += "\n  last reported " + ago(device.report_age);
    if (device.links.empty()) return text + "\n  no neighbour is known\n";
    std::vector<Row> rows{{"neighbour", "use", "dBm", "beacons", "loss", "measured", "link"}};
    for (const Link& link : device.links) {
        rows.push_back({std::string(names.of(link.neighbour)), spaced(name(link.use)), figure(link.signal_dbm),
                        percent(link.beacons), percent(link.loss), ago(link.age), verdict(link)});
    }
    return text + "\n\n" + table("<<>>>><", rows) + channel_table(device, names, all_channels);
}

}  // namespace punctual::links
