#pragma once

#include "punctual/controller/explain/hearsay.hpp"
#include "punctual/controller/flow_table.hpp"

namespace punctual::control {

/// Tells other controllers which valves this one has or bids for, and tells the valves what the others say.
class ClaimExchange {
public:
    ClaimExchange(Surroundings& around, FlowTable& flows) : around_(around), flows_(flows) {}

    /// Those of the valves that this controller has. Each of the others gets its chance to be taken.
    std::vector<wire::Claim> gather();
    /// They go with the claims of a keeper.
    void set_open(NumberSet flows) { open_ = std::move(flows); }
    void send(std::vector<wire::Claim> valves);
    /// Whether a bid has been made, won or withdrawn, which can't wait for the next beat.
    [[nodiscard]] bool urgent() const { return around_.bids.changed(); }
    void send_urgent();
    void on_claims(const wire::Claims& claims);
    void on_echo(Address gateway, const wire::ClaimsEcho& echo);

private:
    void review(const std::vector<FlowId>& valves);

    Surroundings& around_;
    FlowTable& flows_;
    ClaimOrder order_;
    std::optional<NumberSet> open_;
    bool had_bids_ = false;  ///< In its last message.
};

}  // namespace punctual::control
