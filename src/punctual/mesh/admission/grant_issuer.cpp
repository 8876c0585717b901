#include "punctual/mesh/admission/grant_issuer.hpp"

#include <utility>

namespace punctual::mesh {
namespace {

constexpr Duration renewal_period = 60s;
constexpr Duration repeat_gap = 8s;
/// Longer than a grant's way down and a reading's way up.
constexpr Duration time_to_obey = 1500ms;

}  // namespace

void GrantIssuer::set(const Grant& grant) {
    if (grant == this->grant(grant.flow)) return;
    while (entries_.size() <= number(grant.flow)) entries_.push_back({{static_cast<FlowId>(entries_.size())}});
    entries_[number(grant.flow)] = {.grant = grant, .due = Instant::min(), .repeat = true};
}

Grant GrantIssuer::grant(FlowId flow) const {
    return number(flow) < entries_.size() ? entries_[number(flow)].grant : Grant{flow};
}

std::optional<Grant> GrantIssuer::on_message(Instant now, const Message& message, Serial latest) {
    if (number(message.flow) >= entries_.size()) return std::nullopt;
    Entry& entry = entries_[number(message.flow)];
    // A sensor that has restarted has lost its grant.
    if (std::exchange(entry.block, latest / serial_block) != entry.block && entry.due != never) entry.due = now;
    const bool disobeys = message.is_spare() != entry.grant.spare && message.may_be_brief();
    if (now < entry.due && !(disobeys && now >= entry.sent_at + time_to_obey)) return std::nullopt;
    entry.sent_at = now;
    // All renewals fall due together, so that they share frames.
    const Instant renewal = Instant{} + (now.time_since_epoch() / renewal_period + 1) * renewal_period;
    const bool lapses = entry.grant == Grant{message.flow};
    entry.due = std::exchange(entry.repeat, false) ? now + repeat_gap : lapses ? never : renewal;
    return entry.grant;
}

}  // namespace punctual::mesh
