#pragma once

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// What a node makes of the waste on its path up.
///
/// Waste also peaks for a moment in a mesh that copes, so the usual limits on it are generous. After a plain overload
/// the path is `overloaded`, and held to less. Only an alarm keeps it so. A path that is merely busy can't, or a plant
/// would carry less for good after any passing fault.
class Congestion {
public:
    /// The waste on the path from here, each time that it is worked out, and whether the parent calls its own
    /// path overloaded.
    void observe(Instant now, double waste, bool overloaded_ahead);
    /// A flow here, or further along the path, is faster than its usual period.
    void on_alarm(Instant now);
    /// What was seen was of a path that the node no longer takes.
    void forget();

    [[nodiscard]] double passing_waste() const { return passing_waste_; }
    [[nodiscard]] double lasting_waste() const { return lasting_waste_; }
    [[nodiscard]] bool overloaded() const { return overloaded_; }
    [[nodiscard]] bool in_alarm(Instant now) const { return now < alarm_until_; }
    /// When this node's own memory of an overload ends.
    [[nodiscard]] Instant wary_until() const { return wary_until_; }
    /// Whether there is air for messages that nothing was promised for.
    [[nodiscard]] bool has_room() const;

private:
    double passing_waste_ = 0;
    double lasting_waste_ = 0;
    Instant observed_at_;
    Instant alarm_until_ = Instant::min();
    Instant wary_until_ = Instant::min();
    bool overloaded_ = false;
};

}  // namespace punctual::mesh
