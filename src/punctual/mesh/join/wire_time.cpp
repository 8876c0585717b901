#include "punctual/mesh/join/wire_time.hpp"

#include "punctual/core/overloaded.hpp"
#include "punctual/mesh/link/hop_guard.hpp"
#include "punctual/wire/tagged.hpp"

namespace punctual::mesh {
namespace {

/// A gateway waits this long for listed peers before it draws an epoch without them. One that restarts must have linked
/// by then, and a cold start with a gateway missing takes this much longer.
constexpr Duration wait_for_peers = 1s;
/// In cycles: three sweeps of a full band. A start after a blackout of the whole site takes this much longer.
constexpr int time_to_ask_devices = 20;
/// The least of this many delays is within a twenty-fourth of their spread from the wire's own.
constexpr int batch_pings = 24;
/// A first batch goes on for up to so many while its round trip is long, as between programs that are just starting.
/// Devices would take its error over, and miss the survey.
constexpr int most_first_pings = 300;
constexpr Duration ping_gap = 1ms;
/// For the last answers. A slower wire still works, since the wait goes on until the first.
constexpr Duration batch_patience = 5ms;
constexpr Duration lost_batch_after = 2s;
constexpr Duration longest_batch_gap = 2s;
/// A gateway that has resumed goes by its own clock for this long. It may have been the source, and so not know the
/// wire.
constexpr Duration time_to_relink = 500ms;
/// Of two epochs with as many gateways, that of the lower address stays unless the other is older by this much. The
/// ages that the two compare differ by the wire's delay, and epochs that begin together are common.
constexpr Duration age_margin = 1s;

struct Saved {
    Epoch epoch{};
    PlantSize size{};
    NetworkTime since;
    ClockServo::Sample base;
    ClockServo::Sample last;
    std::optional<Tuning> tuning;
    std::optional<Duration> usual_round_trip;

    static auto fields(auto& self) {
        return std::tie(self.epoch, self.size, self.since, self.base, self.last, self.tuning, self.usual_round_trip);
    }
};
/// What a quiet wire adds to a round trip at random.
constexpr Duration wire_jitter = 200us;

bool is_sound(const auto& told) { return told.size <= largest_plant_size && (!told.tuning || told.tuning->is_sound()); }

/// In beacon periods, each of which takes the news a hop or more: 3 for ten nodes, 5 for 200, and 7 for 2,580. A device
/// that it has not reached by then keeps its slots, and learns of it when it calls its parent.
int tuning_lead(PlantSize size) { return 2 + number(size) / 8; }

}  // namespace

void WireTime::set_plant(const std::vector<Address>& gateways, std::size_t devices) {
    listed_ = gateways;
    size_ = plant_size(devices + gateways.size());
}

void WireTime::set_band(const ChannelList& band) {
    const ChannelSet channels = channel_set(band.channels);
    if (band.changes > 0) wanted_ = {static_cast<std::uint8_t>(band.changes), channels, channels};
}

void WireTime::retune(Instant now) {
    for (const auto& [address, peer] : peers_) {
        if (peer.status && peer.status->standing && peer.status->standing->epoch == state_.synced->epoch)
            state_.retune(now, peer.status->standing->tuning);
    }
    const Timetable& timetable = state_.synced->timetable;
    const NetworkTime time = state_.network(now);
    if (!wanted_ || !wanted_->replaces(timetable.tuning()) || time < timetable.tuning().value_or(Tuning{}).from) return;
    // The first phases' lengths depend on the channels, so they must be over by any reckoning.
    const Duration period = Timetable::beacon_period(state_.timing);
    const Timetable longest(state_.hardware, timetable.size(), Tuning{0, ChannelSet::all, ChannelSet::all});
    if (time < std::max(longest.setup_end(), timetable.setup_end())) return;
    const NetworkTime from((time.time_since_epoch() / period + tuning_lead(timetable.size())) * period);
    state_.retune(now, Tuning{wanted_->changes, channel_set(timetable.band(time)), wanted_->after, from});
}

void WireTime::go_on_air(Instant now, const std::optional<PastEpoch>& past) {
    on_air_since_ = now;
    if (past && !state_.synced) past_ = past;
}

void WireTime::on_answer(Instant now, const HeardBeacon& heard) {
    const Beacon& beacon = heard.beacon;
    if (!past_ || beacon.epoch != past_->epoch) return;
    // A revoked device has only the join key.
    HopGuard guard(state_.self, {}, state_.hardware.clock_ppm);
    guard.use_keys(past_->hop_key, std::nullopt);
    if (!guard.take_clock(heard.sender(), view(state_.codec.before_statement(beacon)), view(beacon.statement), now))
        return;
    since_ = beacon.sent_at;
    start_time(now, beacon.epoch, beacon.size, beacon.tuning,
               ClockServo(state_.hardware.clock_ppm, {heard.reception.started_at, beacon.sent_at}, past_->rate));
}

void WireTime::on_link(Address gateway, bool up) { up ? void(peers_[gateway] = {}) : void(peers_.erase(gateway)); }

void WireTime::send(Address gateway, const Message& message) {
    listener_.send_to_peer(gateway, tagged::encoded(message));
}

void WireTime::on_message(Instant now, Address gateway, ByteView bytes) {
    const std::optional<Message> message = tagged::decode<Message>(bytes);
    const auto peer = peers_.find(gateway);
    if (!message || peer == peers_.end()) return;
    peer->second.ping_again_at.reset();
    std::visit(Overloaded{[&](const Status& status) {
                              if (status.standing && !is_sound(*status.standing)) return;
                              peer->second.status = status;
                              peer->second.status_at = state_.wakeup = now;
                          },
                          [&](const End& end) { end_epoch(now, end.epoch); },
                          [&](const Ping& ping) {
                              if (state_.synced)
                                  send(gateway, Pong{ping.sent_at, state_.synced->epoch, state_.network(now)});
                          },
                          [&](const Pong& pong) {
                              if (!batch_ || batch_->source != gateway || batch_->standing.epoch != pong.epoch ||
                                  pong.ping_sent_at < batch_->guess.local || pong.ping_sent_at > now ||
                                  !is_in_range(pong.time, state_.timing))
                                  return;
                              const ClockMapping& guess = batch_->guess;
                              batch_->most_lead =
                                  std::min(batch_->most_lead, pong.time - guess.to_network(pong.ping_sent_at));
                              batch_->least_lead = std::max(batch_->least_lead, pong.time - guess.to_network(now));
                              batch_->last_pong_at = now;
                              ++batch_->pongs;
                          }},
               *message);
}

void WireTime::start_again(Instant now) {
    if (state_.synced) end_epoch(now, state_.synced->epoch);
}

void WireTime::end_epoch(Instant now, Epoch epoch) {
    if (!state_.synced || state_.synced->epoch != epoch) return;
    for (const auto& [address, peer] : peers_) send(address, End{epoch});
    ended_ = epoch;
    batch_.reset();
    on_air_since_ = state_.wakeup = now;
    state_.runner.abandon(now);
    state_.drop_time(now);
}

std::optional<WireTime::Standing> WireTime::standing() const {
    if (!state_.synced) return std::nullopt;
    Standing own{state_.synced->epoch, state_.synced->timetable.size(), since_};
    own.tuning = state_.synced->timetable.tuning();
    for (const auto& [address, peer] : peers_)
        own.members += peer.status && peer.status->standing && peer.status->standing->epoch == own.epoch ? 1 : 0;
    return own;
}

void WireTime::tell_status(Instant now) {
    const std::optional<Standing> own = standing();
    for (auto& [address, peer] : peers_) {
        if (peer.told && *peer.told == own) continue;
        peer.told.emplace(own);
        send(address, Status{own, own ? state_.network(now) : NetworkTime()});
    }
}

std::optional<Address> WireTime::choose_source(Instant now) const {
    Address best = state_.self;
    std::optional<Standing> best_standing = standing();
    NetworkTime best_time = best_standing ? state_.network(now) : NetworkTime();
    for (const auto& [address, peer] : peers_) {
        if (!peer.status || !peer.status->standing || peer.ping_again_at) continue;
        const Standing& other = *peer.status->standing;
        if (other.epoch == ended_ && now < on_air_since_ + wait_for_peers) continue;
        const NetworkTime time = peer.status->time + (now - peer.status_at);
        const auto is_better = [&, address = address](const Standing& than) {
            if (other.epoch == than.epoch) return std::tie(other.since, address) < std::tie(than.since, best);
            if (other.members != than.members) return other.members > than.members;
            return time + (address < best ? age_margin : -age_margin) > best_time;
        };
        if (best_standing && !is_better(*best_standing)) continue;
        best = address;
        best_standing = other;
        best_time = time;
    }
    return best == state_.self ? std::nullopt : std::optional(best);
}

void WireTime::start_time(Instant now, Epoch epoch, PlantSize size, const std::optional<Tuning>& tuning,
                          const ClockServo& servo) {
    servo_ = servo;
    past_.reset();
    state_.start_time(now, epoch, Timetable(state_.hardware, size, tuning), servo.estimate());
}

Instant WireTime::run_draw(Instant now) {
    const auto is_on_air = [&](Address gateway) {
        const auto peer = peers_.find(gateway);
        return gateway == state_.self || (peer != peers_.end() && peer->second.status);
    };
    const bool is_first =
        std::ranges::none_of(peers_, [&](const auto& peer) { return peer.first < state_.self && peer.second.status; });
    const std::ptrdiff_t present = std::ranges::count_if(listed_, is_on_air);
    const Instant gathered_at = on_air_since_ + (present == std::ssize(listed_) ? 0s : wait_for_peers);
    if (now < gathered_at) return gathered_at;
    // The devices of a minority may have gone on to a later plan with the other gateways.
    if (past_ && !has_asked_devices() && 2 * present > std::ssize(listed_))
        asks_until_ = now + time_to_ask_devices * state_.timing.cycle();
    if (has_asked_devices() && now < asks_until_) {
        if (!caller_.is_sweeping()) caller_.sweep(now);
        return asks_until_;
    }
    // The first may be frozen.
    if (const Instant turn = on_air_since_ + 3 * wait_for_peers; !is_first && now < turn) return turn;
    since_ = {};
    start_time(now, static_cast<Epoch>(state_.random.bits()), size_, wanted_,
               ClockServo(state_.hardware.clock_ppm, {now, since_}));
    return never;
}

void WireTime::end_batch(Instant now, const Batch& batch) {
    if (batch.pongs == 0) return void(peers_.at(batch.source).ping_again_at = now);
    const Duration round_trip = batch.most_lead - batch.least_lead;
    const Instant middle = batch.guess.local + (batch.last_pong_at - batch.guess.local) / 2;
    const Duration lead = batch.least_lead + round_trip / 2;
    const ClockServo::Sample sample{middle, batch.guess.to_network(middle) + lead};
    const double ppm = state_.hardware.clock_ppm;
    if (!state_.synced || state_.synced->epoch != batch.standing.epoch) {
        since_ = std::max(sample.network, batch.standing.since + 1us);
        usual_round_trip_ = round_trip;
        return start_time(now, batch.standing.epoch, batch.standing.size, batch.standing.tuning,
                          ClockServo(ppm, sample));
    }
    // A wire that is congested for a whole batch may be so in one direction only. A batch that a cut has left with few
    // answers must be as good as any, since its error stays in the rate for as long as the cut lasts.
    const bool is_whole = 2 * batch.pongs > batch.pings;
    const bool is_congested = round_trip > usual_round_trip_ + (is_whole ? wire_jitter / 2 : -wire_jitter / 4);
    usual_round_trip_ = std::min(round_trip, usual_round_trip_ + wire_jitter / 4);
    if (is_congested) return;

    // After a long partition the two may have drifted apart, which says nothing of their rates now.
    const bool jumps = std::chrono::abs(lead) > wire_jitter + servo_->estimate().doubt(now);
    jumps ? void(servo_.emplace(ppm, sample, batch.guess.rate)) : servo_->take(sample);
    state_.synced->clock = servo_->estimate();
    state_.publish_time(now);
}

Instant WireTime::run_batch(Instant now) {
    const std::optional<Address> source = choose_source(now);
    if (batch_ && batch_->source != source) batch_.reset();
    if (!source) {
        const Instant due = state_.synced ? never : run_draw(now);
        // The source's time is right by definition.
        if (state_.synced) state_.synced->clock.rate_doubt = 0;
        return std::min(due, now + longest_batch_gap);
    }
    const Standing& standing = *peers_.at(*source).status->standing;
    const bool is_own = state_.synced && state_.synced->epoch == standing.epoch;
    if (now < next_ping_at_ && (is_own || batch_)) return next_ping_at_;

    if (!batch_) {
        batch_ = {*source, standing, {now, NetworkTime()}};
        if (is_own) batch_->guess = {now, state_.network(now), state_.time->mapping.rate};
    }
    const bool is_close = batch_->pongs > 0 && batch_->most_lead - batch_->least_lead <= 2 * wire_jitter;
    if (const int pings = is_own || is_close ? batch_pings : most_first_pings; batch_->pings < pings) {
        send(*source, Ping{now});
        return next_ping_at_ = now + (++batch_->pings < pings ? ping_gap : batch_patience);
    }
    if (batch_->pongs == 0 && now < batch_->guess.local + lost_batch_after) return next_ping_at_ = now + batch_patience;
    end_batch(now, *std::exchange(batch_, std::nullopt));
    const Duration life = servo_ ? now - servo_->started_at() : 0us;
    return next_ping_at_ = now + std::clamp(life / 2, ping_gap, longest_batch_gap);
}

Instant WireTime::run(Instant now) {
    if (on_air_since_ == never) return never;
    const Instant due = run_batch(now);
    for (auto& [address, peer] : peers_) {
        if (now < peer.ping_again_at.value_or(never)) continue;
        peer.ping_again_at = now + longest_batch_gap;
        send(address, Ping{now});
    }
    if (state_.synced) {
        retune(now);
        // A peer that has no time yet is about to take this one.
        const auto together =
            1 + std::ranges::count_if(peers_, [&](const auto& peer) {
                const std::optional<Status>& status = peer.second.status;
                return status && (!status->standing || status->standing->epoch == state_.synced->epoch);
            });
        state_.synced->is_minority = 2 * together < std::ssize(listed_);
    }
    tell_status(now);
    return due;
}

Buffer WireTime::save() const {
    if (!state_.synced) return {};
    // Two points of the mapping, as far apart as the rate has been measured over, and at least a second.
    const ClockMapping& mapping = state_.synced->clock.mapping;
    const Instant base = std::min(servo_->base().local, mapping.local - 1s);
    return tagged::encoded(Saved{state_.synced->epoch,
                                 state_.synced->timetable.size(),
                                 since_,
                                 {base, mapping.to_network(base)},
                                 {mapping.local, mapping.network},
                                 state_.synced->timetable.tuning(),
                                 usual_round_trip_});
}

bool WireTime::resume(Instant now, ByteView bytes) {
    const std::optional<Saved> saved = tagged::decode<Saved>(bytes);
    if (!saved || !is_sound(*saved) || saved->last.local > now) return false;
    ClockServo servo(state_.hardware.clock_ppm, saved->base);
    servo.take(saved->last);
    if (!is_in_range(servo.estimate().mapping.to_network(now), state_.timing)) return false;
    since_ = saved->since;
    // Its wires are busiest as they come up, and a batch that they held up one way would put its cell's slots off.
    usual_round_trip_ = saved->usual_round_trip.value_or(usual_round_trip_);
    next_ping_at_ = now + time_to_relink;
    start_time(now, saved->epoch, saved->size, saved->tuning, servo);
    return true;
}

}  // namespace punctual::mesh
