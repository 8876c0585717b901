#include "punctual/mesh/ends/grant_issuer.hpp"

#include <algorithm>
#include <utility>

#include "punctual/mesh/frame/proof_body.hpp"

namespace punctual::mesh {
namespace {

/// Longer than a grant's way down and a reading's way up. It doubles with each repeat to a sensor that can't hear.
constexpr Duration time_to_obey = 1500ms;
constexpr std::uint8_t most_doublings = 4;
/// For the answer to come, with a heartbeat if need be. After a repeat it has twice as long.
constexpr Duration time_to_confirm = grant_answer_wait + 4s;
/// States churn just when air is short, and only an application waits for them. So a gateway tells five a second, but
/// for a burst.
constexpr Duration state_cost = 200ms;
constexpr int saved_states = 50;
/// A busy gateway's relays have little time between their appointments, so a grant spoils frames and holds commands
/// up. It tells one sensor a second that its flow is spare, but for a burst. States get half of the turns that are
/// left. More would tell applications sooner, and cost promises: see journal/mesh-upkeep.md.
constexpr Duration busy_spare_cost = 1s;
constexpr int saved_spares = 5;
constexpr Duration busy_state_cost = 2 * busy_spare_cost;
/// States are as scarce where a relay sheds, however idle its gateway is. A flow that is shed says so twice in this
/// time.
constexpr Duration shedding_memory = 10s;
/// A command mostly has a frame of its own.
constexpr int messages_per_command = 4;
constexpr Duration stray_gap = 500ms;

}  // namespace

GrantIssuer::Entry& GrantIssuer::entry(FlowId flow) {
    while (entries_.size() <= number(flow)) entries_.push_back({{static_cast<FlowId>(entries_.size())}});
    return entries_[number(flow)];
}

void GrantIssuer::set(const Grant& grant) {
    Entry& flow = entry(grant.flow);
    if (std::exchange(flow.is_spare, grant.spare) != grant.spare)
        flow.readings_to_spare = grant.spare && !flow.held.spare ? tolerated_readings_ : 0;
    flow.may_be_spare |= grant.spare;
    change(flow, {grant.flow, grant.state, grant.spare && flow.readings_to_spare == 0});
}

void GrantIssuer::change(Entry& flow, const Grant& grant) {
    if (flow.grant == grant) return;
    if (std::exchange(flow.grant, grant).spare != grant.spare) flow.repeats = 0;
    // It may be what this gateway last told the sensor, but another may have told it of the one between.
    flow.doubted_from = Instant::min();
    flow.sent = false;
}

void GrantIssuer::stop_tolerating(Entry& flow) {
    flow.readings_to_spare = 0;
    flow.may_be_spare = true;
    change(flow, {flow.grant.flow, flow.grant.state, true});
}

Grant GrantIssuer::grant(FlowId flow) const {
    if (number(flow) >= entries_.size()) return {flow};
    const Entry& known = entries_[number(flow)];
    return {flow, known.grant.state, known.is_spare};
}

void GrantIssuer::on_held(Instant now, const Grant& held) {
    Entry& flow = entry(held.flow);
    flow.asks = 0;
    // It may have crossed the last grant.
    if (now < flow.sent_at + time_to_obey) return;
    // Another gateway has told it.
    if (held.spare && flow.readings_to_spare > 0) stop_tolerating(flow);
    flow.held = held;
    flow.doubted_from = never;
    flow.may_be_spare = held.spare || flow.is_spare;
}

std::optional<Grant> GrantIssuer::on_message(Instant now, const Message& message) {
    if (number(message.flow) >= entries_.size()) return std::nullopt;
    Entry& flow = entries_[number(message.flow)];
    if (message.kind == Kind::proof && has_verdict_of(message.payload, Verdict::shed))
        sheds_until_ = now + shedding_memory;
    const bool in_earnest = message.has_deadline() || message.extra;
    if (in_earnest && flow.readings_to_spare > 0 && --flow.readings_to_spare == 0) stop_tolerating(flow);
    if (in_earnest && !flow.grant.spare) flow.may_be_spare = flow.held.spare = false;
    // A reading is spare too if the sensor's own router has given it up, which no grant would change.
    const bool disobeys = flow.grant.spare ? in_earnest : message.is_spare() && flow.may_be_spare && !flow.is_spare;
    if (flow.held.spare == flow.grant.spare) {
        if (disobeys && now >= flow.sent_at + time_to_obey * (1 << flow.repeats)) {
            flow.repeats = std::min<std::uint8_t>(flow.repeats + 1, most_doublings);
        } else if ((flow.held == flow.grant && now < flow.doubted_from) ||
                   // A sensor's extra heartbeats go by its state, so that is of use on the air too.
                   !(message.extra ? take_turn(now) : take_turn_for_state(now))) {
            return std::nullopt;
        }
    } else if (flow.grant.spare && !take_turn_to_spare(now)) {
        return std::nullopt;
    }
    flow.sent_at = now;
    flow.doubted_from = now + time_to_confirm * (std::exchange(flow.sent, true) ? 2 : 1);
    return flow.held = flow.grant;
}

std::optional<Grant> GrantIssuer::on_stray(Instant now, FlowId flow) {
    if (now < stray_at_ + stray_gap) return std::nullopt;
    stray_at_ = now;
    return Grant{flow, grant(flow).state == FlowState::closed ? FlowState::closed : FlowState::pending};
}

std::optional<Grant> GrantIssuer::on_refused(Instant now, FlowId flow) {
    Entry& asked = entry(flow);
    if (now < asked.may_ask_at || !take_turn(now)) return std::nullopt;
    // A device with an outdated key never gives an answer that fits.
    asked.may_ask_at = now + time_to_obey * (1 << asked.asks);
    asked.asks = std::min<std::uint8_t>(asked.asks + 1, most_doublings);
    return asked.grant;
}

std::optional<Grant> GrantIssuer::on_stored(Instant now, FlowId valve, const FailSafeAnswer& answer) {
    if (is_busy(now) && now < stored_at_ + busy_spare_cost) return std::nullopt;
    stored_at_ = now;
    return Grant{.flow = valve, .stored = answer};
}

void GrantIssuer::on_traffic(Instant now, Direction direction) {
    traffic_.add(now, direction == Direction::down ? messages_per_command : 1);
}

bool GrantIssuer::take_turn_to_spare(Instant now) {
    if (!is_busy(now)) return true;
    if (busy_paid_until_ > now + saved_spares * busy_spare_cost) return false;
    busy_paid_until_ = std::max(busy_paid_until_, now) + busy_spare_cost;
    return true;
}

bool GrantIssuer::take_turn_for_state(Instant now) {
    if (!is_busy(now) && now >= sheds_until_) return take_turn(now);
    if (busy_paid_until_ > now) return false;
    busy_paid_until_ = now + busy_state_cost;
    return true;
}

bool GrantIssuer::take_turn(Instant now) {
    if (paid_until_ > now + saved_states * state_cost) return false;
    paid_until_ = std::max(paid_until_, now) + state_cost;
    return true;
}

}  // namespace punctual::mesh
