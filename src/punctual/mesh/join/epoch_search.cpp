#include "punctual/mesh/join/epoch_search.hpp"

namespace punctual::mesh {
namespace {

constexpr int candidate_calls = 4;
/// A relay misses about every other call, and may be the only neighbour. So many sweeps follow each other at once.
constexpr int quick_sweeps = 8;
/// A device that finds itself in a minority's epoch looks for another for about ten seconds.
constexpr int minority_sweeps = quick_sweeps + 6;
/// In beacon periods. An orphan's rate holds for far longer, so it keeps to its plan while it searches.
constexpr int orphan_life = 12;
/// In beacon periods: a firm beacon has come and gone without a newer stamp.
constexpr int stale_after = 2;
/// The same for two, which is rare enough on a working plan for a search to be worth its pause.
constexpr int lost_after = 4;
/// In beacon periods. A rescue link that works has brought a newer stamp by then.
constexpr int dead_end_after = 2;
/// In cycles. A device that is cut off for less may still be rescued by its plan.
constexpr int cut_off_patience = 30;
/// In cycles: a stranded device opens its windows within this time of having a way up again.
constexpr int stranded_check_gap = 4;
/// In cycles, between the sweeps of all the nodes in earshot that have a time.
constexpr int least_sweep_gap = 15;
/// In cycles: a searcher that is not calling stays this long on a channel.
constexpr int resting_stay = 16;
/// In cycles, between calls to the parent in the epoch that a device has left.
constexpr int home_call_gap = 25;
/// After so many the gap doubles, up to 7 s. Few fades last longer.
constexpr int quick_home_calls = 6;
/// By then the old time has drifted too far to say where that parent listens. Its beacons still bring the device back.
constexpr Duration home_call_life = 10min;

}  // namespace

EpochSearch::EpochSearch(Instant now, JoinState& state, Caller& caller, BeaconSender& beacons, TimeKeeper& keeper)
    : state_(state),
      caller_(caller),
      beacons_(beacons),
      keeper_(keeper),
      // The first gap is about a sweep's own length, and the last 4 s: those who find the time announce it.
      sweeps_(8 * state.timing.cycle(), 4, quick_sweeps),
      // These may go on for good, after a relay's death or on a border between two epochs that both work.
      doubts_(8 * state.timing.cycle(), 4),
      stranger_probes_(4 * state.timing.cycle(), 5),
      deserter_probes_(stranger_probes_),
      resting_channel_(state.hardware.channels.back()),
      rests_until_(now) {}

const EpochSearch::Past* EpochSearch::find_past(Epoch epoch) const {
    const auto past = std::ranges::find(pasts_, epoch, &Past::epoch);
    return past != pasts_.end() ? &*past : nullptr;
}

void EpochSearch::remember_epoch(Instant now, Stamp stamp) {
    const Epoch epoch = state_.synced->epoch;
    const auto known = std::ranges::find(pasts_, epoch, &Past::epoch);
    if (known != pasts_.end() || pasts_.size() == pasts_.capacity())
        pasts_.erase(known != pasts_.end() ? known : pasts_.begin());
    pasts_.push_back({epoch, stamp, now + 4 * orphan_life * Timetable::beacon_period(state_.timing)});
}

bool EpochSearch::is_cut_off(Instant now) const {
    return state_.runner.cut_off_since() <= now - scaled(cut_off_patience * state_.timing.cycle(), state_.caution());
}

/// Whoever finds an epoch announces it. In a crowd, the calls and answers of all would keep every link broken.
bool EpochSearch::others_search(Instant now) const {
    return state_.sweeps_heard.at(now) * to_ms(least_sweep_gap * state_.timing.cycle()) > 1;
}

void EpochSearch::sweep(Instant now) {
    if (!caller_.is_sweeping() && !candidate_) caller_.sweep(now);
}

/// Each must still have its turn, since it may be the only one in earshot of a neighbour with a way up.
Duration EpochSearch::turn_gap(Instant now) const {
    const Duration gap = least_sweep_gap * state_.timing.cycle();
    const double nodes = state_.crowd * static_cast<double>(state_.hardware.channels.size());
    return 2 * state_.sweeps_heard.at(now) * to_ms(gap) > 1 ? scaled(gap, nodes) : 0us;
}

Instant EpochSearch::stale_at() const {
    return state_.synced->stamp_rose_at + stale_after * Timetable::beacon_period(state_.timing) + state_.timing.cycle();
}

bool EpochSearch::is_stranded(Instant now) const {
    return state_.synced && now >= stale_at() &&
           state_.runner.wayless_since() <= now - cut_off_patience * state_.timing.cycle();
}

bool EpochSearch::may_leave_for(Instant now, Address sender, const Beacon& beacon) const {
    if (home_ && beacon.epoch == home_->epoch && beacon.rank < unserved_rank && !beacon.is_minority) return true;
    const Rank own = state_.rank(now);
    // At the end of a long chain, stamps can stay away from a device whose plan works.
    const bool plan_works = state_.runner.active() != nullptr && state_.runner.wayless_since() == never;
    if (own == no_rank) return !plan_works || (beacon.rank < unserved_rank && !beacon.is_minority);
    const bool is_stale = now >= stale_at();
    // Gateways that serve come first, and then those that have a majority.
    const std::pair own_standing{own >= unserved_rank, state_.synced->is_minority};
    const std::pair its_standing{beacon.rank >= unserved_rank, beacon.is_minority};
    if (its_standing != own_standing) return its_standing < own_standing;

    const bool is_parent = sender == state_.parent();
    // When all gateways restart, the older epoch is the dead one.
    const bool is_younger = beacon.sent_at < state_.network(now) && find_past(beacon.epoch) == nullptr;
    if (!state_.has_hop_key(now) && (is_younger || is_parent || is_stale)) return true;
    if (is_younger && is_stranded(now)) return true;
    // A parent that is reached by appointments alone may be too busy to hear calls.
    const Link* link = state_.parent() ? state_.planned_link(*state_.parent()) : nullptr;
    const bool hears_calls = link == nullptr || !link->windows.empty() || link->appointments.empty();
    return is_cut_off(now) || (keeper_.parent_is_silent() && (hears_calls || is_parent || is_stale));
}

bool EpochSearch::on_beacon(Instant now, const HeardBeacon& heard) {
    const Beacon& beacon = heard.beacon;
    const Past* past = find_past(beacon.epoch);
    if (beacon.rank == no_rank || (past != nullptr && beacon.stamp <= past->stamp && now < past->barred_until))
        return false;
    const bool may_leave = may_leave_for(now, heard.sender(), beacon);
    const bool is_parent = state_.synced && heard.sender() == state_.parent();
    if (!may_leave && !keeper_.is_probing()) {
        if (beacon.rank >= unserved_rank || !(is_parent ? deserter_probes_ : stranger_probes_).take(now, state_.random))
            return false;
        keeper_.probe_parent(now);
    }

    const bool agrees = candidate_ && candidate_->beacon.epoch == beacon.epoch &&
                        beacon.sent_at > candidate_->beacon.sent_at &&
                        std::chrono::abs(heard.lead_over(candidate_->clock)) <=
                            2 * (state_.timing.guard + candidate_->clock.doubt(now));
    // Whoever plays back all of a past epoch's beacons, each as late as the others, makes them agree too.
    if (may_leave && (heard.is_answer || (agrees && past == nullptr))) {
        adopt(now, heard);
        return true;
    }
    // The parent's own word counts for most.
    if (candidate_ && (!is_parent || heard.sender() == candidate_->sender)) return false;
    candidate_ = {heard.sender(), beacon, Timetable(state_.hardware, beacon.size, beacon.tuning),
                  heard.first_estimate(state_.hardware)};
    if (may_leave && beacon.sent_at < candidate_->timetable.survey_end()) caller_.stop();
    state_.wakeup = now;
    return false;
}

void EpochSearch::remember_home(Instant now) {
    const std::optional<Address> parent = state_.parent();
    if (!state_.synced || state_.synced->is_minority || state_.runner.active() == nullptr || !parent) return;
    const JoinState::Synced& synced = *state_.synced;
    const Neighbour* known = state_.tables.front().find(*parent);
    const std::size_t radios = known != nullptr && known->gateway ? known->gateway->count : 1;
    Backoff calls(scaled(home_call_gap * state_.timing.cycle(), state_.caution()), 3, quick_home_calls);
    calls.take(now, state_.random);
    home_ = {synced.epoch, synced.timetable, synced.clock.mapping, *parent, radios, calls, now + home_call_life};
}

Instant EpochSearch::call_home(Instant now) {
    if (home_ && (state_.last_epoch == home_->epoch || state_.runner.active() != nullptr)) home_.reset();
    if (!home_ || now > home_->until || candidate_ || !caller_.is_free()) return never;
    if (home_->calls.take(now, state_.random)) {
        const RadioId radio{home_->parent, static_cast<std::uint8_t>(home_->calls.tries() % home_->radios)};
        caller_.call_elsewhere(now, radio.node,
                               home_->timetable.home(radio, home_->radios, home_->mapping.to_network(now)).channel);
    }
    return home_->calls.until();
}

void EpochSearch::adopt(Instant now, const HeardBeacon& heard) {
    remember_home(now);
    if (state_.synced) remember_epoch(now, stamp_at(state_.network(now), state_.timing));
    keeper_.start(now, heard);
    state_.pause_plan(now, false);
    candidate_.reset();
    for (Backoff* backoff : {&sweeps_, &doubts_, &stranger_probes_, &deserter_probes_}) backoff->reset();
    // After the survey, a sweep is the only way to find the neighbours.
    state_.is_surveying(now) ? caller_.stop() : caller_.sweep(now);
    owes_announcement_ = true;
}

std::optional<Channel> EpochSearch::channel(Instant now) const {
    if (!candidate_ || !candidate_->call_at) return state_.synced ? std::nullopt : std::optional(resting_channel_);
    const std::size_t radios = candidate_->beacon.gateway ? candidate_->beacon.gateway->count : 1;
    const RadioId radio{candidate_->sender, static_cast<std::uint8_t>(candidate_->calls % radios)};
    return candidate_->timetable.home(radio, radios, candidate_->clock.mapping.to_network(now)).channel;
}

Instant EpochSearch::run_candidate(Instant now) {
    if (!candidate_) return never;
    if (!may_leave_for(now, candidate_->sender, candidate_->beacon)) {
        candidate_->call_at.reset();
        if (!keeper_.is_probing()) candidate_.reset();
        return never;
    }
    const Timetable& timetable = candidate_->timetable;
    const ClockMapping mapping = candidate_->clock.mapping;
    const Duration cycle = state_.timing.cycle();
    if (!candidate_->call_at) {
        // In a survey the next beacon usually comes by itself, and many calls would spoil it.
        const Duration wait = mapping.to_network(now) < timetable.survey_end() ? timetable.round() : cycle;
        candidate_->call_at = now + state_.random.between(wait / 4, wait);
    }
    const Instant moves_at =
        mapping.to_local(timetable.home({candidate_->sender}, 1, mapping.to_network(now)).until) + 1us;
    if (now < *candidate_->call_at) return std::min(*candidate_->call_at, moves_at);
    if (!caller_.is_free()) return moves_at;
    if (candidate_->calls == candidate_calls) {
        candidate_.reset();
        return never;
    }
    caller_.call(now, candidate_->sender, channel(now).value_or(resting_channel_));
    ++candidate_->calls;
    candidate_->call_at = now + state_.random.between(cycle / 2, 2 * cycle);
    return std::min(*candidate_->call_at, moves_at);
}

/// A relay often misses an announcement, since its windows cut frames off. So it looks for itself when its plan fails
/// or its stamps stop: it calls its parent, and if that is gone, all.
Instant EpochSearch::run_doubts(Instant now) {
    const Instant lost_at = state_.synced->stamp_rose_at + lost_after * Timetable::beacon_period(state_.timing);
    const bool is_cut = is_cut_off(now);
    // Far from the gateways, stamps often pause. The parent is then heard all the same.
    const bool hears_upstream =
        !keeper_.parent_is_silent() &&
        now < state_.synced->upstream_heard_at + stale_after * Timetable::beacon_period(state_.timing);
    if (!is_cut && (now < lost_at || hears_upstream)) return now < lost_at ? lost_at : never;
    if (keeper_.is_probing() || caller_.is_sweeping() || candidate_) return never;
    if (!doubts_.take(now, state_.random)) return doubts_.until();
    if (!keeper_.parent_is_silent()) {
        keeper_.probe_parent(now);
    } else if (!is_cut && doubts_.tries() % 3 != 0) {
        // If only the parent is dead, the plan's other neighbours have newer stamps.
        keeper_.probe_another(now);
    } else if (!others_search(now)) {
        caller_.sweep(now);
    }
    return doubts_.until();
}

Instant EpochSearch::run_sweeps(Instant now) {
    Instant due = never;
    if (state_.synced) {
        due = state_.orphaned_at() + orphan_life * Timetable::beacon_period(state_.timing);
        const Rank rank = state_.rank(now);
        const bool seeks_majority =
            state_.synced->is_minority && sweeps_.tries() < minority_sweeps && !state_.is_surveying(now);
        if (rank < unserved_rank && !seeks_majority) return std::min(run_doubts(now), state_.orphaned_at());
        // Its gateways may be about to serve.
        const Instant setup_end = state_.local(state_.synced->timetable.setup_end());
        if (rank >= unserved_rank && rank < no_rank && now < setup_end) return setup_end;
        if (now >= due) {
            remember_epoch(now, state_.synced->stamp);
            state_.drop_time(now);
        }
    }
    if (!state_.synced) {
        if (now >= rests_until_) {
            resting_channel_ = state_.hardware.channels[state_.random.below(state_.hardware.channels.size())];
            rests_until_ = now + resting_stay * state_.timing.cycle();
        }
        due = rests_until_;
    }
    if (caller_.is_sweeping() || candidate_) return due;
    if (sweeps_.take(now, state_.random) && !others_search(now)) caller_.sweep(now);
    return std::min(due, sweeps_.until());
}

void EpochSearch::check_way_up(Instant now) {
    if (!state_.synced) return;
    if (keeper_.parent_is_silent() && now >= stale_at()) state_.runner.doubt_parent(now);
    // Orphans of one parent may take each other for rescuers, and their links then seem to work.
    const Instant since = state_.runner.parentless_since();
    if (since <= now - scaled(dead_end_after * Timetable::beacon_period(state_.timing), state_.caution()) &&
        state_.synced->stamp <= stamp_at(state_.network(since), state_.timing))
        state_.runner.mark_dead_end();
}

Instant EpochSearch::run(Instant now) {
    check_way_up(now);
    // Its neighbours may have no time, or a dead one.
    if (!caller_.is_sweeping() && std::exchange(owes_announcement_, false))
        beacons_.announce(now, !pasts_.empty() && state_.synced && !state_.is_surveying(now));
    const Instant candidate = run_candidate(now);
    const Instant sweeps = run_sweeps(now);
    const Instant home = call_home(now);
    // A relay's windows would cut off the answers, and its plan carries nothing just now.
    const bool is_moving = candidate_ && candidate_->call_at;
    // A parent that takes every frame may just be too busy to hear calls.
    const bool searches = caller_.is_sweeping() && state_.runner.wayless_since() != never;
    const bool is_lost = keeper_.parent_is_silent() && (searches || is_moving);
    const bool is_outnumbered = is_moving && state_.synced && state_.synced->is_minority;
    state_.pause_plan(now, (is_lost || is_outnumbered) && state_.runner.active() != nullptr);
    // A stranded device has nothing to receive, and its windows would cut off most announcements of a new epoch.
    state_.runner.close_windows(is_stranded(now));
    const bool may_strand = state_.synced && state_.runner.active() != nullptr;
    const int check_gap = is_stranded(now) ? stranded_check_gap : cut_off_patience;
    const Instant check = may_strand ? std::max(stale_at(), now + check_gap * state_.timing.cycle()) : never;
    return std::min({candidate, sweeps, home, check});
}

}  // namespace punctual::mesh
