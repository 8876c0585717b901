#pragma once

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// Reads the whole log now and then, so that damage is found and mended while peers still have the other copies.
/// A pass begins at each start, after a write has failed, and an hour after the last.
/// What has seemed damaged, and no peer has mended, is read again, ever more seldom: the fault may have passed.
class Scrubber {
public:
    Scrubber(BatchLog& log, const GatewayCounters& counters) : log_(log), counters_(counters) {}

    void tick(Instant now);

private:
    void read_next(Instant now);
    void plan_second_look(Instant now);
    void look_again();

    BatchLog& log_;
    const GatewayCounters& counters_;
    std::uint64_t failed_syncs_ = 0;
    std::optional<LogPosition> below_;  ///< What this pass has yet to read lies below this. It goes newest first.
    Instant next_at_ = Instant::min();
    std::vector<BatchLog::Extent> suspects_;  ///< Yet to be read again.
    std::uint64_t torn_entries_ = 0;
    Instant look_again_at_ = never;
    Duration patience_{};
};

}  // namespace punctual
