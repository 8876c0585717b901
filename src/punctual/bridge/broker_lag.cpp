#include "punctual/bridge/broker_lag.hpp"

#include <algorithm>

namespace punctual::bridge {

void BrokerLag::on_probe(int id, net::MachineTime now) {
    unanswered_.push_back({id, now});
    next_probe_ = now + probe_gap;
}

void BrokerLag::on_answer(int id, net::MachineTime now) {
    const auto probe = std::ranges::find(unanswered_, id, &Probe::id);
    if (probe == unanswered_.end()) return;
    const Duration took = now - probe->sent;
    if (round_trip_ && took > *round_trip_ + most_lag) {
        // Dropping messages cures a backlog, so lateness that outlasts it belongs to the route.
        late_since_ = late_since_.value_or(probe->sent);
        if (probe->sent - *late_since_ >= new_route) round_trip_ = took;
    } else {
        late_since_.reset();
        round_trip_ = std::min(round_trip_.value_or(took), took);
    }
    unanswered_.erase(unanswered_.begin(), std::next(probe));
}

bool BrokerLag::stalled(net::MachineTime now) const {
    return !unanswered_.empty() && now > unanswered_.front().sent + round_trip_.value_or(0us) + most_lag;
}

}  // namespace punctual::bridge
