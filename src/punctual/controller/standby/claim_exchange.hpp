#pragma once

#include "punctual/controller/explain/hearsay.hpp"
#include "punctual/controller/flow_table.hpp"

namespace punctual::control {

/// Tells other controllers which valves this one is in charge of, and tells the valves what the others claim.
class ClaimExchange {
public:
    ClaimExchange(Surroundings& around, FlowTable& flows) : around_(around), flows_(flows) {}

    /// Those of the valves that this controller has. Each of the others gets its chance to be taken.
    std::vector<wire::Claim> gather();
    void send(std::vector<wire::Claim> valves);
    /// Whether there is a claim that can't wait for the next beat.
    [[nodiscard]] bool urgent() const { return around_.claim_is_new; }
    void send_urgent();
    void on_claims(const wire::Claims& claims);

private:
    Surroundings& around_;
    FlowTable& flows_;
    ClaimOrder order_;
    std::uint64_t sent_ = 0;
};

}  // namespace punctual::control
