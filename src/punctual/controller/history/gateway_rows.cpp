#include "punctual/controller/history/gateway_rows.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

/// Gateways that are silent for so long are not waited for. At worst, a row then repeats the last.
constexpr Duration wait_for_stored_states = 1s;

}  // namespace

void GatewayRows::on_stored(Address from, const wire::GatewayStates& states) {
    answered_.insert(from);
    for (const wire::WrittenStatus& row : states.rows) stored_.add(row);
}

void GatewayRows::add(Instant now, wire::HistoryRow row) {
    if (seen_.empty() && waiting_.empty()) waiting_since_ = now;
    waiting_.push_back(std::move(row));
}

std::vector<wire::HistoryRow> GatewayRows::take(Instant now, std::size_t gateways) {
    // Every row is on two disks, so one gateway's answer can be done without.
    const bool knows_all = answered_.size() + 1 >= gateways;
    if (!knows_all && now < waiting_since_ + wait_for_stored_states) return {};
    std::erase_if(waiting_, [&](const wire::HistoryRow& row) {
        const auto last = std::ranges::find(stored_.rows, row.flow, &wire::WrittenStatus::flow);
        return seen_.insert(row.flow).second && knows_all && last != stored_.rows.end() && last->state == row.code;
    });
    return std::exchange(waiting_, {});
}

}  // namespace punctual::control
