#include "punctual/mesh/join/air_time.hpp"

namespace punctual::mesh {
namespace {

/// A busy neighbour misses a call about every other time, so it is wrongly taken for gone once in a hundred.
constexpr int probe_calls = 7;
constexpr int candidate_calls = 4;
/// In beacon periods without a beacon from upstream: one firm beacon may be missed.
constexpr int overdue_after = 4;
/// In beacon periods. The rate holds for far longer, so an orphan keeps its plan while it searches.
constexpr int orphan_life = 12;
/// In cycles. A device that is cut off for less may still be rescued by its plan.
constexpr int cut_off_patience = 30;
/// In cycles: a searcher that is not calling stays this long on a channel.
constexpr int resting_stay = 16;

ClockEstimate first_estimate(const HeardBeacon& heard, const Hardware& hardware) {
    return {{heard.reception.started_at, heard.beacon.sent_at}, most_drift(hardware.clock_ppm)};
}

Duration lead_over(const ClockEstimate& clock, const HeardBeacon& heard) {
    return heard.beacon.sent_at - clock.mapping.to_network(heard.reception.started_at);
}

}  // namespace

AirTime::AirTime(Instant now, JoinState& state, Caller& caller, BeaconSender& beacons)
    : state_(state),
      caller_(caller),
      beacons_(beacons),
      crystals_(state.hardware.clock_ppm),
      resting_channel_(state.hardware.channels.back()),
      rests_until_(now) {}

void AirTime::back_off(Instant now, Backoff& backoff, int first_cycles, int most_doublings) {
    const auto gap_after = [&](int times) {
        return (first_cycles << std::min(times, most_doublings)) * state_.timing.cycle();
    };
    if (now > backoff.until + gap_after(most_doublings)) backoff.times = 0;
    const Duration gap = gap_after(backoff.times++);
    backoff.until = now + state_.random.between(gap, gap * 3 / 2);
}

bool AirTime::on_beacon(Instant now, const HeardBeacon& heard) {
    if (state_.synced && heard.beacon.epoch == state_.synced->epoch) return follow(now, heard);
    const std::optional<Epoch> before = state_.synced ? std::optional(state_.synced->epoch) : std::nullopt;
    consider(now, heard);
    return state_.synced && state_.synced->epoch != before;
}

bool AirTime::follow(Instant now, const HeardBeacon& heard) {
    JoinState::Synced& synced = *state_.synced;
    const Beacon& beacon = heard.beacon;
    const Address sender = heard.reception.frame.source;
    // A recording is always behind.
    if (!heard.is_on_time && !heard.is_answer && lead_over(synced.clock, heard) < 0us) return false;
    const bool is_parent = sender == state_.parent();
    const bool is_upstream = is_parent || beacon.rank < state_.rank(now);
    const bool is_newer = beacon.stamp > synced.stamp;
    if (beacon.rank == no_rank || (!is_newer && !is_upstream)) return heard.is_on_time;
    // An orphan may have missed a change of the hop key, and needs the time in order to ask for it.
    const bool is_trusted =
        heard.is_vouched || (heard.is_answer && now >= state_.orphaned_at()) || !state_.has_hop_key(now);
    if (!is_trusted) return heard.is_on_time;

    if (is_parent) parent_is_gone_ = false;
    if (is_newer || is_parent || heard.is_answer) synced.upstream_heard_at = now;
    if (probe_ && probe_->neighbour == sender) probe_.reset();
    crystals_.on_beacon(sender, heard.reception.started_at, beacon.crystal, is_parent);
    if (!is_newer && beacon.stamp != synced.stamp && !heard.is_answer) return heard.is_on_time;
    synced.clock.mapping = {heard.reception.started_at, beacon.sent_at, synced.clock.mapping.rate};
    if (!heard.is_on_time) synced.clock.rate_doubt = most_drift(state_.hardware.clock_ppm);
    crystals_.correct_rate(sender, beacon.crystal, synced.clock);
    if (!heard.is_on_time) {
        synced.stamp = beacon.stamp;
        beacons_.restart();
        state_.wakeup = now;
    }
    if (is_newer) {
        synced.stamp = beacon.stamp;
        synced.stamp_rose_at = now;
        sweeps_ = {};
    }
    if (now < sample_overdue_at()) overdue_probes_ = {};
    state_.publish_time(now);
    return true;
}

bool AirTime::may_leave_for(Instant now, Rank offered) const {
    const Rank own = state_.rank(now);
    if (own == no_rank) return true;
    if (offered >= unserved_rank) return own >= unserved_rank && parent_is_gone_;
    if (own >= unserved_rank || parent_is_gone_) return true;
    // Without a plan it has nothing to lose. The margin keeps it from going back and forth.
    if (!state_.has_hop_key(now)) return offered + 2 * perfect_hop <= own;
    return state_.runner.cut_off_since() <= now - cut_off_patience * state_.timing.cycle();
}

void AirTime::on_stranger(Instant now, const HeardBeacon& heard) {
    const std::optional<Address> parent = state_.parent();
    Backoff& backoff = heard.reception.frame.source == parent ? deserter_probes_ : stranger_probes_;
    if (parent && !probe_ && heard.beacon.rank < unserved_rank && now >= backoff.until) {
        // On a border between two epochs that both work, this goes on for good.
        back_off(now, backoff, 4, 5);
        start_probe(now, *parent);
    }
}

void AirTime::consider(Instant now, const HeardBeacon& heard) {
    const Beacon& beacon = heard.beacon;
    const Address sender = heard.reception.frame.source;
    if (beacon.rank == no_rank) return;
    if (dropped_ && now < dropped_->forgotten_at && beacon.epoch == dropped_->epoch && beacon.stamp <= dropped_->stamp)
        return;
    const bool may_leave = may_leave_for(now, beacon.rank);
    if (!may_leave) on_stranger(now, heard);
    if (!may_leave && !probe_) return;

    const bool agrees = candidate_ && candidate_->epoch == beacon.epoch &&
                        beacon.sent_at > candidate_->clock.mapping.network &&
                        std::chrono::abs(lead_over(candidate_->clock, heard)) <=
                            2 * (state_.timing.guard + candidate_->clock.doubt(now));
    // Whoever plays back all of a past epoch's beacons, each as late as the others, makes them agree too.
    const bool is_past = std::ranges::count(left_, beacon.epoch) > 0;
    if (may_leave && (heard.is_answer || (agrees && !is_past))) {
        return adopt(now, heard);
    }
    // The parent's own word counts for most.
    if (candidate_ && (sender != state_.parent() || sender == candidate_->sender)) return;
    const Timetable timetable(state_.hardware, beacon.size);
    // In a survey the next beacon usually comes by itself, and many calls would spoil it.
    const Duration wait = beacon.sent_at < timetable.survey_end() ? timetable.round() : state_.timing.cycle();
    candidate_ = {sender,
                  beacon.epoch,
                  beacon.rank,
                  timetable,
                  first_estimate(heard, state_.hardware),
                  beacon.gateway ? beacon.gateway->count : 1U,
                  now + state_.random.between(wait / 4, wait)};
    if (may_leave && beacon.sent_at < timetable.survey_end()) caller_.stop();
    state_.wakeup = now;
}

void AirTime::adopt(Instant now, const HeardBeacon& heard) {
    if (state_.last_epoch && state_.last_epoch != heard.beacon.epoch) {
        if (left_.size() == left_.capacity()) left_.erase(left_.begin());
        left_.push_back(*state_.last_epoch);
    }
    state_.start_time(now, heard.beacon.epoch, heard.beacon.size, first_estimate(heard, state_.hardware));
    crystals_.on_beacon(heard.reception.frame.source, heard.reception.started_at, heard.beacon.crystal, true);
    state_.synced->stamp = heard.beacon.stamp;
    beacons_.restart();
    candidate_.reset();
    probe_.reset();
    parent_is_gone_ = false;
    sweeps_ = overdue_probes_ = stranger_probes_ = deserter_probes_ = {};
    state_.is_surveying(now) ? caller_.stop() : caller_.sweep(now);
    owes_announcement_ = true;
}

void AirTime::start_probe(Instant now, Address neighbour) {
    probe_ = {neighbour, now + state_.random.between(0us, state_.timing.cycle() / 2)};
    state_.wakeup = now;
}

Instant AirTime::sample_overdue_at() const {
    const JoinState::Synced& synced = *state_.synced;
    const Instant overdue =
        std::min(synced.clock.doubt_reaches(state_.timing.guard * 3 / 4),
                 synced.upstream_heard_at + overdue_after * Timetable::beacon_period(state_.timing));
    return std::max(overdue, state_.local(synced.timetable.survey_end()));
}

std::optional<Channel> AirTime::search_channel(Instant now) const {
    if (!candidate_ || !may_leave_for(now, candidate_->rank))
        return state_.synced ? std::nullopt : std::optional(resting_channel_);
    const auto radio = static_cast<std::uint8_t>(candidate_->calls % candidate_->radios);
    return candidate_->timetable
        .home({candidate_->sender, radio}, candidate_->radios, candidate_->clock.mapping.to_network(now))
        .channel;
}

Instant AirTime::run_candidate(Instant now) {
    if (candidate_ && !may_leave_for(now, candidate_->rank)) {
        // It waits for the parent's answer.
        if (!probe_) candidate_.reset();
        return never;
    }
    if (!candidate_) return never;
    const ClockMapping mapping = candidate_->clock.mapping;
    const Instant moves_at = mapping.to_local(candidate_->timetable.home({}, 1, mapping.to_network(now)).until) + 1us;
    if (now < candidate_->call_at) return std::min(candidate_->call_at, moves_at);
    if (!caller_.is_free()) return moves_at;
    if (candidate_->calls == candidate_calls) {
        candidate_.reset();
        return never;
    }
    caller_.call(now, candidate_->sender, search_channel(now).value_or(resting_channel_));
    ++candidate_->calls;
    candidate_->call_at = now + state_.random.between(state_.timing.cycle() / 2, 2 * state_.timing.cycle());
    return std::min(candidate_->call_at, moves_at);
}

std::optional<Address> AirTime::upstream_neighbour(int turn) const {
    std::vector<Address> choices;
    if (const NodePlan* plan = state_.runner.active()) {
        for (const Link& link : plan->links) {
            if (link.use != Link::Use::down && !link.windows.empty()) choices.push_back(link.neighbour);
        }
    }
    if (const std::optional<Address> parent = state_.parent()) choices.push_back(*parent);
    if (const Neighbour* best = state_.tables.front().best()) choices.push_back(best->address);
    return choices.empty() ? std::nullopt : std::optional(choices[turn % choices.size()]);
}

bool AirTime::parent_seems_gone(const Probe& failed) const {
    if (failed.neighbour != state_.parent()) return false;
    // A parent that is reached by appointments alone may be too busy to hear calls.
    const Link* link = state_.planned_link(failed.neighbour);
    const bool hears_calls = link == nullptr || !link->windows.empty() || link->appointments.empty();
    return hears_calls || (candidate_ && candidate_->sender == failed.neighbour) ||
           state_.runner.cut_off_since() != never;
}

Instant AirTime::run_probe(Instant now) {
    if (!state_.synced) return never;
    NeighbourTable& table = state_.tables.front();
    if (!probe_) {
        const Instant due = std::max(sample_overdue_at(), overdue_probes_.until);
        if (now < due) return due;
        const std::optional<Address> neighbour = upstream_neighbour(overdue_probes_.times);
        back_off(now, overdue_probes_, 4, 6);
        if (!neighbour) return overdue_probes_.until;
        start_probe(now, *neighbour);
    }
    if (now < probe_->call_at) return probe_->call_at;
    if (!caller_.is_free()) return never;
    if (probe_->calls == probe_calls) {
        parent_is_gone_ |= parent_seems_gone(*probe_);
        for (int call = 0; call < probe_calls; ++call) table.on_silence(probe_->neighbour);
        probe_.reset();
        // Its calls wait for beacons that may come by themselves.
        if (candidate_) candidate_->call_at = now + state_.random.between(0us, candidate_->timetable.round());
        return now;
    }
    // A neighbour that has restarted opens no windows, so every third call goes to its home.
    const bool in_window = probe_->calls % 3 != 2;
    const Neighbour* known = table.find(probe_->neighbour);
    const std::size_t radios = known != nullptr && known->gateway ? known->gateway->count : 1;
    const RadioId radio{probe_->neighbour, static_cast<std::uint8_t>(probe_->calls++ % radios)};
    caller_.call(now, radio.node, state_.synced->timetable.home(radio, radios, state_.network(now)).channel, in_window);
    return probe_->call_at = now + state_.random.between(0us, state_.timing.cycle() * 2 / 3);
}

Instant AirTime::run_search(Instant now) {
    Instant due = never;
    if (state_.synced) {
        const Duration life = orphan_life * Timetable::beacon_period(state_.timing);
        due = state_.orphaned_at() + life;
        if (now >= due) {
            dropped_ = {state_.synced->epoch, state_.synced->stamp, now + 4 * life};
            probe_.reset();
            state_.drop_time(now);
        } else if (state_.rank(now) < unserved_rank) {
            return state_.orphaned_at();
        } else if (const Instant setup_end = state_.local(state_.synced->timetable.setup_end());
                   state_.rank(now) < no_rank && now < setup_end) {
            // Its gateways may be about to serve.
            return setup_end;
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
    if (now >= sweeps_.until) {
        // The first gap is about a sweep's own length, and the last 4 s: those who find the time announce it.
        back_off(now, sweeps_, 8, 4);
        caller_.sweep(now);
    }
    return std::min(due, sweeps_.until);
}

Instant AirTime::run(Instant now) {
    // Its neighbours may have no time, or a dead one.
    if (!caller_.is_sweeping() && std::exchange(owes_announcement_, false))
        beacons_.announce(now, !left_.empty() && state_.synced && !state_.is_surveying(now));
    const Instant candidate = run_candidate(now);
    const Instant search = run_search(now);
    return std::min({candidate, search, run_probe(now)});
}

}  // namespace punctual::mesh
