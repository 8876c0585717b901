#include "punctual/gateway/serving.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr Duration hiccup = 300ms;
constexpr Duration same_event = 1s;

/// Whether a peer hears a controller that has valves, and this gateway hears none that does.
bool hears_only_standbys(Instant now, const std::vector<wire::HeardController>& heard_here, const Ring& ring) {
    if (std::ranges::any_of(heard_here, &wire::HeardController::claims)) return false;
    bool heard_elsewhere = false;
    for (const Ring::Member& member : ring.others()) {
        if (!member.answers(now)) continue;
        for (const wire::HeardController& theirs : member.pong.controllers) {
            if (!theirs.claims) continue;
            if (std::ranges::count(heard_here, theirs.instance, &wire::HeardController::instance) > 0) return false;
            heard_elsewhere = true;
        }
    }
    return heard_elsewhere;
}

}  // namespace

std::string why_not_ready(Instant now, const BatchLog& log, const Ring& ring) {
    const auto peers = std::count_if(ring.others().begin(), ring.others().end(),
                                     [&](const Ring::Member& member) { return member.works(now); });
    if (peers >= (log.error() ? 2 : 1)) return {};
    if (log.error()) return "its disk has failed (" + *log.error() + "), and it reaches fewer than two that work";
    return "it reaches no other gateway with a working disk";
}

bool Serving::update(Instant now, bool ready, const std::vector<wire::HeardController>& controllers, const Ring& ring) {
    const bool has_controller = !controllers.empty();
    if (has_controller) controller_lost_at_.reset();
    if (std::exchange(had_controller_, has_controller) && !has_controller) controller_lost_at_ = now;

    if (ready && !(has_controller ? hears_only_standbys(now, controllers, ring) : cut_off_from_controller(now, ring))) {
        useless_since_.reset();
        serving_ = true;
    } else {
        useless_since_ = useless_since_.value_or(now);
        if (now - *useless_since_ >= hiccup) serving_ = false;
    }
    return serving_;
}

// When the controller itself has stopped, no gateway is better than another, and readings should still be stored.
// It is more likely to be running if a peer hears it, or if peers went out of reach at the same moment. That takes two:
// one alone is not ready, so it is no better place for the devices.
bool Serving::cut_off_from_controller(Instant now, const Ring& ring) const {
    const auto hears_it = [&](const Ring::Member& member) {
        return member.answers(now) && !member.pong.controllers.empty();
    };
    const auto went_with_it = [&](const Ring::Member& member) {
        return !member.answers(now) && member.lost_at && controller_lost_at_ &&
               std::chrono::abs(*member.lost_at - *controller_lost_at_) <= same_event;
    };
    return std::ranges::any_of(ring.others(), hears_it) || std::ranges::count_if(ring.others(), went_with_it) >= 2;
}

}  // namespace punctual
