#pragma once

#include "punctual/mesh/graph/way.hpp"
#include "punctual/mesh/routers/moments.hpp"

namespace punctual::mesh {

/// A way down is told by its mean time to the valve, and by its cost, which is that time weighted against fades.
RouterState encode(double mean_ms, double cost_ms);
/// The mean from `way`'s neighbour on.
double mean_beyond(const Way& way);
/// Each from here, if tries to `way`'s neighbour succeed with `chance`.
double mean_through(const Way& way, double chance);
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
/// The q-quantile of a path's delay: what it takes with no failed try, plus a gamma distribution with the remaining
/// mean and the variance. A sum of geometric terms is close to that, and far from Chebyshev's worst case.
Duration gamma_bound(const Delay& path, double q);

}  // namespace punctual::mesh
