#include "punctual/mesh/join/caller.hpp"

#include "punctual/mesh/join/beacon_sender.hpp"
#include "punctual/mesh/join/planned_opening.hpp"

namespace punctual::mesh {

void Caller::call(Instant now, Address neighbour, Channel channel, bool in_window) {
    // Devices that get power together must not call in step.
    const Instant send_at = now + state_.random.between(0us, 2 * state_.timing.interframe);
    call_ = {neighbour,
             channel,
             static_cast<Challenge>(low_bits(state_.random.bits(), challenge_bits)),
             send_at,
             send_at + 2 * state_.timing.cycle(),
             in_window};
}

void Caller::probe(Instant now, Address neighbour, Channel home, Channel answer_on) {
    call(now, neighbour, home);
    call_->answer_on = answer_on;
}

void Caller::call_elsewhere(Instant now, Address neighbour, Channel channel) {
    call(now, neighbour, channel);
    call_->is_elsewhere = true;
}

void Caller::sweep(Instant now, int times) {
    channels_left_ = times * state_.hardware.channels.size();
    place_ = state_.random.below(state_.hardware.channels.size());
    state_.wakeup = now;
}

void Caller::stop() {
    channels_left_ = 0;
    call_.reset();
}

bool Caller::take_answer(Instant now, const Beacon& beacon) {
    if (!call_ || beacon.answers != call_->challenge || std::exchange(call_->is_answered, true)) return false;
    if (call_->to != broadcast) call_->ends_at = now;
    return true;
}

std::optional<Channel> Caller::channel() const {
    return call_ && !call_->in_window && (call_->is_ordered || call_->to == broadcast)
               ? std::optional(call_->answer_on.value_or(call_->channel))
               : std::nullopt;
}

void Caller::on_transmit_done(Instant now, std::size_t /*radio*/, const TransmitResult& result) {
    state_.wakeup = now;
    if (result.outcome == TransmitResult::Outcome::too_late) state_.lateness.on_missed_order();
    if (!call_ || !call_->is_ordered) return;
    call_->ends_at = now + answer_time(state_.timing) + (call_->in_window ? state_.timing.cycle() : 0us);
    if (result.outcome == TransmitResult::Outcome::acknowledged && call_->answer_on) {
        for (NeighbourTable& table : state_.tables) table.expect(call_->to, *call_->answer_on);
    }
    if (result.outcome == TransmitResult::Outcome::no_ack) {
        if (!call_->is_elsewhere) state_.tables.front().on_silence(call_->to);
        call_->ends_at = now + 2 * state_.timing.frame_time(most_beacon_bytes);
    }
    if (result.transmissions > 0) return;
    call_->is_ordered = false;
    call_->send_at = now + state_.random.between(0us, 2 * state_.timing.interframe);
    // The caller has few tries, so it gives way less than a parcel does.
    call_->times_busy += 3;
}

void Caller::expire(Instant now) {
    if (call_ && now >= call_->ends_at) call_.reset();
}

Instant Caller::run(Instant now) {
    const std::vector<Channel>& band = state_.hardware.channels;
    if (!call_ && channels_left_ > 0) {
        --channels_left_;
        place_ += wide_stride(band.size());
        call(now, broadcast, band[place_ % band.size()]);
    }
    if (!call_) return never;
    if (call_->is_ordered) return call_->ends_at;
    if (now < call_->send_at) return std::min(call_->send_at, call_->ends_at);

    const Timing& timing = state_.timing;
    if (state_.radios.is_sending(0)) return std::min(now + timing.interframe, call_->ends_at);
    // The gap is for the answer too, if that comes at once.
    const auto opening = call_->in_window ? next_opening(state_, now, call_->to, 0) : std::nullopt;
    const Instant at = opening ? opening->first_bit - state_.lead()
                               : state_.next_gap(0, now, timing.slot_ticks(2 * most_beacon_bytes) * timing.tick);
    if (at > now && at < call_->ends_at) return at;
    call_->in_window = opening.has_value();
    Transmission transmission = state_.transmission(Call{call_->challenge, call_->in_window, call_->answer_on},
                                                    call_->to, opening ? opening->channel : call_->channel);
    opening ? void(transmission.at = opening->first_bit)
            : void(transmission.csma = state_.assessment(call_->times_busy));
    transmission.wants_ack = call_->answer_on.has_value();
    state_.radios.transmit(0, transmission, *this);
    call_->is_ordered = true;
    return call_->ends_at = never;
}

}  // namespace punctual::mesh
