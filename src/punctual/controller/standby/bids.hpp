#pragma once

#include <map>
#include <vector>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Decides between controllers that find a valve vacant at the same time. It is the one-bit mutual exclusion of Burns
/// and Lamport, with the gateways as its shared memory.
///
/// A controller bids in its `Claims`, which each gateway passes on and then echoes. Any two majorities share a gateway,
/// so of two bidders, one hears the other's bid before its own last echo. It does not win while that bid stands. The
/// higher instance withdraws, so the lower one does not wait for long.
class Bids {
public:
    explicit Bids(std::uint64_t instance) : instance_(instance) {}

    /// Bids for a vacant valve, or goes on doing so. Returns true once it has won, which ends the bid.
    bool contend(FlowId valve, Lookout& lookout);
    void withdraw(FlowId valve);
    [[nodiscard]] bool stands(FlowId valve) const { return own_.contains(valve); }
    [[nodiscard]] std::vector<FlowId> own() const;

    /// Numbers this controller's next message, and puts its bids in.
    void complete(wire::Claims& claims);
    /// Whether a bid has been made or has ended since then.
    [[nodiscard]] bool changed() const { return changed_; }

    /// Whether this is a further copy of that controller's last message.
    [[nodiscard]] bool is_repeat(const wire::Claims& claims) const;
    /// Returns the valves for which that controller has begun or ceased to bid.
    std::vector<FlowId> on_claims(Instant now, const wire::Claims& claims);
    void on_echo(Address gateway, std::uint64_t number) { echoes_[gateway] = number; }
    /// Returns true if enough gateways have echoed a later message than before.
    bool count_echoes(Instant now, const GatewayLinks& gateways);

private:
    struct Rival {
        std::uint64_t number = 0;
        Instant heard;
        std::vector<FlowId> bids;  ///< In order.
    };

    std::uint64_t instance_;
    std::map<FlowId, std::uint64_t> own_;  ///< With the number of the first message that has the bid.
    std::uint64_t sent_ = 0;
    bool changed_ = false;
    std::map<std::uint64_t, Rival> rivals_;  ///< By instance.
    std::map<Address, std::uint64_t> echoes_;
    std::uint64_t echoed_ = 0;
};

/// For how long a claim or a bid stands. Six in a row are then missing, which leaves 400 ms of the second that a
/// takeover may take. A controller that has been deaf or paused for less than this already drops its own bids.
inline constexpr Duration claim_life = 600ms;

}  // namespace punctual::control
