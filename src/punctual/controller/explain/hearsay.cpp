#include "punctual/controller/explain/hearsay.hpp"

#include "punctual/controller/explain/diagnosis.hpp"

namespace punctual::control {

bool outlasts_its_controller(Cause cause) {
    return is_of_the_path(cause) || cause == Cause::never_heard || cause == Cause::device_silent ||
           cause == Cause::over_rate || cause == Cause::boot_counter;
}

bool ClaimOrder::is_news(Instant now, const wire::Claims& claims) {
    std::erase_if(newest_, [&](const auto& each) { return each.second.heard < now - 2 * hearsay_life; });
    if (claims.sent_after < now - hearsay_life) return false;
    Newest& newest = newest_[claims.instance];
    if (claims.number <= newest.number) return false;
    newest = {claims.number, now};
    return true;
}

bool follow_claim(Lookout& lookout, const wire::Claim& claim, Admission& admission) {
    auto state = static_cast<FlowState>(claim.state);
    auto cause = static_cast<Cause>(claim.cause);
    const FlowState before = admission.state();
    if (state == FlowState::admitted) {
        if (before == FlowState::degraded && !lookout.passed(admission.admitted_until() + shortest_mark)) return false;
    } else if (before != FlowState::pending) {
        if (before != FlowState::refused) state = FlowState::degraded;
        if (state == FlowState::pending) state = before;
        if (cause == Cause::none)
            cause = outlasts_its_controller(admission.cause()) ? admission.cause() : Cause::on_trial;
    }
    if (state == before && cause == admission.cause()) return false;
    admission.enter(lookout.now(), state, cause);
    return true;
}

}  // namespace punctual::control
