#include "punctual/controller/explain/roster.hpp"

#include <fmt/format.h>

#include "punctual/core/boot_margin.hpp"

namespace punctual::control {
namespace {

constexpr Duration longest_heartbeat_gap = 1600ms;

}  // namespace

void Roster::set_directory(const Directory& directory) {
    for (const DeviceEntry& device : directory.devices) entry(device.address).listed = device;
    gateways_ = std::ranges::count(directory.devices, Role::gateway, &DeviceEntry::role);
}

void Roster::set_via(Address device, Address via) {
    const std::optional<Address> before = std::exchange(entry(device).via, via);
    if (before == via) return;
    if (before) std::erase(entry(*before).children, device);
    entry(via).children.push_back(device);
}

void Roster::introduce(Address gateway, const std::string& name) {
    if (std::string& known = entry(gateway).listed.name; known.empty()) known = name;
}

void Roster::on_boot_report(Instant now, Address device, const BootReport& report, Instant sent_after) {
    Entry& known = entry(device);
    const bool gone_back = report.count <= known.highest_boot.count && report.life != known.highest_boot.life;
    // An earlier life's last report may be overtaken by the next life's first.
    if (gone_back && !report.safe_count && sent_after < known.highest_boot_at) return;
    known.safe_boot_count = report.safe_count;
    if (gone_back && known.highest_boot_at != long_ago) {
        known.safe_boot_count = std::max(report.safe_count.value_or(0), known.highest_boot.count + boot_margin);
    } else if (report.count > known.highest_boot.count) {
        known.highest_boot = report;
        known.highest_boot_at = now;
    }
}

std::string Roster::name(Address device) const {
    const Entry* found = find(device);
    return found != nullptr && !found->listed.name.empty() ? found->listed.name
                                                           : fmt::format("device {}", number(device));
}

std::uint32_t Roster::hardware(Address device) const {
    const Entry* found = find(device);
    return found != nullptr ? found->listed.hardware : 0;
}

Address Roster::first_silent(Instant now, Address device, const GatewayLinks& gateways) const {
    // Reported first hops may be old enough to form a loop.
    constexpr int most_hops = 32;
    for (int hop = 0; hop < most_hops; ++hop) {
        const Entry* child = find(device);
        const Entry* parent = child != nullptr && child->via ? find(*child->via) : nullptr;
        if (parent == nullptr) break;
        if (parent->listed.role == Role::gateway) {
            const GatewayLink* link = gateways.find(*child->via);
            return link != nullptr && link->answering(now) ? device : *child->via;
        }
        if (!is_silent(now, *parent)) break;
        device = *child->via;
    }
    return device;
}

bool Roster::is_repeater(Address device) const {
    const Entry* found = find(device);
    return found != nullptr && found->listed.role == Role::repeater;
}

std::optional<Address> Roster::doubtful_repeater(Instant now, Address device) const {
    const std::optional<Address> hop = via(device);
    return hop && is_repeater(*hop) && last_heard_through(*find(*hop)) <= now - longest_heartbeat_gap ? hop
                                                                                                      : std::nullopt;
}

Instant Roster::last_heard_through(const Entry& relay) const {
    Instant last = long_ago;
    for (const Address child : relay.children) last = std::max(last, find(child)->heard);
    return last;
}

bool Roster::is_silent(Instant now, const Entry& relay) const {
    if (relay.heard != long_ago) return now - relay.heard >= longest_heartbeat_gap;
    const Instant last = last_heard_through(relay);
    const auto fell_with_last = [&](Address child) { return find(child)->heard > last - longest_heartbeat_gap; };
    return relay.listed.role == Role::repeater && now - last >= longest_heartbeat_gap &&
           std::ranges::count_if(relay.children, fell_with_last) >= 2;
}

Roster::Entry& Roster::entry(Address device) {
    if (number(device) >= entries_.size()) entries_.resize(number(device) + std::size_t{1});
    return entries_[number(device)];
}

const Roster::Entry* Roster::find(Address device) const {
    return number(device) < entries_.size() ? &entries_[number(device)] : nullptr;
}

}  // namespace punctual::control
