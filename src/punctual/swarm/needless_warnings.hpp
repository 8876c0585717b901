#pragma once

#include "punctual/air/span.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Why an answer has to call itself whole.
enum class Whole : std::uint8_t {
    need_not_be,
    no_two_disks_lost,
    after_the_losses,  ///< It asks only for rows from after the repair.
};

/// Judges a question for the rows from `from` on, which was open during `open`. Any answer may warn until the gateways
/// have had a calm `repair_time`, and so may one that reaches past the retention.
Whole must_be_whole(const Trial& trial, TrueTime from, Span open);

}  // namespace punctual::swarm
