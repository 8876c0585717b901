#include "punctual/report/paths.hpp"

#include <algorithm>

namespace punctual::report {
namespace {

/// Holds each promised message against the bound that was stated last before it was sent.
BoundCheck check_bounds(const FlowCase& flow, Span scored) {
    const Sightings& sent = flow.rows.sent;
    const PagedVector<PathRow>& paths = flow.rows.paths;
    BoundCheck check;
    Frequencies<Duration> bounds;
    Frequencies<Duration> chebyshev_bounds;
    Frequencies<Duration> delays;
    std::size_t stated = 0;
    for (std::size_t i = place_of(sent, scored.from), end = place_of(sent, scored.until); i < end; ++i) {
        while (stated < paths.size() && paths[stated].at <= sent[i].at) ++stated;
        if (stated == 0 || !flow.fates[i].promised) continue;
        const PathRow path = paths[stated - 1];
        if (!path.bound) continue;
        bounds.add(*path.bound);
        if (path.chebyshev_bound) chebyshev_bounds.add(*path.chebyshev_bound);
        const Duration delay = flow.fates[i].delay.value_or(Duration::max());
        delays.add(delay);
        if (delay <= *path.bound) ++check.covered;
    }
    check.messages = delays.total;
    check.bound = bounds.quantile(0.5);
    check.chebyshev_bound = chebyshev_bounds.quantile(0.5);
    const double q = flow.flow.spec.q;
    if (static_cast<double>(check.messages) * (1 - q) >= 1 - 1e-6) check.quantile = delays.quantile(q);
    if (check.quantile == Duration::max()) check.quantile.reset();
    return check;
}

}  // namespace

void describe_path(const FlowCase& flow, Span scored, FlowFindings& found) {
    Frequencies<std::uint8_t> hops;
    std::map<Address, std::size_t> first_hops;
    for (const PathRow path : flow.rows.paths) {
        if (!scored.holds(path.at)) continue;
        if (path.hops > 0) hops.add(path.hops);
        if (path.via) ++first_hops[*path.via];
        found.path = path;
    }
    found.hops = hops.quantile(0.5).value_or(0);
    const auto commonest = std::ranges::max_element(first_hops, {}, [](const auto& entry) { return entry.second; });
    if (commonest != first_hops.end()) found.via = commonest->first;
    found.bounds = check_bounds(flow, scored);
}

}  // namespace punctual::report
