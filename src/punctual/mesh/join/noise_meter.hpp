#pragma once

#include <memory>

#include "punctual/mesh/join/backoff.hpp"
#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Knows the noise on each channel. A node's radios stand together, so the last, which has the most gaps, measures for
/// all.
///
/// The survey's samples are taken while the mesh is silent. Later ones include the mesh's own frames, so they count
/// only by how much busier a channel is than the calmest. A few spot checks watch for that, and a scan of the band
/// decides.
class NoiseMeter {
public:
    explicit NoiseMeter(JoinState& state);

    /// The mesh is silent until then. It takes a sample of each channel, or as many as fit.
    void measure_silence(Instant now, Instant end);
    /// A neighbour is joining, and will not keep to the silences for a while.
    void on_call(Instant now) { called_at_ = now; }
    /// Begins a scan, unless one is under way.
    void scan(Instant now);
    [[nodiscard]] bool is_scanning() const { return task_ == Task::scan; }
    void on_energy(Instant now, Channel channel, float dbm);
    /// Call it after every event. A spot check waits for one, so that it wakes no idle host.
    Instant run(Instant now);

    /// The level that a frame must expect. A survey counts bursts that fill a tenth of a channel's time, and a scan
    /// those that fill half.
    [[nodiscard]] const ByChannel<float>& noise_dbm() const { return noise_dbm_; }
    /// When a scan last changed that.
    [[nodiscard]] Instant changed_at() const { return changed_at_; }

private:
    /// Wi-Fi that is on for a fifth of the time escapes so many once in 200.
    static constexpr std::size_t samples_kept = 24;
    using Samples = ByChannel<Few<float, samples_kept>>;
    enum class Task : std::uint8_t { none, silence, spot_check, scan };

    /// Forgets the samples of the last task.
    void set_task(Task task);
    void measure(Channel channel);
    Channel next_channel();
    void continue_silence(Instant now);
    void judge_silence();
    void on_spot_check(Instant now, Channel channel, float dbm);
    void end_scan(Instant now);
    [[nodiscard]] bool is_noisy(Channel channel) const;
    [[nodiscard]] bool needs_rescan(Instant now) const;
    [[nodiscard]] Instant next_gap(Instant now, std::size_t radio) const;

    JoinState& state_;
    ByChannel<float> noise_dbm_;
    Instant changed_at_ = Instant::min();
    std::unique_ptr<Samples> samples_;       ///< Only in a silence or a scan.
    std::unique_ptr<Samples> sure_samples_;  ///< Only in a silence: those taken while no neighbour was joining.
    Instant called_at_ = Instant::min();
    std::size_t taken_ = 0;
    Task task_ = Task::none;
    bool measuring_ = false;
    Instant silence_end_ = Instant::min();
    std::size_t left_ = 0;  ///< Channels of a spot check or a silence, or samples of a scan.
    Instant sample_at_;
    std::size_t waits_ = 0;  ///< For a gap, since the last sample.
    Channel suspect_ = 11;
    int loud_in_a_row_ = 0;  ///< On that channel.
    Instant checked_at_ = Instant::min();
    Instant scanned_at_ = Instant::min();
    Backoff scans_;
};

/// The noise that the data sheet's sensitivity implies.
float noise_floor_dbm(const Hardware& hardware);

}  // namespace punctual::mesh
