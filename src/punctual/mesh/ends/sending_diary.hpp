#pragma once

#include <boost/container/static_vector.hpp>

#include "punctual/core/flow.hpp"
#include "punctual/mesh/ends/burst_note.hpp"

namespace punctual::mesh {

/// Keeps the `SendingLog` of one flow of readings.
class SendingDiary {
public:
    SendingDiary(Instant now, const FlowSpec& flow, Serial first_serial, BurstNote& note);

    /// Call this before each reading leaves.
    void on_reading(Instant now);
    void change(Instant now, const FlowSpec& flow);
    /// Returns true if a calm spell has begun that no report has named. Only a named one can vouch for a restart.
    bool review(Instant now);
    /// For a report that sets out now.
    SendingLog tell(Instant now);

private:
    /// Enough for an alarm and the change of pace at each of its ends, between two calm times. Each run costs four
    /// bytes in a report. Beyond that, the oldest two are made one.
    static constexpr std::size_t most_runs = 5;
    /// A pause gets a run of its own, which shows that the readings lost after it were not sent during it. A shorter
    /// one is not worth the bytes.
    static constexpr Duration shortest_pause = 1s;

    void add_gap(Duration gap);
    [[nodiscard]] bool is_calm(Duration gap) const { return gap >= scaled(period_, untold_gap); }
    [[nodiscard]] std::uint32_t spell() const { return slot_ ? note_.spell(*slot_) : 0; }

    BurstNote& note_;
    Serial first_serial_;
    Instant silent_until_;  ///< The first reading, or until then the opening.
    bool reported_before_reading_ = false;
    Duration period_;
    std::optional<Instant> last_reading_;
    std::optional<std::size_t> slot_;  ///< Only a flow that can have alarms needs one.
    std::optional<std::uint32_t> told_spell_;
    boost::container::static_vector<SendingLog::Run, most_runs> runs_;  ///< Newest first.
};

}  // namespace punctual::mesh
