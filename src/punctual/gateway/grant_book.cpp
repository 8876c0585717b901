#include "punctual/gateway/grant_book.hpp"

#include <tuple>

namespace punctual {
namespace {

// Its promises are long over by then. A shorter pause is not worth telling every sensor twice.
constexpr Duration longest_silence = 10s;

auto worth(const Grant& grant) {
    return std::tuple(grant.state == FlowState::admitted, grant.state != FlowState::closed,
                      grant.state != FlowState::pending, !grant.spare);
}

}  // namespace

void GrantBook::take(LinkId controller, const std::vector<Grant>& grants) {
    for (const Grant& grant : grants) {
        by_controller_[controller][grant.flow] = grant;
        tell_mesh(grant.flow);
    }
}

void GrantBook::set_silence(LinkId controller, Duration silence) {
    const auto found = by_controller_.find(controller);
    if (found == by_controller_.end()) return;
    const bool changed = silence > longest_silence ? silent_.insert(controller).second : silent_.erase(controller) > 0;
    if (!changed) return;
    for (const auto& [flow, grant] : found->second) tell_mesh(flow);
}

void GrantBook::on_link_down(LinkId link) {
    silent_.erase(link);
    const auto gone = by_controller_.extract(link);
    if (!gone) return;
    for (const auto& [flow, grant] : gone.mapped()) tell_mesh(flow);
}

void GrantBook::tell_mesh(FlowId flow) {
    const Grant* best = nullptr;
    for (const auto& [link, grants] : by_controller_) {
        if (silent_.contains(link)) continue;
        const auto found = grants.find(flow);
        if (found != grants.end() && (best == nullptr || worth(found->second) > worth(*best))) best = &found->second;
    }
    mesh_.set_grant(best != nullptr ? *best : Grant{flow});
}

}  // namespace punctual
