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
    round_trip_ = std::min(round_trip_.value_or(Duration::max()), now - probe->sent);
    unanswered_.erase(unanswered_.begin(), std::next(probe));
}

bool BrokerLag::stalled(net::MachineTime now) const {
    return !unanswered_.empty() && now > unanswered_.front().sent + round_trip_.value_or(0us) + most_lag;
}

}  // namespace punctual::bridge
