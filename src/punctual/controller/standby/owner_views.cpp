#include "punctual/controller/standby/owner_views.hpp"

#include <utility>

namespace punctual::control {

wire::Interest OwnerViews::interest_in(FlowId valve) const {
    const auto found = interests_.find(valve);
    return found != interests_.end() ? found->second : wire::Interest{valve};
}

void OwnerViews::set(wire::Interest interest) {
    const wire::Interest before = interest_in(interest.valve);
    interest.number = before.number;
    if (interest == before) return;
    interest.number = ++changes_;
    interests_[interest.valve] = interest;
    changed_.insert(interest.valve);
}

void OwnerViews::flush(GatewayLinks& gateways) {
    if (changed_.empty()) return;
    wire::Interests news;
    for (const FlowId valve : std::exchange(changed_, {})) news.interests.push_back(interests_.at(valve));
    for (const GatewayLink& gateway : gateways.all()) gateways.send(gateway.link, news);
}

void OwnerViews::on_link_up(GatewayLinks& gateways, LinkId link) {
    std::erase_if(views_, [&](const auto& view) { return view.first == link || gateways.find(view.first) == nullptr; });
    wire::Interests all;
    for (const auto& [valve, interest] : interests_) {
        if (interest.stance != wire::Stance::none) all.interests.push_back(interest);
    }
    if (!all.interests.empty()) gateways.send(link, all);
}

void OwnerViews::on_owners(LinkId link, const wire::Owners& news) {
    View& view = views_[link];
    view.votes = news.votes;
    for (const wire::Owner& owner : news.owners) view.owners[owner.interest.valve] = owner;
}

bool OwnerViews::votes(const GatewayLink& gateway) const {
    const auto view = views_.find(gateway.link);
    return view != views_.end() && view->second.votes;
}

const wire::Owner& OwnerViews::owner(const GatewayLink& gateway, FlowId valve) const {
    static const wire::Owner nobody;
    const auto view = views_.find(gateway.link);
    if (view == views_.end()) return nobody;
    const auto found = view->second.owners.find(valve);
    return found != view->second.owners.end() ? found->second : nobody;
}

}  // namespace punctual::control
