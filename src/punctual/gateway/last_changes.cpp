#include "punctual/gateway/last_changes.hpp"

namespace punctual {
namespace {

constexpr const char* last_change_note = "last-change";
constexpr const char* gateway_states_note = "gateway-states";

}  // namespace

LastChanges::LastChanges(const Notes& found, Notes& changes)
    : changes_(changes),
      serial_(find_note<Serial>(found, last_change_note).value_or(0)),
      gateway_states_(find_note<wire::GatewayStates>(found, gateway_states_note).value_or(wire::GatewayStates{})) {}

void LastChanges::on_batch(const wire::Batch& batch) {
    const Serial before = serial_;
    bool has_new_state = false;
    for_each_row(batch, [&](const BatchRow& row) {
        const bool is_change = row.kind == wire::RowKind::status || row.kind == wire::RowKind::gateway;
        // A serial that is no date would leave no room after it.
        if (!is_change || row.serial > Serial{codec::max_ticks}) return;
        serial_ = std::max(serial_, row.serial);
        if (row.kind == wire::RowKind::gateway) has_new_state |= gateway_states_.add({row.flow, row.serial, row.code});
    });
    if (serial_ != before) changes_[last_change_note] = to_note(serial_);
    if (has_new_state) changes_[gateway_states_note] = to_note(gateway_states_);
}

}  // namespace punctual
