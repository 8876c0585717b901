#pragma once

#include "punctual/controller/explain/hearsay.hpp"
#include "punctual/controller/flow_table.hpp"

namespace punctual::control {

/// Tells other controllers how this one's valves stand, and tells the valves what the others say.
class ClaimExchange {
public:
    ClaimExchange(Surroundings& around, FlowTable& flows) : around_(around), flows_(flows) {}

    /// Those of the valves that this controller has. Each of the others gets its chance to be taken.
    std::vector<wire::Claim> gather();
    /// They go with the claims of a keeper.
    void set_open(NumberSet flows) { open_ = std::move(flows); }
    void send(std::vector<wire::Claim> valves);
    void on_claims(const wire::Claims& claims);

private:
    Surroundings& around_;
    FlowTable& flows_;
    ClaimOrder order_;
    std::optional<NumberSet> open_;
    std::uint64_t sent_ = 0;
};

}  // namespace punctual::control
