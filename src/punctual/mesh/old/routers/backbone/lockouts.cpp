#include "punctual/mesh/old/routers/backbone/lockouts.hpp"

#include <algorithm>

#include "punctual/mesh/old/routers/backbone/upward.hpp"

namespace punctual::mesh::old {
namespace {

/// A run of fewer readings, or a shorter one, may be a passing backlog. A flow that is locked out loses that much.
constexpr int telling_length = 3;
constexpr Duration telling_time = 2s;
/// A bound that hovers about a flow's deadline must not cost it a new run each time.
constexpr Duration memory = 60s;
/// Of the readings that wait to be judged, and of the flows with a run. Further ones go by the told delay.
constexpr std::size_t capacity = 64;

}  // namespace

void Lockouts::on_arrival(Instant now, const Message& message) {
    const bool timed = !message.goes_down() && (message.has_deadline() || message.is_spare());
    if (timed && unjudged_.size() < capacity) unjudged_.push_back({message.flow, now, message.expires - now});
}

void Lockouts::judge(const Outlook& outlook) {
    if (outlook.ways.empty()) return;
    // A relay that is often held up, as a valve is by its commands, drops readings that fitted when they came.
    const Duration own_hop = from_ms(outlook.place.delay.mean - outlook.place.beyond.mean);
    for (const Arrival& arrival : unjudged_) {
        const auto fits = [&](const Way& way) {
            return upward::leads_on(outlook, way) && own_hop + upward::bound_from(way) <= arrival.left;
        };
        if (std::ranges::none_of(outlook.ways, fits)) {
            on_misfit(arrival);
        } else if (const auto run = runs_.find(arrival.flow); run != runs_.end()) {
            if (!run->second.locked_out || arrival.at - run->second.latest > memory) runs_.erase(run);
        }
    }
    unjudged_.clear();
}

void Lockouts::on_misfit(const Arrival& arrival) {
    if (runs_.size() == capacity && !runs_.contains(arrival.flow)) {
        if (std::erase_if(runs_, [&](const auto& run) { return arrival.at - run.second.latest > memory; }) == 0) return;
    }
    Run& run = runs_.try_emplace(arrival.flow, Run{.first = arrival.at}).first->second;
    run.latest = arrival.at;
    run.length = std::min(run.length + 1, telling_length);
    run.locked_out = run.length == telling_length && run.latest - run.first >= telling_time;
}

bool Lockouts::includes(FlowId flow) const {
    const auto run = runs_.find(flow);
    return run != runs_.end() && run->second.locked_out;
}

}  // namespace punctual::mesh::old
