#pragma once

#include <vector>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// A possible loss that was dated by clocks that were ahead ends in the future. It can't concern what has been stored
/// since. Or the clocks are behind now, so the loss is kept as it is, and this notes which of its times have come
/// round.
class Relived {
public:
    Relived(const Notes& notes, BatchLog& log);

    void tick(UtcTime utc, const std::vector<wire::PossibleLoss>& losses);

    /// Whether, of this loss's span, `asked` has only times that have come since, or have yet to come.
    [[nodiscard]] bool excuses(const wire::TimeSpan& loss, const wire::TimeSpan& asked) const;
    /// Whether the loss `outer` stands for `inner` too.
    [[nodiscard]] bool covers(const wire::TimeSpan& outer, const wire::TimeSpan& inner) const;

private:
    struct Entry {
        wire::TimeSpan loss;
        wire::TimeSpan lived;
        static auto fields(auto& self) { return std::tie(self.loss, self.lived); }
    };

    BatchLog& log_;
    std::vector<Entry> entries_;
    UtcTime utc_;
    UtcTime saved_at_;
};

}  // namespace punctual
