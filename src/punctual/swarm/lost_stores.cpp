#include "punctual/swarm/lost_stores.hpp"

#include <algorithm>
#include <set>

namespace punctual::swarm {
namespace {

/// When the lists leave a gateway out.
Spans unlisted(const Trial& trial, std::size_t gateway) {
    Spans spans;
    if (std::ranges::count(trial.options.spare_gateways, gateway) > 0) spans.push_back({TrueTime{}, end_of_time});
    for (const auto& [at, gateways] : trial.relistings) {
        const bool was_out = !spans.empty() && spans.back().until == end_of_time;
        const bool is_out = std::ranges::count(gateways, gateway) == 0;
        if (is_out && !was_out) spans.push_back({TrueTime{at}, end_of_time});
        if (was_out && !is_out) spans.back().until = TrueTime{at};
    }
    return spans;
}

/// When it leaves the lists for good.
TrueTime departure(const Trial& trial, std::size_t gateway) {
    const Spans out = unlisted(trial, gateway);
    return !out.empty() && out.back().until == end_of_time ? out.back().from : end_of_time;
}

/// When, and which gateway.
using Losses = std::set<std::pair<TrueTime, std::size_t>>;

/// When each gateway loses its disk or part of it, while it may still be of use.
Losses spoiled_disks(const Trial& trial) {
    Losses losses;
    for (const Event& event : trial.scenario.events) {
        const auto* off = std::get_if<event::PowerOff>(&event.what);
        if (off == nullptr || off->disk == event::PowerOff::Disk::kept) continue;
        for (const std::size_t gateway : off->devices) losses.emplace(event.at, gateway);
    }
    for (const FolderFault& fault : trial.folder_faults) {
        if (fault.kind != FolderFault::Kind::backed_up) losses.emplace(fault.at, fault.gateway);
    }
    std::erase_if(losses, [&](const auto& loss) {
        return trial.plant.directory.devices[loss.second].role != Role::gateway ||
               loss.first >= departure(trial, loss.second);
    });
    return losses;
}

bool two_before_repair(const Trial& trial, const Losses& losses, TrueTime by) {
    const Spans troubles = gateway_troubles(trial);
    const auto too_close = [&](const auto& first, const auto& second) {
        const auto calm_between = [&](const Span& before, const Span& after) {
            return before.until >= first.first && after.from <= second.first &&
                   after.from - before.until >= repair_time;
        };
        return second.first <= by && first.second != second.second &&
               std::ranges::adjacent_find(troubles, calm_between) == troubles.end();
    };
    return std::ranges::adjacent_find(losses, too_close) != losses.end();
}

}  // namespace

std::vector<Event> outages_of_unlisted(const Trial& trial) {
    std::vector<Event> outages;
    for (const std::size_t gateway : trial.gateways()) {
        for (const Span& span : unlisted(trial, gateway)) {
            const auto lasts = span.until == end_of_time ? std::nullopt : std::optional(span.length());
            outages.push_back({span.from.time_since_epoch(), lasts, event::PowerOff{{gateway}}});
        }
    }
    return outages;
}

Spans gateway_troubles(const Trial& trial) {
    const auto is_gateway = [&](std::size_t index) {
        return trial.plant.directory.devices[index].role == Role::gateway;
    };
    Spans troubles;
    for (const Event& event : trial.scenario.events) {
        const auto* off = std::get_if<event::PowerOff>(&event.what);
        const auto* pause = std::get_if<event::Pause>(&event.what);
        if ((off != nullptr && std::ranges::any_of(off->devices, is_gateway)) ||
            (pause != nullptr && std::ranges::any_of(pause->devices, is_gateway)) ||
            std::holds_alternative<event::Partition>(event.what) ||
            std::holds_alternative<event::SlowDisk>(event.what)) {
            troubles.push_back(span_of(event));
        }
    }
    for (const Mishap& mishap : trial.mishaps) {
        if (mishap.kind == Mishap::Kind::full_disk || mishap.kind == Mishap::Kind::failing_reads)
            troubles.push_back(mishap.span());
    }
    // A gateway that comes back to the lists was only away.
    for (const Event& outage : outages_of_unlisted(trial)) {
        if (outage.at > 0s && outage.lasts) troubles.push_back(span_of(outage));
    }
    return joined(troubles);
}

bool loses_two_disks(const Trial& trial, TrueTime by) {
    Losses losses = spoiled_disks(trial);
    const auto may_be_blank = [&](std::size_t gateway) {
        return std::ranges::count(trial.options.spare_gateways, gateway) > 0 ||
               std::ranges::count(losses, gateway, &Losses::value_type::second) > 0;
    };
    // A plant that is left with no store of its own records its whole past as lost, and no return undoes that.
    const bool recovers = std::ranges::any_of(
        trial.relistings, [&](const Relisting& lists) { return std::ranges::all_of(lists.gateways, may_be_blank); });
    for (const std::size_t gateway : trial.gateways()) {
        for (const Span& out : unlisted(trial, gateway)) {
            if (out.from != TrueTime{} && (recovers || out.until == end_of_time)) losses.emplace(out.from, gateway);
        }
    }
    return two_before_repair(trial, losses, by);
}

bool loses_most_disks(const Trial& trial) {
    std::vector<DeviceIndexes> lists{trial.first_gateways()};
    for (const Relisting& relisting : trial.relistings) lists.push_back(relisting.gateways);
    const auto most_with = [&](TrueTime Span::*edge) {
        Losses losses = spoiled_disks(trial);
        for (const std::size_t gateway : trial.gateways()) {
            for (const Span& out : unlisted(trial, gateway)) {
                if (out.*edge != TrueTime{} && out.*edge != end_of_time) losses.emplace(out.*edge, gateway);
            }
        }
        const auto loses = [&](std::size_t gateway) {
            return std::ranges::count(losses, gateway, &Losses::value_type::second) > 0;
        };
        const auto loses_most = [&](const DeviceIndexes& list) {
            return 2 * std::ranges::count_if(list, loses) > std::ssize(list);
        };
        return two_before_repair(trial, losses, end_of_time) && std::ranges::any_of(lists, loses_most);
    };
    // Those that leave and those that come are counted apart, since a rename is one of each and loses one disk.
    return most_with(&Span::from) || most_with(&Span::until);
}

bool has_a_blackout(const Trial& trial) {
    const auto& events = trial.scenario.events;
    const DeviceIndexes gateways = trial.first_gateways();
    return std::ranges::any_of(events, [&](const Event& last) {
        return last.at > 0s && std::ranges::all_of(gateways, [&](std::size_t gateway) {
                   return std::ranges::any_of(events, [&](const Event& event) {
                       const auto* off = std::get_if<event::PowerOff>(&event.what);
                       return off != nullptr && std::ranges::count(off->devices, gateway) > 0 &&
                              span_of(event).holds(TrueTime{last.at});
                   });
               });
    });
}

}  // namespace punctual::swarm
