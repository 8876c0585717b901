#include "punctual/bridge/valve_writes.hpp"

#include <algorithm>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {

bool ValveWrites::may_send(const Reception& write, const FlowSpec& flow, Instant now, Duration least_delay) const {
    // The controller sends nothing that may have expired by another clock.
    const Duration life = flow.deadline - control::drift_over(flow.deadline);
    const Duration for_votes = write.earliest <= taking_at_ ? 2 * least_delay : 0us;
    return now < write.earliest + std::min(life - least_delay, longest_wait + for_votes) &&
           (write.connection == last_.connection || write.earliest >= last_.latest);
}

void ValveWrites::on_sent(const Reception& write, const FlowSpec& flow) {
    if (write.earliest > last_.earliest + stale_after(flow)) broken_after_ = last_.earliest;
    last_ = write;
}

void ValveWrites::on_unconfirmed(Instant issued) { broken_after_ = std::max(broken_after_, issued); }

bool ValveWrites::kept_up_since(Instant confirmed, const FlowSpec& flow, Instant now) const {
    return confirmed > broken_after_ && now <= last_.earliest + stale_after(flow);
}

}  // namespace punctual::bridge
