#include "punctual/swarm/needless_warnings.hpp"

#include <algorithm>

#include "punctual/swarm/lost_stores.hpp"

namespace punctual::swarm {

Whole must_be_whole(const Trial& trial, TrueTime from, Span open) {
    Spans troubles = gateway_troubles(trial);
    for (const Mishap& mishap : trial.mishaps) {
        using Kind = Mishap::Kind;
        if (mishap.kind == Kind::broken_links) troubles.push_back({mishap.span().from, mishap.span().from});
        if (mishap.kind == Kind::planned_stop || mishap.kind == Kind::historian_off) troubles.push_back(mishap.span());
    }
    TrueTime repaired{repair_time};
    for (const Span& trouble : troubles) {
        if (trouble.from > open.until) continue;
        if (trouble.until > open.from - repair_time) return Whole::need_not_be;
        repaired = std::max(repaired, trouble.until + repair_time);
    }

    // Where clocks step, rows age up to twice as fast.
    const Duration kept = trial.options.gateway.retention.age / (trial.steps_a_clock() ? 2 : 1);
    if (open.from < repaired || open.until - std::max(from, TrueTime{}) > kept - 1s) return Whole::need_not_be;
    if (!loses_two_disks(trial, open.until)) return Whole::no_two_disks_lost;
    return from >= repaired ? Whole::after_the_losses : Whole::need_not_be;
}

}  // namespace punctual::swarm
