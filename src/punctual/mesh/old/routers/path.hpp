#pragma once

#include "punctual/mesh/old/graph/way.hpp"
#include "punctual/mesh/old/routers/moments.hpp"

namespace punctual::mesh::old {

/// The quantile of a neighbour's delay that must fit a message's time left, whatever its flow's q. A message that is
/// dropped is a sure miss, so at q itself the rule breaks promises that could be kept
/// (journal/bug-forwards-without-a-fitting-bound.md).
inline constexpr double forwarding_q = 0.8;

/// A way down is told by the mean and deviation of its time to the valve, and by its cost: that time, weighted against
/// fades.
RouterState encode(double mean_ms, double cost_ms, double deviation_ms = 0);
/// The mean from `way`'s neighbour on.
double mean_beyond(const Way& way);
/// The cost from here, if tries to `way`'s neighbour succeed with `chance`.
double cost_through(const Way& way, double chance);

/// What a command costs, in milliseconds, after it has reached `way`'s neighbour.
double cost_beyond(const Way& way);
/// The same for getting it there.
double cost_of_hop(double chance);

struct Delay {
    Moments moments;
    double least_ms = 0;  ///< With no failed try.
};

/// Of one message, if each hop takes a geometric number of tries. The first hop is measured here, and the mean beyond
/// it is spread over the others.
Delay delay_through(const Way& way, double chance, double beyond_ms, std::size_t payload_bytes);
/// Of a way down, as its nodes have measured their tries.
Delay measured_beyond(const Way& way);
/// Of a way down with as many hops, under a usual load.
Delay usual_beyond(const Way& way);
/// The q-quantile of a path's delay: what it takes with no failed try, plus a gamma distribution with the remaining
/// mean and the variance. A sum of geometric terms is close to that, and far from Chebyshev's worst case.
Duration gamma_bound(const Delay& path, double q);
/// That quantile at `forwarding_q`, from `way`'s neighbour on, if only the mean is known.
Duration bound_beyond(const Way& way, double beyond_ms, std::size_t payload_bytes);

}  // namespace punctual::mesh::old
