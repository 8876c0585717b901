#pragma once

#include <map>
#include <tuple>

#include "punctual/controller/promise/tally.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

/// A balance that is judged as one, and how many messages it would count for in its class.
struct Holding {
    Tally tally;
    double weight = 0;

    [[nodiscard]] Holding plus(const Holding& other, int sign = 1) const {
        return {{tally.messages + sign * other.tally.messages, tally.misses + sign * other.tally.misses},
                weight + sign * other.weight};
    }
};

/// What a class of flows lends to those of them that miss before they have earned it.
///
/// A class is judged once it has a window's worth of messages, but an alarm may split it in any way. So each flow
/// has a share of the `limit` to hold in its balance, such that any flows with a window's worth hold all of it. While
/// the shares are short by no more than the limit, every such part of the class reaches q. So it does if nobody owes.
///
/// Flows that have been seen in an alarm are always judged together. So they share one balance in the pool.
struct Pool {
    struct Part {
        double shortfall = 0;
        int debtors = 0;
    };

    Part total;
    Holding alarmed;
    Part alarmed_part;

    /// Of a window's budget. More would lend more, and hold flows to a rate further under 1 - q while anyone owes.
    static constexpr double limit = 0.25;
};

class Pools {
public:
    /// The reference stays valid.
    Pool& of(const FlowSpec& spec) { return pools_[{spec.deadline, spec.q, spec.period, spec.priority}]; }

private:
    std::map<std::tuple<Duration, double, Duration, std::uint8_t>, Pool> pools_;
};

}  // namespace punctual::control
