#include "punctual/mesh/join/beacon_sender.hpp"

namespace punctual::mesh {
namespace {

/// Those that hear a call to all spread their answers over this many beacons' lengths. More would collide less, and
/// make a search longer by 25 ms each.
constexpr int answer_places = 7;
/// An announcement is repeated, after this many cycles and twice as many, if there are few others to make up for a
/// loss.
constexpr int most_passes = 3;
constexpr int pass_gap = 2;
constexpr std::size_t enough_announcers = 6;

Duration answer_spread(const Timing& timing) { return answer_places * timing.frame_time(most_beacon_bytes); }

}  // namespace

/// The rest is for a host that is late.
Duration answer_time(const Timing& timing) {
    return answer_spread(timing) + timing.frame_time(most_beacon_bytes) + timing.interframe + 1ms;
}

Duration BeaconSender::length() const { return state_.timing.frame_time(most_beacon_bytes) + state_.timing.interframe; }

void BeaconSender::restart() {
    scheduled_.reset();
    answer_.reset();
}

void BeaconSender::announce(Instant now, bool to_each) {
    announcement_ = {to_each, now + state_.random.between(0us, answer_spread(state_.timing)),
                     state_.random.below(state_.hardware.channels.size())};
    state_.wakeup = now;
}

void BeaconSender::repeat(const Parcel& notice) {
    notice_.assign(notice.sealed.begin(), notice.sealed.end());
    notice_until_ = notice.useless_at;
    notice_epoch_ = state_.last_epoch;
}

void BeaconSender::greet(Instant now, Channel channel) {
    if (!answer_) answer_ = {Challenge{}, 0, channel, now, now + state_.timing.cycle()};
}

void BeaconSender::on_call(Instant now, std::size_t radio, const Reception& reception, const Call& call) {
    const bool to_all = reception.frame.destination == broadcast;
    if (to_all) state_.sweeps_heard.add(now, 1);
    // The radio has acknowledged a probe, so without an answer the link would count as poor.
    // A gateway that has restarted may need an orphan's time.
    const Neighbour* caller = state_.tables.front().find(reception.frame.source);
    const bool is_owed = call.answer_on || (caller != nullptr && caller->gateway);
    if ((state_.rank(now) == no_rank && !is_owed) || (answer_ && (to_all || !answer_->to_all))) return;
    if (call.answer_on && std::ranges::count(state_.hardware.channels, *call.answer_on) == 0) return;
    if (std::exchange(last_called_, call.challenge) == call.challenge) return;
    const Duration spread = answer_spread(state_.timing);
    const Duration acknowledging = state_.timing.turn + state_.timing.ack_time(AckBody::static_capacity);
    answer_ = {call.challenge,
               radio,
               call.answer_on.value_or(reception.channel),
               now + (to_all           ? state_.random.between(0us, spread)
                      : call.answer_on ? acknowledging
                                       : 0us),
               now + spread + (call.in_window ? state_.timing.cycle() : 0us),
               to_all,
               call.in_window ? std::optional(reception.frame.source) : std::nullopt};
}

void BeaconSender::on_answer(Instant now, Challenge challenge) {
    // In a survey every neighbour has heard the call, and one answer is enough to follow the others' beacons.
    if (answer_ && answer_->challenge == challenge && state_.is_surveying(now)) answer_.reset();
}

void BeaconSender::send(Instant now, std::size_t radio, Channel channel, NetworkTime at,
                        std::optional<Challenge> answers) {
    const JoinState::Synced& synced = *state_.synced;
    const Instant first_bit = state_.local(at);

    Beacon beacon{synced.epoch,
                  synced.timetable.size(),
                  at,
                  state_.is_gateway ? stamp_at(at, state_.timing) : synced.stamp,
                  state_.rank(now),
                  synced.is_minority,
                  read_crystal(first_bit, synced.clock),
                  state_.gateway,
                  answers};
    beacon.tuning = synced.timetable.tuning();
    // A new epoch's time starts again at 0, and a beacon with a notice would overrun its slot of the survey.
    if (!answers && synced.epoch == notice_epoch_ && at < notice_until_) beacon.notice = notice_;

    beacon.statement = state_.runner.state_clock(view(state_.codec.before_statement(beacon)),
                                                 first_bit - state_.radios[radio].time_doubt());
    Transmission transmission = state_.transmission(beacon, broadcast, channel);
    transmission.at = first_bit;
    rested_at_ = first_bit + state_.timing.frame_time(transmission.frame.body.size()) + state_.timing.interframe;
    state_.radios.transmit(radio, transmission, *this);
}

void BeaconSender::on_transmit_done(Instant now, std::size_t /*radio*/, const TransmitResult& result) {
    if (result.outcome == TransmitResult::Outcome::too_late) state_.lateness.on_missed_order();
    state_.wakeup = now;
}

Instant BeaconSender::run_scheduled(Instant now) {
    const Timing& timing = state_.timing;
    for (;; scheduled_ = state_.synced->timetable.next_beacon(state_.self, scheduled_->at + timing.tick)) {
        if (!scheduled_ || state_.local(scheduled_->at) < now + timing.turn)
            scheduled_ = state_.synced->timetable.next_beacon(state_.self, state_.network(now + state_.lead()));
        const Instant at = state_.local(scheduled_->at);
        // Without a plan the radio has nothing better to do. A firm beacon takes it before any slot that is in the way.
        const Duration early_lead = state_.lead() + timing.slot_ticks(max_body_bytes) * timing.tick;
        const bool may_be_early = state_.runner.active() == nullptr || scheduled_->is_firm();
        if (now < at - (may_be_early ? early_lead : state_.lead()))
            return at - (may_be_early ? early_lead : state_.lead());

        // A gateway's radios take turns, with a shift for each pass over the band so that each uses every channel.
        const std::size_t radios = state_.radios.count();
        const auto turn = static_cast<std::size_t>(scheduled_->number + scheduled_->number / 16);
        const auto is_clear = [&](std::size_t radio) {
            const Instant from = std::max(now, at - state_.lead());
            return !state_.radios.is_sending(radio) && state_.next_gap(radio, from, at + length() - from) == from;
        };
        std::size_t radio = turn % radios;
        for (std::size_t other = 1; other < radios && !is_clear(radio); ++other) radio = (turn + other) % radios;

        if (is_clear(radio) && state_.runner.active() != nullptr && now < at - state_.lead()) return at - state_.lead();
        if (!is_clear(radio) && !may_be_early) continue;
        if (!state_.radios.is_sending(radio)) {
            send(now, radio, scheduled_->channel, scheduled_->at, std::nullopt);
        } else if (now < at - state_.lead()) {
            return std::min(now + timing.interframe, at - state_.lead());
        }
    }
}

std::optional<Instant> BeaconSender::send_soon(Instant now, Instant latest, std::size_t radio, Channel channel,
                                               std::optional<Challenge> answers) {
    const Timing& timing = state_.timing;
    if (state_.radios.is_sending(radio)) return now + timing.interframe;
    const NetworkTime earliest = std::max(state_.network(std::max(now + state_.lead(), rested_at_)), NetworkTime());
    const NetworkTime at((earliest.time_since_epoch() / timing.tick + 1) * timing.tick);
    const Instant end = state_.local(at) + length();
    if (end + state_.lead() > next_scheduled()) return next_scheduled() + length();
    if (const Instant gap = state_.next_gap(radio, now, end - now); gap > now && gap <= latest) return gap;
    send(now, radio, channel, at, answers);
    return std::nullopt;
}

Instant BeaconSender::answer_in(Instant now, const PlannedOpening& opening) {
    if (now < opening.first_bit - state_.lead()) return opening.first_bit - state_.lead();
    if (state_.radios.is_sending(opening.radio)) return opening.first_bit;
    const Duration tick = state_.timing.tick;
    const NetworkTime at((state_.network(opening.first_bit).time_since_epoch() + tick / 2) / tick * tick);
    send(now, opening.radio, opening.channel, at, std::exchange(answer_, std::nullopt)->challenge);
    return never;
}

Instant BeaconSender::run_answer(Instant now) {
    if (!answer_) return never;
    if (now < answer_->at) return answer_->at;
    if (answer_->in_window_of && now <= answer_->latest) {
        if (const auto opening = next_opening(state_, now, *answer_->in_window_of, most_beacon_bytes))
            return answer_in(now, *opening);
    }
    const std::optional<Instant> retry =
        now <= answer_->latest ? send_soon(now, answer_->latest, answer_->radio, answer_->channel, answer_->challenge)
                               : std::nullopt;
    if (retry && *retry <= answer_->latest) return *retry;
    answer_.reset();
    return never;
}

Instant BeaconSender::run_announcement(Instant now) {
    if (!announcement_) return never;
    if (now < announcement_->at) return announcement_->at;
    const bool has_helpers = !announcement_->to_each && state_.tables.front().current() >= enough_announcers;
    const std::vector<Channel>& band = state_.hardware.channels;
    if (announcement_->passes == most_passes || (announcement_->passes > 0 && has_helpers)) {
        announcement_.reset();
        return never;
    }
    const Instant latest = announcement_->at + state_.timing.cycle();
    if (const auto retry = send_soon(now, latest, 0, band[announcement_->place % band.size()], std::nullopt))
        return *retry;

    announcement_->place += wide_stride(band.size());
    announcement_->at = rested_at_ - state_.lead() + state_.random.between(0us, state_.timing.interframe);
    if (++announcement_->sent >= band.size()) {
        announcement_->sent = 0;
        const Duration gap = (pass_gap << announcement_->passes++) * state_.timing.cycle();
        announcement_->at += state_.random.between(gap / 2, gap);
    }
    return announcement_->at;
}

Instant BeaconSender::run(Instant now) {
    if (!state_.synced) return never;
    const Instant scheduled = run_scheduled(now);
    const Instant answer = run_answer(now);
    return std::min({scheduled, answer, run_announcement(now)});
}

}  // namespace punctual::mesh
