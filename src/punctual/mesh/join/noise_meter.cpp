#include "punctual/mesh/join/noise_meter.hpp"

#include <algorithm>
#include <functional>

namespace punctual::mesh {
namespace {

/// A spot check tries so many channels, every so many cycles. Three checks in five find Wi-Fi that fills half the band.
/// Each sample is an event for the host.
constexpr std::size_t checked_channels = 3;
constexpr int check_gap = 128;
constexpr int troubled_check_gap = 16;  ///< While a link is broken.
constexpr int loud_samples_for_a_scan = 3;
/// In cycles. A node that knows of interference looks whether it has ended after as long again as it has lasted, within
/// these limits: 17 s and about a minute. Each look may miss a source that is seldom on.
constexpr int least_rescan_gap = 512;
constexpr int most_rescan_gap = 2048;
/// Of a scan's samples. A busy neighbour's frames seldom take this much more of one channel than of the calmest.
constexpr int jammed_samples = 11;
/// In cycles: a node that has called takes the time, and announces it on every channel up to three times.
constexpr int joining_time = 24;

float quantile(auto samples, std::size_t numerator, std::size_t denominator) {
    std::ranges::sort(samples);
    return samples[(samples.size() - 1) * numerator / denominator];
}

}  // namespace

float noise_floor_dbm(const Hardware& hardware) { return static_cast<float>(hardware.sensitivity_dbm - 1); }

NoiseMeter::NoiseMeter(JoinState& state)
    : state_(state),
      // A crowd's own frames set off scans that find nothing.
      scans_(check_gap * state.timing.cycle(), 4) {
    // Otherwise all nodes would sample a channel at the same instants, and all miss the same source.
    taken_ = number(state.self);
    noise_dbm_.values.fill(noise_floor_dbm(state.hardware));
}

void NoiseMeter::set_task(Task task) {
    task_ = task;
    samples_ = task == Task::silence || task == Task::scan ? std::make_unique<Samples>() : nullptr;
    sure_samples_ = task == Task::silence ? std::make_unique<Samples>() : nullptr;
}

Channel NoiseMeter::next_channel() {
    const std::vector<Channel>& band = state_.hardware.channels;
    return band[taken_++ * wide_stride(band.size()) % band.size()];
}

void NoiseMeter::measure(Channel channel) {
    measuring_ = true;
    state_.radios[state_.radios.count() - 1].measure_energy(channel);
}

void NoiseMeter::measure_silence(Instant now, Instant end) {
    if (task_ != Task::silence) set_task(Task::silence);
    scanned_at_ = silence_end_ = end;
    // Samples of one channel that follow each other would meet the same burst.
    left_ = state_.hardware.channels.size();
    continue_silence(now);
}

void NoiseMeter::continue_silence(Instant now) {
    // To the channel, the measurement, and back.
    if (measuring_ || left_ == 0 || state_.radios.is_sending(state_.radios.count() - 1) ||
        now + 3 * state_.timing.turn > silence_end_)
        return;
    --left_;
    measure(next_channel());
}

/// A frame lasts as long as thirty samples, so a source that is in few samples spoils many frames. But only the
/// channels that are free of it are any better, so what the calmest has of such bursts is left out.
void NoiseMeter::judge_silence() {
    ByChannel<float> bursts_dbm;
    std::optional<Channel> calmest;
    for (const Channel channel : state_.hardware.channels) {
        if (!(*samples_)[channel].empty()) noise_dbm_[channel] = quantile((*samples_)[channel], 4, 5);
        const auto& sure = (*sure_samples_)[channel];
        // The loudest may be a frame of a node whose call was not heard.
        bursts_dbm[channel] = sure.size() > 1 ? quantile(sure, sure.size() - 2, sure.size() - 1) : noise_dbm_[channel];
        if (!calmest || bursts_dbm[channel] < bursts_dbm[*calmest]) calmest = channel;
    }
    if (!calmest) return;
    const float common_db = std::max(bursts_dbm[*calmest] - noise_dbm_[*calmest], 0.F);
    for (const Channel channel : state_.hardware.channels)
        noise_dbm_[channel] = std::max(noise_dbm_[channel], bursts_dbm[channel] - common_db);
}

void NoiseMeter::scan(Instant now) {
    if (task_ == Task::scan) return;
    set_task(Task::scan);
    left_ = samples_kept * state_.hardware.channels.size();
    sample_at_ = now;
}

void NoiseMeter::on_energy(Instant now, Channel channel, float dbm) {
    if (!std::exchange(measuring_, false)) return;
    // Samples of one channel lie about a cycle apart, and at random, so that no one frame or slot is in several.
    const Duration cycle = state_.timing.cycle();
    sample_at_ = now + state_.random.between(0us, 2 * cycle / std::ssize(state_.hardware.channels));
    if (task_ == Task::spot_check) return on_spot_check(now, channel, dbm);
    const auto keep_in = [&](Samples& all) {
        if (all[channel].size() == samples_kept) all[channel].erase(all[channel].begin());
        all[channel].push_back(dbm);
    };
    keep_in(*samples_);
    if (task_ == Task::silence) {
        if (state_.synced && now >= std::max(state_.synced->since, called_at_) + joining_time * cycle)
            keep_in(*sure_samples_);
        continue_silence(now);
        if (!measuring_) judge_silence();
    } else if (--left_ == 0) {
        end_scan(now);
        set_task(Task::none);
    }
}

void NoiseMeter::on_spot_check(Instant now, Channel channel, float dbm) {
    suspect_ = channel;
    loud_in_a_row_ = dbm >= noise_dbm_[channel] + notable_noise_db ? loud_in_a_row_ + 1 : 0;
    sample_at_ = now + (loud_in_a_row_ > 0 ? state_.random.between(0us, 2 * state_.timing.cycle()) : 0us);
    if (loud_in_a_row_ == 0 && --left_ == 0) set_task(Task::none);
    if (loud_in_a_row_ < loud_samples_for_a_scan) return;
    set_task(Task::none);
    if (scans_.take(now, state_.random)) scan(now);
}

void NoiseMeter::end_scan(Instant now) {
    scanned_at_ = now;
    const std::vector<Channel>& band = state_.hardware.channels;
    const auto count_over = [&](Channel channel, float dbm) {
        return std::ranges::count_if((*samples_)[channel], [&](float sample) { return sample >= dbm; });
    };
    const auto excess_over = [&](Channel channel, float dbm) {
        const Channel calmest = std::ranges::min(band, {}, [&](Channel other) { return count_over(other, dbm); });
        return count_over(channel, dbm) - count_over(calmest, dbm);
    };
    const auto still_loud = [&](Channel channel) {
        return count_over(channel, noise_dbm_[channel] - notable_noise_db);
    };
    // One sample may be a neighbour's frame. If that clears half of the noisy channels, their source has stopped, and
    // what is left on the others is the mesh's own traffic.
    int cleared = 0;
    for (const Channel channel : band) cleared += !is_noisy(channel) ? 0 : still_loud(channel) <= 1 ? 1 : -1;
    const int own_frames = cleared >= 0 ? samples_kept / 4 : 1;
    for (const Channel channel : band) {
        float& known = noise_dbm_[channel];
        if ((*samples_)[channel].empty()) continue;
        const bool has_risen = excess_over(channel, known + notable_noise_db) >= jammed_samples;
        const bool has_fallen = still_loud(channel) <= own_frames;
        if (!has_risen && !has_fallen) continue;
        known = quantile((*samples_)[channel], 2, 3);
        changed_at_ = now;
    }
}

bool NoiseMeter::is_noisy(Channel channel) const {
    return noise_dbm_[channel] >= noise_floor_dbm(state_.hardware) + notable_noise_db;
}

bool NoiseMeter::needs_rescan(Instant now) const {
    const Duration cycle = state_.timing.cycle();
    if (std::ranges::none_of(state_.hardware.channels, std::bind_front(&NoiseMeter::is_noisy, this))) return false;
    const Duration lasted = scanned_at_ - std::max(changed_at_, silence_end_);
    return now >= scanned_at_ + std::clamp(lasted, least_rescan_gap * cycle, most_rescan_gap * cycle);
}

/// A sample waits for a window, its frame and the acknowledgement. A timed frame that is ordered meanwhile waits for
/// the sample, and would miss its slot.
Instant NoiseMeter::next_gap(Instant now, std::size_t radio) const {
    const Timing& timing = state_.timing;
    const NodePlan* plan = state_.runner.active();
    if (plan == nullptr || !state_.time) return now;
    const Duration sampling = 2 * timing.turn + timing.guard;
    const Duration phase = state_.network(now + sampling).time_since_epoch() % timing.cycle();
    for (const Window& window : plan->windows) {
        const Duration into = (phase - window.start * timing.tick + timing.cycle()) % timing.cycle();
        const Duration left = sampling + timing.window_ticks() * timing.tick - into;
        if (window.radio == radio && left > 0us) return now + left;
    }
    return state_.next_gap(radio, now, timing.slot_ticks(0) * timing.tick + state_.lead());
}

Instant NoiseMeter::run(Instant now) {
    if (measuring_) return never;
    if (task_ == Task::none || task_ == Task::silence) {
        const int gap = state_.runner.broken_links().empty() ? check_gap : troubled_check_gap;
        if (now < checked_at_ + gap * state_.timing.cycle() || !state_.synced || state_.runner.active() == nullptr)
            return never;
        checked_at_ = now;
        set_task(Task::spot_check);
        left_ = checked_channels;
        loud_in_a_row_ = 0;
        sample_at_ = now;
        if (needs_rescan(now)) scan(now);
    }
    if (now < sample_at_) return sample_at_;
    const std::size_t radio = state_.radios.count() - 1;
    if (state_.radios.is_sending(radio)) return never;
    if (const Instant gap = next_gap(now, radio); gap > now) {
        // A busy relay may have no such gap, and must not wake for good in search of one.
        const Duration cycle = state_.timing.cycle();
        const bool gives_up = gap == never || ++waits_ % most_repeating_windows == 0;
        return sample_at_ = gives_up ? now + check_gap * cycle : gap;
    }
    waits_ = 0;
    measure(task_ == Task::spot_check && loud_in_a_row_ > 0 ? suspect_ : next_channel());
    return never;
}

}  // namespace punctual::mesh
