#include "punctual/mesh/frame/fail_safe_report.hpp"

#include "punctual/wire/codec.hpp"

namespace punctual::mesh {

void FailSafeReport::set_value(const Payload& payload) {
    meaning = payload.label.meaning;
    value_size = static_cast<std::uint8_t>(payload.size());
    value.assign(payload.begin(), payload.end());
    while (!value.empty() && value.back() == 0) value.pop_back();
}

// A proof's first byte comes before the report.
bool FailSafeReport::fits() const { return encoded(*this).size() < max_payload_bytes; }

bool FailSafeReport::is_well_formed() const {
    const auto is_possible = [&](const Action& action) {
        return action.serials_since <= next_serial && action.age_ms <= codec::max_ticks / 1000;
    };
    return value.size() <= value_size && value_size <= max_payload_bytes &&
           (lost_since == RoughDate{} || actions.size() == 1) && std::ranges::all_of(actions, is_possible);
}

std::vector<FailSafeEvidence> FailSafeReport::unpack(FlowId flow, Instant sent_after, Instant now) const {
    using enum FailSafeEvidence::Kind;
    if (actions.empty()) return {{.flow = flow, .id = first, .kind = call}};
    Payload payload(value, {meaning});
    payload.resize(value_size);
    std::vector<FailSafeEvidence> all;
    for (const auto& [age_ms, serials_since] : actions) {
        all.push_back({.flow = flow,
                       .id = FailSafeId{number(first) + all.size()},
                       .at = sent_after - 1ms * static_cast<std::int64_t>(age_ms + 1),
                       .uncertainty = now - sent_after + 1ms,
                       .payload = payload,
                       .next_serial = next_serial - serials_since,
                       .kind = lost_since == RoughDate{} ? action : loss,
                       .lost_since = lost_since});
    }
    return all;
}

}  // namespace punctual::mesh
