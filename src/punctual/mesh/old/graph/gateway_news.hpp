#pragma once

#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

/// A gateway's pulse at `now`, by its own clock or by a neighbour's reckoning of that.
Pulse pulse_of(Address gateway, const Lifetime& lifetime, Instant now);
/// Whether `a` is a later pulse of the same gateway. Ticks come round, so neither may be many seconds old.
bool is_later(Pulse a, Pulse b);

/// Whether a gateway is alive, by hearsay.
///
/// Every rank names the gateway that it leads to, and the last time, on that gateway's clock, that it answered anyone
/// along the path. When two of its neighbours find that it has answered nothing since some time, they call it gone.
/// That word spreads, and voids all ranks that lead there at once: they can't count up, and the ranks of other gateways
/// can be believed without waiting. Any later answer disproves it, and a gateway that hears of it gives one at once.
class GatewayNews {
public:
    /// Of gateways that are gone, or were said to be. More than this at once, and the oldest news is forgotten.
    static constexpr std::size_t most_deaths = 6;
    using Names = Few<GatewayName, most_deaths>;

    /// A neighbour with a route has told its pulse. `leads_up` if it is nearer to this node's own gateway.
    void on_answer(Instant now, Pulse pulse, bool leads_up);
    /// One neighbour of a gateway has had no answer since `pulse`: this node, or an `other`.
    void on_suspicion(Instant now, Pulse pulse, std::optional<Address> other);
    /// A gateway is said to be gone since `pulse`. `is_own` if this node's rank leads there.
    void on_news(Instant now, Pulse pulse, bool is_own);

    /// The gateways that are taken to be gone.
    [[nodiscard]] Names gone(Instant now) const;
    /// What to pass on, if anything.
    [[nodiscard]] Pulse to_pass_on(Instant now) const;
    [[nodiscard]] Pulse own_suspicion(Instant now) const { return own_suspicion_.at(now); }
    [[nodiscard]] Pulse others_suspicion(Instant now) const { return others_suspicion_.at(now); }
    /// How often that news has been heard.
    [[nodiscard]] int hearings(Instant now) const;
    /// The pulse to pass on with a rank that leads to `gateway`.
    [[nodiscard]] Pulse pulse(Instant now, GatewayName gateway) const;
    /// Whether the gateway is known to have answered someone after `pulse`.
    [[nodiscard]] bool answered_after(Instant now, Pulse pulse) const { return is_later(latest_.at(now), pulse); }

private:
    struct Heard {
        Pulse pulse;
        Instant until = Instant::min();

        [[nodiscard]] Pulse at(Instant now) const { return now < until ? pulse : Pulse{}; }
    };

    /// News that is disproved is remembered too, or a neighbour's echo of it would start it on another round.
    struct Death {
        Pulse since;
        Instant told_at;
        bool is_own = false;
        int hearings = 1;
        std::optional<Heard> disproof;

        [[nodiscard]] bool holds(Instant now) const;
    };

    [[nodiscard]] const Death* newsworthy(Instant now) const;

    Heard upward_;  ///< Only this is passed on, so that an old pulse can't circle until its tick looks new.
    Heard latest_;  ///< From any neighbour.
    Heard own_suspicion_;
    Heard others_suspicion_;
    Address other_witness_{};
    Few<Death, most_deaths> deaths_;  ///< The oldest news first.
};

}  // namespace punctual::mesh::old
