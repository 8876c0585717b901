#pragma once

#include "punctual/mesh/join/caller.hpp"

namespace punctual::mesh {

/// The survey of a node that has missed the common one, and has no plan yet. It calls its most useful neighbours on
/// their home channels, and has each answer once on every channel of the band.
class LinkProber {
public:
    LinkProber(JoinState& state, Caller& caller) : state_(state), caller_(caller) {}

    void begin(Instant now);
    [[nodiscard]] bool is_probing() const { return calls_left_ > 0; }
    Instant run(Instant now);

private:
    JoinState& state_;
    Caller& caller_;
    std::size_t calls_left_ = 0;
    Instant call_at_;
    Instant ends_at_ = never;
};

}  // namespace punctual::mesh
