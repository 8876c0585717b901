#include "punctual/controller/standby/others.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

// A predecessor's last claims may have lain in a gateway's socket, but then they come all at once.
constexpr Duration shortest_company = 250ms;
// Claims come ten times a second.
constexpr Duration shortest_absence = 1s;
constexpr std::size_t most_others = 256;

}  // namespace

bool Others::on_word(Address gateway, const std::vector<std::uint64_t>& stopped) {
    std::vector<std::uint64_t>& known = stopped_[gateway];
    if (known == stopped) return false;
    known = stopped;
    ++version_;
    return true;
}

bool Others::is_repeat(std::uint64_t controller, std::uint64_t number) const {
    const auto found = heard_.find(controller);
    return found != heard_.end() && found->second.number == number;
}

void Others::on_claims(Instant now, std::uint64_t controller, std::uint64_t number) {
    // A gateway that still means it says so again in its next pulse.
    for (auto& [gateway, stopped] : stopped_) std::erase(stopped, controller);
    const auto [place, added] = heard_.try_emplace(controller, Heard{now, now, now});
    Heard& heard = place->second;
    if (added || heard.gone) ++version_;
    heard = {heard.first, now, now > heard.last + shortest_absence ? now : heard.back, std::max(heard.number, number)};
    if (heard_.size() > most_others)
        heard_.erase(std::ranges::min_element(heard_, {}, [](const auto& each) { return each.second.last; }));
}

bool Others::review(Instant now, Instant listening_since) {
    if (listening_since == never || now < listening_since + notice) return false;
    bool changed = !std::exchange(listened_, true);
    for (auto& [controller, heard] : heard_) {
        if (now >= heard.last + notice && !std::exchange(heard.gone, true)) changed = true;
    }
    version_ += changed ? 1 : 0;
    return changed;
}

void Others::set_quorum(const Quorum& quorum) { version_ += std::exchange(quorum_, quorum) != quorum ? 1 : 0; }

bool Others::stopped(std::uint64_t controller) const {
    return quorum_.voters().size() > 1 && quorum_.is_majority([&](Address gateway) {
        const auto word = stopped_.find(gateway);
        return word != stopped_.end() && std::ranges::count(word->second, controller) > 0;
    });
}

bool Others::ran_after(std::uint64_t controller, Instant since) const {
    const auto found = heard_.find(controller);
    return found != heard_.end() && found->second.last >= std::max(found->second.first, since) + shortest_company;
}

bool Others::gone(std::uint64_t controller) const {
    const auto found = heard_.find(controller);
    return found != heard_.end() ? found->second.gone : listened_;
}

Instant Others::present_since(std::uint64_t controller) const {
    const auto found = heard_.find(controller);
    return found != heard_.end() ? found->second.back : long_ago;
}

bool Others::all_gone() const {
    return listened_ && std::ranges::all_of(heard_, [](const auto& each) { return each.second.gone; });
}

}  // namespace punctual::control
