#pragma once

#include <vector>

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/old/admission/standing.hpp"

namespace punctual::mesh::old {

/// Admission by known capacity, for a node with appointments. It lists the flows that pass, each with its pace, and
/// sets the level under which the rest don't fit. A reading's deadline tells when it was sent, so two give a flow's
/// pace however they were bunched on the way. journal/gateway-time.md has the measurements.
class Intake {
public:
    /// The node's way up, as it is now.
    struct Outlet {
        double capacity = 0;     ///< In messages a millisecond, or 0 with no appointment.
        std::size_t queued = 0;  ///< Promised readings that wait, and don't yield.
        Duration least_left{};   ///< Of any of them.
    };

    /// Any message that goes up and is not spare.
    void on_message(Instant now, const Message& message);
    /// `ahead` is the level of the rest of the path.
    void follow(Instant now, Outlet outlet, double ahead);

    [[nodiscard]] double level() const { return level_; }
    /// While it sheds, the messages a millisecond that would come if it did not. Else 0.
    [[nodiscard]] double needs() const { return level_ > 0 ? offered_ : 0; }

private:
    struct Flow {
        float standing = 0;
        FlowId id{};
        float gap_ms = 0;
        Instant expires;  ///< Its last reading's.
        Instant seen_at;
        Instant shed_at = Instant::min();  ///< When it last stood under this node's level.

        /// Per millisecond. One that this node has shed counts for what it would send.
        [[nodiscard]] double rate(Instant now) const;
    };

    /// The level above which flows take no more than `room` messages a millisecond, and what all of them would take.
    [[nodiscard]] std::pair<double, double> fit(Instant now, double room, double ahead) const;
    void forget_shed_if_idle(Instant now, double capacity);

    std::vector<Flow> flows_;  ///< From the highest standing down.
    FadingRate others_{3s};    ///< Receipts and proofs, which come in bursts and can't be shed.
    double level_ = 0;
    double offered_ = 0;
    Instant backlog_at_ = Instant::min();
    Instant busy_at_ = Instant::min();
};

}  // namespace punctual::mesh::old
