#include "punctual/mesh/join/time_keeper.hpp"

namespace punctual::mesh {
namespace {

/// A busy neighbour misses a call about every other time, so it is wrongly taken for gone once in a hundred.
constexpr int probe_calls = 7;
/// In beacon periods without a beacon from upstream: one firm beacon may be missed.
constexpr int overdue_after = 4;

}  // namespace

TimeKeeper::TimeKeeper(JoinState& state, Caller& caller, BeaconSender& beacons)
    : state_(state),
      caller_(caller),
      beacons_(beacons),
      crystals_(state.hardware.clock_ppm),
      overdue_probes_(4 * state.timing.cycle(), 6) {}

void TimeKeeper::start(Instant now, const HeardBeacon& heard) {
    const Beacon& beacon = heard.beacon;
    state_.start_time(now, beacon.epoch, Timetable(state_.hardware, beacon.size, beacon.tuning),
                      heard.first_estimate(state_.hardware));
    state_.synced->stamp = beacon.stamp;
    state_.synced->is_minority = beacon.is_minority;
    crystals_.on_beacon(heard.sender(), heard.reception.started_at, beacon.crystal, true);
    beacons_.restart();
    probe_.reset();
    overdue_probes_.reset();
    parent_is_silent_ = false;
}

bool TimeKeeper::on_beacon(Instant now, const HeardBeacon& heard) {
    JoinState::Synced& synced = *state_.synced;
    const Beacon& beacon = heard.beacon;
    // A recording is always behind.
    if (!heard.is_on_time && !heard.is_answer && heard.lead_over(synced.clock) < 0us) return false;
    const bool is_parent = heard.sender() == state_.parent();
    const bool is_upstream = is_parent || beacon.rank < state_.rank(now);
    const bool is_newer = beacon.stamp > synced.stamp;
    if (beacon.rank == no_rank || (!is_newer && !is_upstream)) return heard.is_on_time;
    // An orphan may have missed a change of the hop key, and needs the time in order to ask for it.
    const bool is_trusted =
        heard.is_vouched || (heard.is_answer && now >= state_.orphaned_at()) || !state_.has_hop_key(now);
    if (!is_trusted) return heard.is_on_time;

    if (is_parent) parent_is_silent_ = false;
    if (is_newer || is_parent || heard.is_answer) synced.upstream_heard_at = now;
    if (probe_ && probe_->neighbour == heard.sender()) probe_.reset();
    crystals_.on_beacon(heard.sender(), heard.reception.started_at, beacon.crystal, is_parent);
    if (beacon.stamp < synced.stamp && !heard.is_answer) return heard.is_on_time;
    take_sample(now, heard, is_upstream);
    return true;
}

void TimeKeeper::take_sample(Instant now, const HeardBeacon& heard, bool is_upstream) {
    JoinState::Synced& synced = *state_.synced;
    const Beacon& beacon = heard.beacon;
    synced.clock.mapping = {heard.reception.started_at, beacon.sent_at, synced.clock.mapping.rate};
    if (beacon.stamp > synced.stamp) {
        synced.stamp_rose_at = now;
        synced.stamp_source = heard.sender();
    }
    if (beacon.stamp >= synced.stamp || !heard.is_on_time) {
        synced.stamp = beacon.stamp;
        synced.is_minority = beacon.is_minority;
    }
    if (!heard.is_on_time) {
        synced.clock.rate_doubt = most_drift(state_.hardware.clock_ppm);
        beacons_.restart();
        state_.wakeup = now;
    }
    crystals_.correct_rate(heard.sender(), beacon.crystal, is_upstream, synced.clock);
    if (now < sample_overdue_at()) overdue_probes_.reset();
    state_.publish_time(now);
}

void TimeKeeper::start_probe(Instant now, Address neighbour) {
    probe_ = {neighbour, now + state_.random.between(0us, state_.timing.cycle() / 2)};
    state_.wakeup = now;
}

void TimeKeeper::probe_parent(Instant now) {
    if (const std::optional<Address> parent = state_.parent(); parent && !probe_) start_probe(now, *parent);
}

void TimeKeeper::probe_another(Instant now) {
    std::optional<Address> neighbour = upstream_neighbour(++others_probed_);
    if (neighbour == state_.parent()) neighbour = upstream_neighbour(++others_probed_);
    if (neighbour && !probe_) start_probe(now, *neighbour);
}

Instant TimeKeeper::sample_overdue_at() const {
    const JoinState::Synced& synced = *state_.synced;
    const Instant overdue =
        std::min(synced.clock.doubt_reaches(state_.timing.guard * 3 / 4),
                 synced.upstream_heard_at + overdue_after * Timetable::beacon_period(state_.timing));
    return std::max(overdue, state_.local(synced.timetable.survey_end()));
}

std::optional<Address> TimeKeeper::upstream_neighbour(int turn) const {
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

Instant TimeKeeper::run(Instant now) {
    if (!state_.synced) {
        probe_.reset();
        return never;
    }
    if (!probe_) {
        if (now < sample_overdue_at()) return sample_overdue_at();
        if (!overdue_probes_.take(now, state_.random)) return overdue_probes_.until();
        const std::optional<Address> neighbour = upstream_neighbour(overdue_probes_.tries() - 1);
        if (!neighbour) return overdue_probes_.until();
        start_probe(now, *neighbour);
    }
    if (now < probe_->call_at) return probe_->call_at;
    if (!caller_.is_free()) return never;
    NeighbourTable& table = state_.tables.front();
    if (probe_->calls == probe_calls) {
        parent_is_silent_ |= probe_->neighbour == state_.parent();
        for (int call = 0; call < probe_calls; ++call) table.on_silence(probe_->neighbour);
        probe_.reset();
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

}  // namespace punctual::mesh
