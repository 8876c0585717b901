#include "punctual/mesh/join/caller.hpp"

#include "punctual/mesh/join/beacon_sender.hpp"

namespace punctual::mesh {

void Caller::call(Instant now, Address neighbour, Channel channel) {
    // Devices that get power together must not call in step.
    const Instant send_at = now + state_.random.between(0us, 2 * state_.timing.interframe);
    call_ = {neighbour, channel, static_cast<Challenge>(low_bits(state_.random.bits(), challenge_bits)), send_at,
             send_at + state_.timing.cycle()};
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

std::optional<Channel> Caller::channel() const { return call_ ? std::optional(call_->channel) : std::nullopt; }

void Caller::on_transmit_done(Instant now, std::size_t /*radio*/, const TransmitResult& result) {
    state_.wakeup = now;
    if (!call_ || !call_->is_ordered) return;
    call_->ends_at = now + answer_time(state_.timing);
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
    const Instant gap = state_.next_gap(0, now, 2 * (timing.frame_time(most_beacon_bytes) + timing.turn));
    if (gap > now && gap < call_->ends_at) return gap;
    Transmission transmission = state_.transmission(Call{call_->challenge}, call_->to, call_->channel);
    transmission.csma = state_.assessment(call_->times_busy);
    state_.radios.transmit(0, transmission, *this);
    call_->is_ordered = true;
    return call_->ends_at = never;
}

}  // namespace punctual::mesh
