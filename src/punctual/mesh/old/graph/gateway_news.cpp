#include "punctual/mesh/old/graph/gateway_news.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh::old {
namespace {

constexpr Duration tick_time = 125ms;
constexpr int ticks = 255;
constexpr Duration pulse_memory = 4s;
constexpr Duration suspicion_memory = 1500ms;
/// Time for a whole cell to hear.
constexpr Duration news_time = 3s;
/// After this, every pulse from before the news has been forgotten, so any pulse disproves it.
constexpr Duration old_pulses_time = 6s;
constexpr Duration news_memory = 30s;
/// Longer than any echo, and shorter than half a round of the ticks.
constexpr Duration disproof_memory = 12s;

}  // namespace

Pulse pulse_of(Address gateway, const Lifetime& lifetime, Instant now) {
    // A restart sets the clock back, so it changes the name too.
    return {.gateway = (number(gateway) + 1U) << byte_bits | lifetime.epoch % 256,
            .tick = static_cast<std::uint8_t>(1 + (now - lifetime.began) / tick_time % ticks)};
}

bool is_later(Pulse a, Pulse b) {
    const int ahead = (a.tick - b.tick + ticks) % ticks;
    return a.gateway == b.gateway && a.tick != 0 && b.tick != 0 && ahead > 0 && ahead < ticks / 2;
}

void GatewayNews::on_answer(Instant now, Pulse pulse, bool leads_up) {
    if (pulse.tick == 0) return;
    for (Death& death : deaths_) {
        if (death.since.gateway != pulse.gateway || !death.holds(now)) continue;
        if (now > death.told_at + old_pulses_time || is_later(pulse, death.since))
            death.disproof = {pulse, now + disproof_memory};
    }
    for (Heard* doubt : {&own_suspicion_, &others_suspicion_}) {
        if (is_later(pulse, doubt->pulse)) *doubt = {};
    }
    const auto update = [&](Heard& heard) {
        if (pulse.gateway != heard.at(now).gateway || is_later(pulse, heard.pulse)) heard = {pulse, now + pulse_memory};
    };
    if (leads_up) update(upward_);
    if (pulse.gateway == upward_.pulse.gateway) update(latest_);
}

void GatewayNews::on_suspicion(Instant now, Pulse pulse, std::optional<Address> other) {
    if (pulse.tick == 0 || answered_after(now, pulse)) return;
    if (other && std::exchange(other_witness_, *other) != *other && others_suspicion(now).gateway == pulse.gateway)
        on_news(now, pulse, true);
    Heard& suspicion = other ? others_suspicion_ : own_suspicion_;
    suspicion = {pulse, now + suspicion_memory};
    const Pulse mine = own_suspicion(now);
    const Pulse others = others_suspicion(now);
    if (mine.gateway == others.gateway) on_news(now, is_later(mine, others) ? others : mine, true);
}

void GatewayNews::on_news(Instant now, Pulse pulse, bool is_own) {
    if (pulse.tick == 0 || answered_after(now, pulse)) return;
    const auto known = std::ranges::find(deaths_, pulse.gateway, [](const Death& old) { return old.since.gateway; });
    if (known != deaths_.end()) {
        if (known->holds(now)) {
            ++known->hearings;
            return;
        }
        const Pulse answer = known->disproof.value_or(Heard{}).at(now);
        if (answer.tick != 0 && (pulse == known->since || is_later(answer, pulse))) return;
        deaths_.erase(known);
    }
    if (deaths_.size() == deaths_.capacity()) deaths_.erase(deaths_.begin());
    deaths_.push_back({.since = pulse, .told_at = now, .is_own = is_own});
}

bool GatewayNews::Death::holds(Instant now) const { return !disproof && now < told_at + news_memory; }

GatewayNews::Names GatewayNews::gone(Instant now) const {
    Names names;
    for (const Death& death : deaths_) {
        if (death.holds(now)) names.push_back(death.since.gateway);
    }
    return names;
}

/// A frame has room for one piece of news: that of this node's own gateway, or else the first.
const GatewayNews::Death* GatewayNews::newsworthy(Instant now) const {
    const Death* chosen = nullptr;
    for (const Death& death : deaths_) {
        if (death.holds(now) && now < death.told_at + news_time && (chosen == nullptr || death.is_own)) chosen = &death;
    }
    return chosen;
}

Pulse GatewayNews::to_pass_on(Instant now) const {
    const Death* death = newsworthy(now);
    return death != nullptr ? death->since : Pulse{};
}

int GatewayNews::hearings(Instant now) const {
    const Death* death = newsworthy(now);
    return death != nullptr ? death->hearings : 0;
}

Pulse GatewayNews::pulse(Instant now, GatewayName gateway) const {
    return upward_.at(now).gateway == gateway ? upward_.pulse : Pulse{.gateway = gateway};
}

}  // namespace punctual::mesh::old
