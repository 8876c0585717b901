#include "punctual/mesh/admission/gate.hpp"

#include "punctual/mesh/admission/standing.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

constexpr std::uint8_t crowded_flag = 0x80;
/// A shed flow hears its parent only when it reports.
constexpr Duration word_life = 12s;
constexpr Duration alarm_memory = 3s;
/// The share of a node's time that failed tries take.
constexpr double crowded_waste = 0.01;

}  // namespace

void Gate::on_message(Instant now, const Message& message) {
    reserve_.on_message(now, message);
    if (message.has_deadline()) level_.on_message(now);
}

void Gate::advertise(Instant now, const Neighbour* parent, const BackbonePlace& place, RouterState& state) {
    const RouterState told = parent != nullptr && now - parent->heard_at < word_life ? parent->advert.state : RouterState{};
    ahead_ = told[2];
    const bool cut_off = now - std::exchange(advertised_at_, now) > 250ms || (parent != nullptr && parent->link.failures() >= KNOB(CUT, 6));
    const bool loaded = level_.rate(now) >= KNOB(LOADR, 80) || (parent != nullptr && (ahead_ > 0 || parent->prospect.utilisation >= KNOB(LOADU, 0.5)));
    if (cut_off || !loaded) late_ = 0;
    level_.on_late(now, static_cast<double>(std::exchange(late_, 0)));
    level_.follow(now, ahead_, loaded, parent != nullptr ? KNOB(RESW, 4) * reserve_.excess(now, place.busy) : KNOB(GWASTE, 1) * std::max(0.0, wasted_ms_.at(now) - KNOB(GW0, 0.12)));
    crowded_ = (told[0] & crowded_flag) != 0 || wasted_ms_.at(now) >= crowded_waste || now < alarm_until_ || is_busy();
    state[0] |= crowded_ ? crowded_flag : 0;
    state[2] = static_cast<std::uint8_t>(path_level());
}

bool Gate::is_shed(Instant now, const FlowSpec& flow, Offered offered) {
    if (offered.pace < flow.period * 3 / 4) alarm_until_ = now + alarm_memory;
    return shedding_.is_shed(now, flow.id, standing_of(flow, offered.spare), path_level());
}

bool Gate::has_room(FlowId flow) const { return level_.value() <= standing_of({.id = flow}, true); }

}  // namespace punctual::mesh
