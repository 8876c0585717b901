#pragma once

#include <optional>
#include <string>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

class MeshSide;

/// Why this gateway can't get a reading onto two disks; empty if it can.
std::string why_not_ready(Instant now, const BatchLog& log, const Ring& ring);

/// Decides whether devices should send to this gateway. Moving a cell takes seconds, so a hiccup does not count.
/// A ready gateway sends its devices away only for their own good: if they find no better place, and it may be of use
/// to them, it takes them back.
class Serving {
public:
    /// Returns whether to serve.
    bool update(Instant now, bool ready, const std::vector<wire::HeardController>& controllers, const Ring& ring,
                const MeshSide& mesh);
    /// Starts out serving, which gives its links the time of a hiccup to come up.
    void resume() { serving_ = true; }

    /// While it has, it takes a view of all gateways to tell whether its devices would be better off elsewhere.
    [[nodiscard]] bool has_lost_controller() const { return controller_lost_at_.has_value() || misses_one_; }
    [[nodiscard]] bool misses_a_controller() const { return misses_one_; }

private:
    [[nodiscard]] bool peers_went_with_controller(Instant now, const Ring& ring) const;

    bool serving_ = false;
    std::optional<Instant> useless_since_;
    bool took_back_ = false;
    bool misses_one_ = false;  ///< A peer hears a controller with valves, and this gateway does not hear that one.
    bool had_controller_ = false;
    std::optional<Instant> controller_lost_at_;
};

}  // namespace punctual
