#pragma once

#include "punctual/air/radio_set.hpp"
#include "punctual/air/repeating_windows.hpp"
#include "punctual/air/timing.hpp"

namespace punctual {

/// A radio's table of windows runs without timers, so what `Receivers` holds of that radio goes out of date. This finds
/// the few radios that may be on a signal's channel, at a multiplication for each that is in range.
///
/// A table's period is cut into 64 parts. For each channel, a radio has a bit for each part in which it may hear there.
class TableIndex {
public:
    TableIndex(RadioId radios, const Timing& timing);

    /// Call it again when the table or the radio's `listen` channel changes.
    void enter(RadioId radio, const RepeatingWindows& table, std::optional<Channel> listens, TrueTime now);
    void remove(RadioId radio);
    /// When the radio's windows next change.
    void set_stale_from(RadioId radio, TrueTime time) { stale_from_[radio] = time; }
    [[nodiscard]] bool is_stale(RadioId radio, TrueTime time) const { return stale_from_[radio] <= time; }

    /// Those of `in_range` that `tuned` has, or that may have come to `channel` since, in rising order. Valid until the
    /// next call.
    [[nodiscard]] std::span<const RadioId> listeners(Neighbours in_range, Channel channel, const RadioSet& tuned,
                                                     TrueTime now);

private:
    /// A place in a period. It is a fraction of 2^64, so that overflow does the remainder's work.
    using Phase = std::uint64_t;
    using Parts = std::uint64_t;

    struct OnChannel {
        RadioSet radios;  ///< Those that have any parts.
        std::vector<Parts> parts;
    };

    [[nodiscard]] unsigned part_at(RadioId radio, TrueTime time) const {
        return static_cast<unsigned>(static_cast<Phase>(in_us(time)) * phase_per_us_[radio] >> 58);
    }
    void add(RadioId radio, Channel channel, Parts parts);

    Duration turnaround_;
    std::vector<Phase> phase_per_us_;  ///< 0 for a radio without a table.
    std::vector<TrueTime> stale_from_;
    std::vector<OnChannel> channels_;
    std::vector<RadioId> found_;  ///< Kept between calls only so that it need not be allocated.
};

}  // namespace punctual
