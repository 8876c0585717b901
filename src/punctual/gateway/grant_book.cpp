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
        ByFlow& kept = by_controller_[controller];
        if (number(grant.flow) >= kept.size()) kept.resize(number(grant.flow) + 1U);
        kept[number(grant.flow)] = grant;
        tell_mesh(grant.flow);
    }
}

void GrantBook::set_silence(LinkId controller, Duration silence) {
    const auto found = by_controller_.find(controller);
    if (found == by_controller_.end()) return;
    const bool changed = silence > longest_silence ? silent_.insert(controller).second : silent_.erase(controller) > 0;
    if (changed) tell_mesh(found->second);
}

void GrantBook::on_link_down(LinkId link) {
    silent_.erase(link);
    if (const auto gone = by_controller_.extract(link)) tell_mesh(gone.mapped());
}

void GrantBook::tell_mesh(const ByFlow& flows) {
    for (const std::optional<Grant>& grant : flows) {
        if (grant) tell_mesh(grant->flow);
    }
}

Grant GrantBook::best(FlowId flow) const {
    const Grant* best = nullptr;
    for (const auto& [link, grants] : by_controller_) {
        if (number(flow) >= grants.size() || silent_.contains(link)) continue;
        const std::optional<Grant>& grant = grants[number(flow)];
        if (grant && (best == nullptr || worth(*grant) > worth(*best))) best = &*grant;
    }
    return best != nullptr ? *best : Grant{flow};
}

}  // namespace punctual
