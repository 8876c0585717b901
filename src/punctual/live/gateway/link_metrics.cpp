#include "punctual/live/gateway/link_metrics.hpp"

#include <numeric>

#include "punctual/gateway/gateway.hpp"
#include "punctual/links/diagnosis.hpp"
#include "punctual/live/gateway/metric_families.hpp"
#include "punctual/record/names.hpp"

namespace punctual::live {
namespace {

using links::Device;
using links::Link;
using Figure = std::optional<double>;

Figure seconds(std::optional<Duration> age) { return age ? Figure(to_seconds(*age)) : std::nullopt; }

std::vector<Device> cell_of(const std::string& gateway, const Directory& directory, const links::Diagnosis& diagnosis) {
    std::vector<Address> others;
    for (const DeviceEntry& entry : directory.devices) {
        if (entry.role == Role::gateway && entry.name != gateway) others.push_back(entry.address);
    }
    std::vector<Device> devices = worst_first(directory, diagnosis);
    std::erase_if(devices, [&](const Device& device) {
        return !device.way.empty() && std::ranges::count(others, device.way.back()) > 0;
    });
    return devices;
}

/// A series for each device and channel would make 80,000 on a large plant.
void add_channels(Families& out, const std::vector<Device>& devices) {
    std::map<int, std::vector<double>> losses;
    std::map<int, std::vector<int>> noises;
    for (const Device& device : devices) {
        for (const auto& [channel, dbm] : device.noise_dbm) noises[channel].push_back(dbm);
        if (const Link* link = device.parent_link()) {
            for (const links::ChannelFigures& each : link->channels) losses[each.channel].push_back(each.loss);
        }
    }
    out.declare("mean_loss_ratio", "The estimated share of tries that fail on this channel, over the links to parents");
    for (const auto& [channel, all] : losses) {
        out.sample(std::reduce(all.begin(), all.end()) / static_cast<double>(all.size()))
            .label.push_back({"channel", std::to_string(channel)});
    }
    out.declare("worst_noise_dbm", "The most noise that any device last reported on this channel");
    for (const auto& [channel, all] : noises)
        out.sample(std::ranges::max(all)).label.push_back({"channel", std::to_string(channel)});
}

}  // namespace

Duration LinkMetrics::follow(Instant now, const Gateway& gateway) {
    const wire::LinkPage page = gateway.links(now, sweep_.request());
    const std::scoped_lock lock(mutex_);
    now_ = TrueTime{now.time_since_epoch()};
    if (const Directory& listed = gateway.directory(); listed.version != directory_->version)
        directory_ = std::make_shared<Directory>(Directory{.version = listed.version, .devices = listed.devices});
    if (sweep_.take(page, 1) == wire::LinkSweep::Progress::more) return wire::LinkSweep::page_gap;
    history_.forget_before(now_);
    return wire::LinkSweep::gap;
}

std::vector<prometheus::MetricFamily> LinkMetrics::families(const std::string& gateway) {
    std::unique_lock lock(mutex_);
    const TrueTime now = now_;
    const std::shared_ptr<const Directory> directory = directory_;
    links::Snapshot snapshot = history_.at(now);
    lock.unlock();
    if (snapshot.empty()) return {};

    const std::vector<Device> devices = cell_of(gateway, *directory, {*directory, std::move(snapshot), now, {}});
    const Names names(*directory);
    Families out("punctual_device", gateway);
    const auto add = [&](std::string_view name, const char* help, const std::function<Figure(const Device&)>& figure) {
        out.declare(name, help);
        for (const Device& device : devices) {
            const Figure value = figure(device);
            if (!value) continue;
            auto& labels = out.sample(*value).label;
            labels.push_back({"device", std::string(names.of(device.address))});
            if (name.starts_with("parent_")) labels.push_back({"parent", std::string(names.of(device.way.at(0)))});
        }
    };
    const auto add_link = [&](std::string_view name, const char* help,
                              const std::function<Figure(const Link&)>& figure) {
        add(name, help, [&](const Device& device) {
            return device.parent_link() != nullptr ? figure(*device.parent_link()) : std::nullopt;
        });
    };
    add("has_plan", "1 once it has confirmed its part of the plan in force",
        [](const Device& device) { return device.plan == wire::PlanState::confirmed; });
    add("joins_total", "Times that it has joined the mesh", &Device::joins);
    add("neighbours", "Nodes that it has heard, or that have heard it",
        [](const Device& device) { return device.links.size(); });
    add("usable_neighbours", "Those whose links are neither weak nor lost", &Device::usable);
    add("lost_links", "Links that either end reports as broken",
        [](const Device& device) { return device.count(links::LinkState::lost); });
    add("only_one_way", "1 if all its usable ways pass one relay or link",
        [](const Device& device) { return device.only_way.has_value(); });
    add("noise_age_seconds", "Since it reported its noise",
        [](const Device& device) { return seconds(device.noise_age); });
    add_link("parent_signal_dbm", "The signal on the best channel to its planned parent, when measured",
             &Link::signal_dbm);
    add_link("parent_loss_ratio", "The estimated share of tries that failed then, or 1 while the link is lost",
             [](const Link& link) { return link.lost_for ? 1 : link.loss; });
    add_link("parent_age_seconds", "Since that link was measured", [](const Link& link) { return seconds(link.age); });
    add_channels(out, devices);
    return std::move(out.all);
}

}  // namespace punctual::live
