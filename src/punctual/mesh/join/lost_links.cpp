#include "punctual/mesh/join/lost_links.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// In cycles. A neighbour that restarts is back sooner, and the plan's other ways bridge the wait.
constexpr int patience = 40;
/// A link that fails only most of its tries may be in a crowd, which no repair helps. It is lost once the neighbour's
/// beacons have failed too, for this many times as long: three of them.
constexpr int poor_patiences = 9;
/// After each good beacon. A relay misses about every other call.
constexpr int calls_to_confirm = 5;
/// Under a link's former mean: about one deviation of its beacons.
constexpr float usual_fade_db = 4;
/// Over the sensitivity. Such a link is good, whatever it was before.
constexpr float good_link_margin_db = 9;

bool is_used(const NodePlan& plan, Address neighbour) {
    const auto is_way_up = [&](const Link& link) {
        return link.use == Link::Use::parent && link.neighbour == neighbour;
    };
    return std::ranges::any_of(plan.links, is_way_up) ||
           std::ranges::any_of(plan.routes, [&](const CommandRoute& route) { return route.way.next == neighbour; });
}

}  // namespace

LostLinks::LostLinks(const Hardware& hardware)
    : patience_(patience * Timing(hardware).cycle()),
      strong_dbm_(static_cast<float>(hardware.sensitivity_dbm) + good_link_margin_db) {}

void LostLinks::forget(Instant now, std::size_t place) {
    losses_.erase(losses_.nth(place));
    evidence_.erase(evidence_.nth(place));
    // The repeats of the last news will tell this too.
    if (now > changed_at_ + patience_ / 2) changed_at_ = now;
}

Instant LostLinks::run(Instant now, const PlanRunner& runner, const NeighbourTable& table, double caution) {
    Instant due = never;
    for (const auto& [neighbour, since, silent_since] : runner.broken_links()) {
        const Neighbour* known = table.find(neighbour);
        const Instant unheard_since = known != nullptr ? std::max(since, known->heard_well_at) : since;
        const Instant lost_at =
            std::min(silent_since, unheard_since + poor_patiences * patience_) + scaled(patience_, caution);
        auto loss = std::ranges::find(losses_, neighbour, &LinkLoss::neighbour);
        if (now < lost_at && (loss == losses_.end() || !loss->is_used)) {
            due = std::min(due, lost_at);
            continue;
        }
        if (loss == losses_.end()) {
            if (losses_.size() == losses_.capacity()) forget(now, 0);
            evidence_.push_back({known ? std::min(known->mean_dbm - usual_fade_db, strong_dbm_) : strong_dbm_});
            loss = losses_.insert(losses_.end(), {neighbour});
        }
        if (!std::exchange(loss->is_used, true)) changed_at_ = now;
        Evidence& evidence = evidence_[losses_.index_of(loss)];
        evidence.calls_left = 0;
        evidence.failed_at = now;
    }
    const NodePlan* plan = runner.active();
    outlasts_plan_ &= plan == nullptr;
    for (std::size_t place = losses_.size(); place-- > 0;) {
        LinkLoss& loss = losses_[place];
        const bool has_ended = evidence_[place].failed_at != now && std::exchange(loss.is_used, false);
        if (plan == nullptr ? !outlasts_plan_ : has_ended && is_used(*plan, loss.neighbour)) forget(now, place);
    }
    return due;
}

void LostLinks::on_beacon(Instant now, const Reception& reception, bool is_answer) {
    const auto loss = std::ranges::find(losses_, reception.frame.source, &LinkLoss::neighbour);
    if (loss == losses_.end()) return;
    Evidence& evidence = evidence_[losses_.index_of(loss)];
    const bool is_good = reception.rssi_dbm >= evidence.mended_dbm;
    evidence.calls_left = is_good ? calls_to_confirm : 0;
    // One beacon may be a lucky fade, and only an answer shows that the link works both ways.
    if (std::exchange(evidence.last_was_good, is_good) && is_good && is_answer) forget(now, losses_.index_of(loss));
}

std::optional<Address> LostLinks::take_call() {
    const auto due = std::ranges::find_if(evidence_, [](const Evidence& one) { return one.calls_left > 0; });
    if (due == evidence_.end()) return std::nullopt;
    --due->calls_left;
    return losses_[evidence_.index_of(due)].neighbour;
}

}  // namespace punctual::mesh
