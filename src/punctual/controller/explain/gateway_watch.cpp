#include "punctual/controller/explain/gateway_watch.hpp"

#include <fmt/format.h>

#include <array>

namespace punctual {

std::string_view name(GatewayState state) {
    constexpr std::array names{"unknown",   "working",     "lost",      "alone",
                               "not_ready", "disk_failed", "slow_disk", "needs_renewal"};
    return number(state) < names.size() ? names.at(number(state)) : names.front();
}

namespace control {
namespace {

// Longer than a planned restart takes.
constexpr int beats_of_trouble = 8;

bool offers_disk(Instant now, const GatewayLink* link) {
    return link != nullptr && link->prompt(now) && link->disk.error.empty();
}

GatewayState state_of(Instant now, const GatewayLink* link, std::ptrdiff_t disks) {
    if (link == nullptr || !link->prompt(now)) return GatewayState::lost;
    if (!link->disk.error.empty()) return GatewayState::disk_failed;
    if (!link->ready) return disks < 2 ? GatewayState::alone : GatewayState::not_ready;
    if (link->disk.sync >= slow_sync) return GatewayState::slow_disk;
    return link->renewal_warning.empty() ? GatewayState::working : GatewayState::needs_renewal;
}

int beats_to_believe(GatewayState before, GatewayState seen) {
    const bool works = seen == GatewayState::working || seen == GatewayState::needs_renewal;
    // A first link takes a TLS handshake, and the gateway may have been started at the same moment.
    if (before == GatewayState::unknown) return works ? 1 : 30;
    // A disk near the limit must not fill the history.
    if (before == GatewayState::slow_disk && works) return 50;
    // The parts take up a renewal within seconds of each other.
    if (before == GatewayState::working && works) return 50;
    return seen == GatewayState::working ? 3 : beats_of_trouble;
}

std::string reason_for(GatewayState state, const std::string& name, const GatewayLink* link) {
    switch (state) {
        case GatewayState::lost:
            return fmt::format("{} does not answer: check its power, its process and its wired network", name);
        case GatewayState::alone:
            return fmt::format("{} works, but a reading needs two disks: bring a second gateway back", name);
        case GatewayState::not_ready:
            return fmt::format("{} answers, but {}", name, link->trouble);
        case GatewayState::disk_failed:
            return fmt::format("the disk of {} has failed ({}): free or replace it", name, link->disk.error);
        case GatewayState::slow_disk:
            return fmt::format("the disk of {} takes {:.0f} ms to sync: take other work off it, or fit a faster one",
                               name, to_ms(link->disk.sync));
        case GatewayState::needs_renewal:
            return fmt::format("{} works, but {}", name, link->renewal_warning);
        default:
            return {};
    }
}

}  // namespace

void GatewayWatch::set_directory(Instant now, const Directory& directory) {
    const std::vector<Watched> before = std::exchange(watched_, {});
    for (const DeviceEntry& device : directory.devices) {
        if (device.role != Role::gateway) continue;
        const auto known =
            std::ranges::find(before, device.address, [](const Watched& each) { return each.status.gateway; });
        watched_.push_back(known != before.end() ? *known
                                                 : Watched{device.name, {.gateway = device.address, .since = now}});
    }
}

std::vector<GatewayStatus> GatewayWatch::beat(Instant now, const GatewayLinks& links) {
    std::vector<GatewayStatus> changes;
    const auto disks =
        std::ranges::count_if(links.all(), [&](const GatewayLink& link) { return offers_disk(now, &link); });
    for (Watched& each : watched_) {
        GatewayStatus& status = each.status;
        const GatewayLink* link = links.find(status.gateway);
        const Instant refused_at = links.refused_at(status.gateway);
        const bool refused_again = std::exchange(each.refused_at, refused_at) != refused_at;
        const bool heard = refused_again || (link != nullptr && link->prompt(now));
        each.silent_beats = heard ? 0 : std::min(each.silent_beats + 1, beats_of_trouble);
        // A refusal bridges the time until the controller has dialled again, but does not outlive its gateway.
        const std::string refusal = each.silent_beats < beats_of_trouble ? links.refusal(now, status.gateway) : "";
        const GatewayState seen = refusal.empty() ? state_of(now, link, disks) : GatewayState::not_ready;
        if (link != nullptr) status.sync = link->disk.sync;
        status.load = seen != GatewayState::lost && link != nullptr ? link->load : 0;
        if (std::exchange(each.seen, seen) != seen) each.beats = seen == GatewayState::lost ? each.silent_beats - 1 : 0;
        if (seen == status.state || ++each.beats < beats_to_believe(status.state, seen)) continue;
        if (!heard && seen != GatewayState::lost) continue;
        status.state = seen;
        status.since = now;
        status.reason =
            refusal.empty() ? reason_for(seen, each.name, link) : fmt::format("{} answers, but {}", each.name, refusal);
        changes.push_back(status);
    }
    return changes;
}

std::vector<GatewayStatus> GatewayWatch::all() const {
    std::vector<GatewayStatus> statuses;
    statuses.reserve(watched_.size());
    for (const Watched& each : watched_) statuses.push_back(each.status);
    return statuses;
}

std::vector<Address> GatewayWatch::without_disk(Instant now, const GatewayLinks& links) const {
    std::vector<Address> found;
    for (const Watched& each : watched_) {
        if (!offers_disk(now, links.find(each.status.gateway))) found.push_back(each.status.gateway);
    }
    return found;
}

std::vector<Address> GatewayWatch::out_of_service() const {
    std::vector<Address> found;
    for (const Watched& each : watched_) {
        const bool out = each.seen == GatewayState::lost || each.seen == GatewayState::not_ready;
        if (out && each.status.state != GatewayState::unknown) found.push_back(each.status.gateway);
    }
    return found;
}

wire::HistoryRow history_row(const GatewayStatus& status, UtcTime at) {
    return {.flow = FlowId{number(status.gateway)},
            .kind = wire::RowKind::gateway,
            .serial = static_cast<Serial>(std::max(at.time_since_epoch(), 0us).count()),
            .at = at,
            .code = number(status.state),
            .text = status.reason};
}

}  // namespace control
}  // namespace punctual
