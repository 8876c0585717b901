#include "punctual/mesh/link/link_state.hpp"

#include <cmath>

namespace punctual::mesh {
namespace {

/// Between a rival's burst, which is over in a cycle or two, and a fade, which lasts for seconds.
constexpr Duration trouble_memory = 400ms;
/// The share of a good link's failures whose cause is still there at the next try.
constexpr float lasting_failures = 0.3F;
/// The chance that such a cause begins with a given try.
constexpr float trouble_onset = 0.01F;
constexpr int most_usual_tries = 128;
/// A link is broken after a run of failures that its usual loss would begin only this often.
constexpr float needless_breaks = 1e-4F;
/// More would keep a busy relay from its rescue links for longer than its readings live.
constexpr int most_failures_to_break = 2 * failures_to_break;
/// The long run is about the last 30 tries.
constexpr float learning_rate = 1.0F / 32;
constexpr float forgiving_rate = learning_rate / 16;
/// A link is poor from the first of these, until it is back at the second. One at a half still carries most flows.
constexpr float poor_success = 0.3F;
constexpr float mended_success = 0.4F;
/// An acknowledgement with this margin leaves an even chance for the next frame, and each `fade_step_db` more makes a
/// failure e times less likely.
constexpr double even_margin_db = 2;
constexpr double fade_step_db = 1.5;
/// A change of channel risks a cycle, if the acknowledgement of the frame that names it is lost.
constexpr double gain_for_a_change = 0.02;
/// The plan keeps rivals off an appointment's first channel. So a spare must seem better by so many standard errors
/// of the difference, or even loss would make each seem the best in turn.
constexpr double errors_for_a_spare = 2;
/// A broken link is tried often enough to lengthen an outage by an eighth at most, and at least every so many cycles.
constexpr int outage_per_retry_gap = 8;
constexpr int longest_retry_gap = 15;

/// The ticks from `start` until the first of these appointments, less the pause that a radio needs between frames.
Tick room_before(Tick start, std::span<const Appointment> own, const Timing& timing) {
    int room = cycle_ticks;
    for (const Appointment& appointment : own)
        room = std::min(room, (appointment.start - start + cycle_ticks) % cycle_ticks - timing.ticks_for(timing.turn));
    return static_cast<Tick>(std::max(room, 0));
}

}  // namespace

LinkState::LinkState(const Link& link, std::span<const Appointment> own, const Timing& timing, const LinkState* before)
    : cycle_(timing.cycle()) {
    if (before != nullptr) *this = *before;
    plan = link;
    windows.clear();
    windows.reserve(link.windows.size());
    appointments.clear();
    const std::size_t ack_bytes = goes_down() || link.gateway ? 0 : long_ack_bytes;
    static_assert(max_body_bytes <= UINT8_MAX);
    const auto bytes_in = [&](Tick ticks) { return static_cast<std::uint8_t>(timing.body_bytes_in(ticks, ack_bytes)); };
    for (const FarWindow& window : link.windows) {
        const Tick clear = std::min(window.clear_length, room_before(window.start, own, timing));
        windows.push_back({window.channel.success, bytes_in(clear), bytes_in(std::max(clear, window.longest))});
    }
    for (const Appointment& appointment : link.appointments) {
        AppointmentState& state = appointments.emplace_back();
        for (const LinkChannel& channel : appointment.channels) state.success.push_back(channel.success);
        for (std::size_t old = 0; before != nullptr && old < before->appointments.size(); ++old) {
            const Appointment& was = before->plan.appointments[old];
            if (was.start == appointment.start && std::ranges::equal(was.channels, appointment.channels, {},
                                                                     &LinkChannel::channel, &LinkChannel::channel))
                state = before->appointments[old];
        }
    }
}

DelayMeter& LinkState::meter_for(std::uint8_t priority) {
    if (!is_lesser(priority)) return meter;
    if (lesser_meter_.empty()) lesser_meter_.push_back(meter.unused());
    return lesser_meter_.front();
}

void LinkState::set_planned_hop(const PlannedHop& hop, Duration step) {
    meter.set_plan(hop, step);
    for (DelayMeter& lesser : lesser_meter_) lesser.set_plan(hop, step);
}

float LinkState::trouble_left(Instant now) const {
    return now <= troubled_at_ ? 1 : std::exp(static_cast<float>(to_ms(troubled_at_ - now) / to_ms(trouble_memory)));
}

void LinkState::set_trouble(Instant now, Channel channel, float risk) {
    const float left = trouble_left(now);
    // Denormal numbers are slow.
    for (float& other : troubles_.values) other = other > 1e-6F ? other * left : 0;
    troubles_[channel] = risk;
    troubled_at_ = now;
}

double LinkState::chance(Instant now, Channel channel, float success) const {
    return std::max(success, learning_rate) * (1 - trouble(now, channel));
}

std::uint8_t LinkState::best_channel(Instant now, std::size_t appointment, std::uint8_t present) const {
    const auto& channels = plan.appointments[appointment].channels;
    const double doubt = errors_for_a_spare * std::sqrt(usual_success_ * (1 - usual_success_) * learning_rate);
    const auto chance_of = [&](std::size_t index) {
        return chance(now, channels[index].channel, appointments[appointment].success[index]) - (index > 0 ? doubt : 0);
    };
    std::uint8_t best = present;
    double to_beat = chance_of(present) + gain_for_a_change;
    for (std::size_t index = 0; index < channels.size() && to_beat < 1; ++index) {
        if (const double other = chance_of(index); other > to_beat) {
            to_beat = other;
            best = static_cast<std::uint8_t>(index);
        }
    }
    return best;
}

void LinkState::learn_usual_success(bool answered) {
    if (failures_ > 0) return;
    if (usual_tries_ < most_usual_tries) ++usual_tries_;
    usual_success_ += ((answered ? 1.0F : 0.0F) - usual_success_) / static_cast<float>(usual_tries_);
}

void LinkState::on_success(Instant now, Channel channel, float& success, double margin_db) {
    learn_usual_success(true);
    breaks_at_ = 1;
    for (float run = 1 - usual_success_; run > needless_breaks && breaks_at_ < most_failures_to_break; ++breaks_at_)
        run *= 1 - usual_success_;
    breaks_at_ = std::max<std::uint8_t>(breaks_at_, failures_to_break);
    success += learning_rate * (1 - success);
    const double risk = 1 / (1 + std::exp((std::max(margin_db, even_margin_db) - even_margin_db) / fade_step_db));
    set_trouble(now, channel, static_cast<float>(risk));
    // A window that is shunned is never measured, so it is slowly forgiven.
    for (std::size_t index = 0; index < windows.size(); ++index) {
        float& learnt = windows[index].success;
        learnt += forgiving_rate * std::max(plan.windows[index].channel.success - learnt, 0.0F);
    }
    success_ += learning_rate * (1 - success_);
    if (success_ > mended_success) poor_since_ = never;
    // What an outage has cost says nothing of a link that is back.
    if (failures_ > cycles_before_search) {
        success_ = 1;
        poor_since_ = never;
    }
    failures_ = 0;
    succeeded_at_ = now;
    is_doubted = false;
    failing_since_ = never;
    retry_at_ = never;
}

void LinkState::on_failure(Instant now, Channel channel, float& success) {
    const float risk = trouble(now, channel);
    // What the trouble or an outage explains says nothing of the long run.
    if (!is_broken()) success -= learning_rate * success * (1 - risk);
    // By Bayes' rule, the more a link usually loses, the less one failure says of the next.
    const float suspected = risk + trouble_onset;
    const float lasting = std::min(suspected / (suspected + 1 - usual_success_), lasting_failures);
    set_trouble(now, channel, std::min(risk + lasting * (1 - risk), 1 - learning_rate));
    learn_usual_success(false);
    failing_since_ = std::min(failing_since_, now);
    success_ -= learning_rate * success_;
    if (success_ < poor_success) poor_since_ = std::min(poor_since_, now);
    if (failures_ < INT16_MAX) ++failures_;
    if (is_broken())
        retry_at_ =
            now + std::clamp((now - failing_since_) / outage_per_retry_gap, cycle_ / 2, longest_retry_gap * cycle_);
}

}  // namespace punctual::mesh
