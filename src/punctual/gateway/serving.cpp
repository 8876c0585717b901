#include "punctual/gateway/serving.hpp"

#include <algorithm>
#include <map>

#include "punctual/gateway/wired_side.hpp"

namespace punctual {
namespace {

constexpr Duration hiccup = 300ms;
constexpr Duration same_event = 1s;
// A cell that has another way takes it within this time.
constexpr Duration moving_time = 5s;
// A standby that is heard here could take the valves of a cell that stays, and is promised those within 4 s.
constexpr Duration standbys_wait = 3s;
// A minority's devices are better off with a controller that may have the majority, so a slow cell is waited for.
constexpr Duration longest_move = 3 * moving_time;

struct Audience {
    bool has_valves = false;
    bool here = false;
    std::size_t gateways = 0;
};

/// Which gateways hear each controller, by instance.
std::map<std::uint64_t, Audience> audiences(Instant now, const std::vector<wire::HeardController>& heard_here,
                                            const Ring& ring) {
    std::map<std::uint64_t, Audience> found;
    const auto count = [&](const std::vector<wire::HeardController>& heard, bool here) {
        for (const wire::HeardController& controller : heard) {
            Audience& audience = found[controller.instance];
            audience = {audience.has_valves || controller.claims, audience.here || here, audience.gateways + 1};
        }
    };
    count(heard_here, true);
    for (const Ring::Member& member : ring.others()) {
        if (member.answers(now)) count(member.pong.controllers, false);
    }
    return found;
}

bool is_in_majority(Instant now, const Ring& ring) {
    return ring.quorum().is_majority([&](Address gateway) {
        const Ring::Member* member = ring.find(gateway);
        return gateway == ring.self() || (member != nullptr && member->answers(now));
    });
}

}  // namespace

std::string why_not_ready(Instant now, const BatchLog& log, const Ring& ring) {
    const auto peers = std::count_if(ring.others().begin(), ring.others().end(), [&](const Ring::Member& member) {
        return member.works(now) && ring.counts(member.address);
    });
    const bool is_listed = ring.quorum().has_vote(ring.self()) || ring.is_changing(ring.self());
    if (!is_listed) return "it has been removed from the plant: switch it off";
    if (ring.is_unenrolled(ring.self()) && peers == 1)
        return "it is new, and its disk counts only once two other gateways have met it";
    if (ring.is_changing(ring.self()) && !ring.counts(ring.self()))
        return peers >= 2 ? "" : "it is being added or removed, and reaches fewer than two gateways that work";
    if (peers >= (log.error() ? 2 : 1)) return {};
    if (log.error()) return "its disk has failed (" + *log.error() + "), and it reaches fewer than two that work";
    for (const Ring::Member& member : ring.others()) {
        if (member.works(now) && ring.is_unenrolled(member.address) && !ring.is_changing(member.address))
            return member.name + " is new, and its disk counts only once two other gateways have met it";
    }
    return "it reaches no other gateway with a working disk";
}

bool Serving::update(Instant now, bool ready, const std::vector<wire::HeardController>& controllers, const Ring& ring,
                     const MeshSide& mesh) {
    const bool has_controller = !controllers.empty();
    if (has_controller) controller_lost_at_.reset();
    if (std::exchange(had_controller_, has_controller) && !has_controller) controller_lost_at_ = now;

    // A controller is in charge if it has valves, and the majority that its promises need.
    bool in_charge_here = false;
    bool in_charge_elsewhere = false;
    misses_one_ = false;
    const auto heard = audiences(now, controllers, ring);
    for (const auto& [instance, audience] : heard) {
        if (!audience.has_valves) continue;
        if (!audience.here) misses_one_ = true;
        if (2 * audience.gateways > ring.others().size() + 1)
            (audience.here ? in_charge_here : in_charge_elsewhere) = true;
    }
    const bool cut_off = !has_controller && !heard.empty();
    const bool may_do_better =
        has_controller ? in_charge_elsewhere && !in_charge_here : peers_went_with_controller(now, ring);

    const auto patience = [&] {
        return has_controller ? standbys_wait : is_in_majority(now, ring) ? moving_time : longest_move;
    };

    if (!may_do_better) {
        took_back_ = false;
    } else if (useless_since_ && mesh.cell_is_stranded(*useless_since_ + patience())) {
        took_back_ = true;
    }
    if (ready && !cut_off && (!may_do_better || took_back_)) {
        useless_since_.reset();
        serving_ = true;
    } else {
        useless_since_ = useless_since_.value_or(now);
        if (now - *useless_since_ >= hiccup) serving_ = false;
    }
    return serving_;
}

// When the controller itself has stopped, no gateway is better than another, and readings should still be stored.
// It may well be running if peers went out of reach at the same moment. That takes two: one alone is not ready, so it
// is no better place for the devices.
bool Serving::peers_went_with_controller(Instant now, const Ring& ring) const {
    const auto went_with_it = [&](const Ring::Member& member) {
        return !member.answers(now) && member.lost_at && controller_lost_at_ &&
               std::chrono::abs(*member.lost_at - *controller_lost_at_) <= same_event;
    };
    return std::ranges::count_if(ring.others(), went_with_it) >= 2;
}

}  // namespace punctual
