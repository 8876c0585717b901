#pragma once

#include "punctual/mesh/old/frame/packet.hpp"

namespace punctual::mesh::old {

/// Watches for a command that is overdue. Control loops are periodic, so a node knows when the next command of a flow
/// will expire. If that has no other way than through this node and has not come by its last stretch, the node sends
/// nothing, and listens on its two channels in turn. The turns follow the command's time left, which its sender knows
/// too, so the two ends can't be out of step.
class Vigil {
public:
    static constexpr Duration last_stretch = 48ms;
    /// Where more flows pass, a vigil for one would leave the node on the wrong channel for the others.
    static constexpr std::size_t most_watched = 4;

    /// Whether a command with this much left is awaited on the second channel.
    static bool is_second_turn(Duration left);

    /// A command has come. With `only_way`, its sender had no other sound link for it. It has lost `lag` on this hop,
    /// which its sender does not know and so takes no account of in its turns.
    void on_command(Instant now, const Message& command, bool only_way, Duration lag);
    /// Whether commands pass here, of few enough flows.
    [[nodiscard]] bool watches() const { return !flows_.empty() && flows_.size() <= most_watched; }
    /// Call this before the three below.
    void follow(Instant now);

    [[nodiscard]] bool is_kept() const { return awaited_.has_value(); }
    /// Nothing unless it is kept.
    [[nodiscard]] std::optional<bool> on_second(Instant now) const;
    [[nodiscard]] Instant next_change() const { return next_change_; }

private:
    struct Flow {
        FlowId id{};
        Serial serial = 0;
        Instant expires;  ///< Of the last that came, as its sender reckoned.
        Duration period{};
        Duration usual_left{};
        int awaits = 0;  ///< How many more are worth waiting for.
        int missed = 0;

        [[nodiscard]] Instant next_expiry() const { return expires + (missed + 1) * period; }
    };

    Few<Flow, 8> flows_;
    std::optional<Instant> awaited_;  ///< When that command expires.
    Instant next_change_ = never;
    Instant followed_at_;
    Instant paid_until_;
};

}  // namespace punctual::mesh::old
