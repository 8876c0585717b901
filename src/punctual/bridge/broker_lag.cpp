#include "punctual/bridge/broker_lag.hpp"

#include <algorithm>
#include <utility>

namespace punctual::bridge {

void BrokerLag::on_probe(int id, net::MachineTime now) {
    unanswered_.push_back({id, now, std::exchange(just_drained_, false)});
    next_probe_ = now + probe_gap;
}

std::optional<net::MachineTime> BrokerLag::on_answer(int id, net::MachineTime now) {
    const auto probe = std::ranges::find(unanswered_, id, &Probe::id);
    if (probe == unanswered_.end()) return std::nullopt;
    const net::MachineTime sent = probe->sent;
    const Duration took = now - sent;
    round_trip_ = probe->meets_no_backlog ? took : std::min(round_trip_.value_or(took), took);
    if (stalled_since_ && sent >= *stalled_since_) {
        stalled_since_.reset();
        just_drained_ = true;
        next_probe_ = now;
    }
    unanswered_.erase(unanswered_.begin(), std::next(probe));
    return sent;
}

bool BrokerLag::stalled(net::MachineTime now) {
    const bool overdue = !unanswered_.empty() && now > unanswered_.front().sent + round_trip() + most_lag;
    if (overdue && !stalled_since_) stalled_since_ = now;
    return stalled_since_.has_value();
}

}  // namespace punctual::bridge
