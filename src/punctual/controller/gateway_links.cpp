#include "punctual/controller/gateway_links.hpp"

#include "punctual/core/lineage.hpp"

namespace punctual::control {
namespace {

// A gateway may call itself ready for 600 ms too long, and flows have to be marked within 2 s.
constexpr Duration ready_lease = 1250ms;
// A beat and its answer may each wait a period. Shorter than a standby waits, so deafness never starts a takeover.
constexpr Duration listening_gap = 450ms;
// From when a gateway is missed until the commands that went to it have had their time for a receipt.
constexpr Duration failover = 1250ms;
// Shorter than a takeover waits, so a controller that is left with a minority stops saving before it is replaced.
constexpr Duration lately = 450ms;
// An answer that comes later than this after its beat has come by a long wire.
constexpr Duration short_wire = 150ms;
// A client that is turned away dials again several times a second.
constexpr Duration refusal_life = 2s;
// A gateway holds a new client back while it polls its peers. For longer than this, that amounts to turning it away.
constexpr Duration longest_hold = 1s;
// A gateway that has just started has this long to learn of a change from its peers.
constexpr Duration catch_up_time = 2s;
// A gateway that is back in 200 ms keeps its cell, and is dialled within another 100.
constexpr Duration longest_restart = 350ms;

/// The time of a new answer to the beat of `answered`, but for the delay of a long wire. A stale one counts for
/// nothing.
Instant as_if_near(Instant now, Instant answered, Instant before) {
    return now < answered + ready_lease ? std::max(answered, now - short_wire) : before;
}

}  // namespace

void GatewayLinks::set_quorum(Instant now, const Quorum& quorum) {
    // Lists by which it has no majority may be several changes old, and what it read by them proves nothing.
    if (std::exchange(quorum_, quorum) != quorum && now >= majority_answered_ + ready_lease) has_read_past_ = false;
}

void GatewayLinks::add(Instant now, LinkId link, Address gateway, wire::Hello hello) {
    std::erase_if(links_, [&](const GatewayLink& old) { return old.gateway == gateway; });
    if (const auto parting = partings_.find(gateway); parting != partings_.end()) parting->second.is_back = true;
    const auto place =
        std::find_if(links_.begin(), links_.end(), [&](const GatewayLink& other) { return other.gateway > gateway; });
    const auto added = links_.insert(place, GatewayLink{.link = link,
                                                        .gateway = gateway,
                                                        .clock = PeerClock(worst_clock_ppm),
                                                        .linked_at = now,
                                                        .pulse_at = now,
                                                        .ready_at = now});
    witness_.testify(hello);
    send(link, hello);
    send(link, added->clock.beat(now));
}

void GatewayLinks::remove(LinkId link) {
    std::erase_if(links_, [&](const GatewayLink& old) { return old.link == link; });
}

void GatewayLinks::on_link_down(Instant now, LinkId link) {
    const GatewayLink* gone = find(link);
    if (gone == nullptr) return;
    if (gone->parting) partings_[gone->gateway] = {now};
    if (!gone->gave_checkpoints && !gone->trouble.empty()) refusals_[gone->gateway] = {gone->trouble, now};
    remove(link);
}

bool GatewayLinks::has_parted(Address gateway) const {
    const auto found = partings_.find(gateway);
    return found != partings_.end() && !found->second.is_back;
}

bool GatewayLinks::is_restarting(Instant now, Address gateway) const {
    const auto found = partings_.find(gateway);
    return found != partings_.end() && now < found->second.at + longest_restart;
}

std::string GatewayLinks::refusal(Instant now, Address gateway) const {
    const GatewayLink* link = find(gateway);
    const auto found = refusals_.find(gateway);
    if (found == refusals_.end() || (link != nullptr && link->gave_checkpoints)) return {};
    return now < found->second.second + refusal_life ? found->second.first : "";
}

Instant GatewayLinks::refused_at(Address gateway) const {
    const auto found = refusals_.find(gateway);
    return found != refusals_.end() ? found->second.second : long_ago;
}

std::optional<Address> GatewayLinks::refuser(Instant now) const {
    if (std::ranges::any_of(links_, &GatewayLink::gave_checkpoints)) return {};
    for (const auto& [gateway, last] : refusals_) {
        if (!refusal(now, gateway).empty()) return gateway;
    }
    return {};
}

void GatewayLinks::close(LinkId link) {
    remove(link);
    wire_.close(link);
}

void GatewayLinks::shun(Instant now, const GatewayLink& link, std::string why) {
    refusals_[link.gateway] = {std::move(why), now};
    close(link.link);
}

std::shared_ptr<const Directory> GatewayLinks::other_lists(Instant now) const {
    std::shared_ptr<const Directory> newest;
    for (const GatewayLink& each : links_) {
        if (!each.answering(now)) continue;
        if (!each.other_lists) return {};
        if (!each.ready || now < each.other_lists_since + catch_up_time) continue;
        if (!newest || each.other_lists->version > newest->version) newest = each.other_lists;
    }
    return newest;
}

void GatewayLinks::on_directory(const Directory& directory) {
    for (GatewayLink& each : links_) {
        if (each.other_lists && same_lists(*each.other_lists, directory)) each.other_lists.reset();
    }
}

bool GatewayLinks::on_pulse(Instant now, GatewayLink& from, const wire::Pulse& pulse) {
    if (from.clock.on_beat(now, pulse.beat)) send(from.link, from.clock.beat(now));
    from.pulse_at = now;
    from.lag.on_pulse(now, pulse.beat);
    from.ready = pulse.ready;
    from.parting = pulse.parting;
    from.trouble = pulse.trouble;
    if (!from.gave_lists && !from.trouble.empty() && now - from.linked_at > longest_hold)
        refusals_[from.gateway] = {from.trouble, now};
    from.renewal_warning = pulse.renewal_warning;
    from.disk = pulse.disk;
    from.peers_marks = pulse.peers_marks;
    from.load = pulse.load;
    witness_.on_pulse(from.gateway, pulse);
    // A pulse may have lain in a socket. It is only as fresh as the beat of ours that it answers.
    const Instant answered = from.clock.answered().value_or(long_ago);
    if (pulse.ready) from.ready_at = from.current_to();
    Unbroken& listening = listening_[from.gateway];
    if (now - listening.until > listening_gap) listening.from = now;
    listening.until = as_if_near(now, answered, listening.until);
    if (now - heard_ > listening_gap) listening_since_ = now;
    if (now - answered_ > ready_lease) back_at_ = now;
    if (back_at_ == now && answered_ != long_ago && pulse.running_for > 0s && pulse.running_for < notice)
        blackout_ended_at_ = now;
    if (answered > answered_) heard_ = as_if_near(now, answered, heard_);
    answered_ = std::max(answered_, answered);
    if (pulse.ready && from.gave_checkpoints) answered_ready_ = std::max(answered_ready_, answered);
    forget_past_if_away(now);
    read_past(now);
    const std::optional<Instant> last_of_majority = quorum_.reached_by_majority([this](Address gateway) {
        const GatewayLink* link = find(gateway);
        return link != nullptr && link->custody ? link->clock.answered().value_or(long_ago) : long_ago;
    });
    if (!last_of_majority || *last_of_majority <= majority_answered_) return false;
    const bool was_away = now >= std::exchange(majority_answered_, *last_of_majority) + ready_lease;
    majority_heard_ = as_if_near(now, majority_answered_, majority_heard_);
    return was_away;
}

bool GatewayLinks::on_custody(Instant now, GatewayLink& from, const wire::Custody& custody) {
    forget_past_if_away(now);
    const bool had_read = has_read_past_;
    from.custody = custody;
    // A machine that has replaced another takes its word back when a peer tells it so.
    if (from.vouched && !custody.whole) has_read_past_ = false;
    read_past(now);
    return had_read;
}

void GatewayLinks::forget_past_if_away(Instant now) {
    if (now >= std::max(majority_answered_, read_past_at_) + ready_lease) has_read_past_ = false;
}

void GatewayLinks::read_past(Instant now) {
    // A pulse comes before the lists do.
    if (has_read_past_ || quorum_.voters().empty()) return;
    const auto whole = [&](const GatewayLink& each) {
        return each.custody && each.custody->whole && !each.owes_checkpoints && now < each.current_to() + ready_lease;
    };
    has_read_past_ = quorum_.meets_every_majority(with_link(whole));
    read_past_at_ = now;
    for (GatewayLink& each : links_) each.vouched = has_read_past_ && quorum_.has_vote(each.gateway) && whole(each);
}

std::vector<LinkId> GatewayLinks::custodians(Instant now) const {
    std::vector<LinkId> found;
    for (const GatewayLink& each : links_) {
        if (each.custody) found.push_back(each.link);
    }
    if (!quorum_.is_majority(with_link(&GatewayLink::custody)) || now > majority_heard_ + lately) found.clear();
    return found;
}

void GatewayLinks::beat(Instant now) {
    for (const GatewayLink& gateway : links_) send(gateway.link, gateway.clock.beat(now));
    const std::ptrdiff_t working = count_working(now);
    if (working >= std::exchange(working_, working)) return;
    if (!lost_one(now)) first_lost_at_ = now;
    lost_at_ = now;
}

std::ptrdiff_t GatewayLinks::count_working(Instant now) const {
    return std::ranges::count_if(links_, [&](const GatewayLink& each) { return each.working(now); });
}

bool GatewayLinks::failing_over(Instant now) const {
    return lost_one(now) ? now < first_lost_at_ + failover : count_working(now) < working_;
}

GatewayLink* GatewayLinks::find(LinkId link) {
    const auto found =
        std::find_if(links_.begin(), links_.end(), [&](const GatewayLink& each) { return each.link == link; });
    return found == links_.end() ? nullptr : &*found;
}

const GatewayLink* GatewayLinks::find(Address gateway) const {
    const auto found = std::partition_point(links_.begin(), links_.end(),
                                            [&](const GatewayLink& each) { return each.gateway < gateway; });
    return found == links_.end() || found->gateway != gateway ? nullptr : &*found;
}

std::vector<LinkId> GatewayLinks::choose(Instant now, std::size_t count) {
    std::vector<LinkId> chosen;
    ++turn_;
    for (const bool best : {true, false}) {
        for (std::size_t i = 0; i < links_.size() && chosen.size() < count; ++i) {
            const GatewayLink& gateway = links_[(turn_ + i) % links_.size()];
            const bool is_good = gateway.working(now) && quorum_.has_vote(gateway.gateway);
            if (gateway.answering(now) && is_good == best) chosen.push_back(gateway.link);
        }
    }
    return chosen;
}

bool GatewayLinks::serve(Instant now) const { return now < answered_ready_ + ready_lease; }

Cause GatewayLinks::trouble(Lookout& lookout) const {
    if (lookout.passed(answered_ready_ + ready_lease)) return which_trouble(lookout.now());
    if (!promises_ || !lookout.passed(majority_answered_ + ready_lease)) return Cause::none;
    // The last answers of gateways that go together are up to a beat apart.
    return doubt(lookout.now()) == Cause::no_gateway ? Cause::no_gateway : Cause::no_replica;
}

Cause GatewayLinks::doubt(Instant now) const {
    const bool well =
        std::any_of(links_.begin(), links_.end(), [&](const GatewayLink& each) { return each.working(now); });
    return well ? Cause::none : which_trouble(now);
}

bool GatewayLinks::stores_nothing(Lookout& lookout, Address gateway) const {
    const GatewayLink* link = find(gateway);
    return link != nullptr && !link->ready && lookout.passed(link->ready_at + ready_lease);
}

Cause GatewayLinks::which_trouble(Instant now) const {
    return troubled(now) != nullptr ? Cause::no_replica : Cause::no_gateway;
}

const GatewayLink* GatewayLinks::troubled(Instant now) const {
    const auto found = std::find_if(links_.begin(), links_.end(),
                                    [&](const GatewayLink& each) { return !each.ready && each.answering(now); });
    return found == links_.end() ? nullptr : &*found;
}

Instant GatewayLinks::listening_since(Instant now) const {
    return now - heard_ > listening_gap ? never : listening_since_;
}

Instant GatewayLinks::listening_since(Instant now, Address gateway) const {
    const GatewayLink* link = find(gateway);
    return link != nullptr && link->prompt(now) ? listening_.at(gateway).from : never;
}

}  // namespace punctual::control
