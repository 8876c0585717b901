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
    level_.on_late(now, static_cast<double>(std::exchange(late_, 0)) * (parent == nullptr ? KNOB(GWW, 1) : 1));
    level_.follow(now, ahead_, loaded, KNOB(RESW, 2) * reserve_.excess(now, place.busy) + KNOB(WASTEW, 0) * wasted_ms_.at(now));
    crowded_ = (told[0] & crowded_flag) != 0 || wasted_ms_.at(now) >= crowded_waste || now < alarm_until_ || is_busy();
    state[0] |= crowded_ ? crowded_flag : 0;
    state[2] = static_cast<std::uint8_t>(path_level());
}

bool Gate::is_shed(Instant now, const FlowSpec& flow, Offered offered, int hops, Duration bound) {
    if (offered.pace < flow.period * 3 / 4) alarm_until_ = now + alarm_memory;
    const double ease = KNOB(BYB, 0) ? std::clamp(1.4 - to_ms(bound) / to_ms(flow.deadline), 0.0, 1.0) : std::pow(0.5, (hops - 1) * KNOB(HOPMS, 40) / to_ms(flow.deadline));
    const double w = flow.loop != 0 ? 0 : KNOB(EASE, 0);
    const double standing = (offered.spare ? spare_band : band_of(flow.priority)).at((1 - w) * lot_of(flow) + w * ease);
    return shedding_.is_shed(now, flow.id, standing, path_level());
}

Duration Gate::handicap(const Message& message) const {
    if (!message.has_deadline()) return 0ms;
    const double standing = standing_of({.id = message.flow, .priority = message.priority}, false);
    const double x = KNOB(X0, 100) + KNOB(X1, 100) * std::min(1.0, level_.value() / KNOB(XL, 8));
    const double pivot = message.goes_down() ? 255 : KNOB(PIVOT, 150);
    return from_ms(x * (pivot - standing) / 96);
}

bool Gate::has_room(FlowId flow) const { return level_.value() <= standing_of({.id = flow}, true); }

}  // namespace punctual::mesh
