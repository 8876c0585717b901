#include "punctual/controller/history/gateway_rows.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

/// Gateways that are silent for so long are not waited for. At worst, a row then repeats the last.
constexpr Duration wait_for_stored_states = 1s;
constexpr Duration time_to_store = 1s;

}  // namespace

void GatewayRows::on_stored(Address from, const wire::GatewayStates& states) {
    answered_.insert(from);
    for (const wire::WrittenStatus& row : states.rows) stored_.add(row);
}

void GatewayRows::add(Instant now, wire::HistoryRow row) {
    if (seen_.empty() && waiting_.empty()) waiting_since_ = now;
    own_[row.flow] = row;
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

std::vector<wire::HistoryRow> GatewayRows::take_corrections(std::uint64_t departures, UtcTime date, Serial after) {
    if (std::exchange(departures_, departures) == departures) return {};
    std::vector<wire::HistoryRow> rows;
    for (const wire::WrittenStatus& last : stored_.rows) {
        const auto own = own_.find(last.flow);
        // A change of the last moments is on its way to the disks.
        if (own == own_.end() || own->second.code == last.state || own->second.at > date - time_to_store) continue;
        wire::HistoryRow& row = rows.emplace_back(own->second);
        row.at = date;
        row.serial =
            std::max({static_cast<Serial>(std::max(date.time_since_epoch(), 0us).count()), after + 1, last.serial + 1});
    }
    return rows;
}

}  // namespace punctual::control
