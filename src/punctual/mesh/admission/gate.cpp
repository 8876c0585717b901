#include "punctual/mesh/admission/gate.hpp"

#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

constexpr double waste_unit = 0.02;
constexpr std::uint8_t flag = 0x80;
constexpr Duration hearsay_memory = 5s;
constexpr Duration alarm_word_life = 3s;
constexpr double busy_waste = 0.1;
constexpr double crowded_waste = 0.01;
/// A node that is busy for 60% of its time then sheds as one that wastes all of it.
constexpr double reserve_weight = 10;
constexpr double usual_waste_gain = 0.03;

}  // namespace

void Gate::on_message(Instant now, const Message& message) {
    reserve_.on_message(now, message);
    if (message.has_deadline() && !message.goes_down()) strain_.on_reading();
}

void Gate::advertise(const Outlook& outlook, RouterState& state) {
    const Instant now = outlook.now;
    const Way& way = outlook.ways.front();
    if (outlook.gateway_died) home_.on_death();
    if (home_.follow(now, way.advert.pulse.gateway, way.advert.hops + 1)) {
        strain_ = {};
        congestion_.forget();
        shedding_.on_better_path(now);
    }
    const RouterState& told = way.advert.state;
    // What was said long ago must not keep a flow shed.
    const double ahead = (told[2] & ~flag) * waste_unit / (1 + to_ms(now - way.next->heard_at) / to_ms(hearsay_memory));
    const double waste = ahead + wasted_ms_.at(now) * strain_.weight(now, in_alarm(now)) + KNOB(RESW, reserve_weight) * reserve_.excess(now);
    usual_waste_ += usual_waste_gain * (waste - usual_waste_);
    const bool alarm = now < own_alarm_until_ || ((told[0] & flag) != 0 && now - way.next->heard_at < alarm_word_life);
    if (alarm) congestion_.on_alarm(now);
    congestion_.observe(now, waste, (told[2] & flag) != 0);
    state[0] |= alarm ? flag : 0;
    state[2] = static_cast<std::uint8_t>(std::min(waste / waste_unit + 0.5, flag - 1.0)) | (congestion_.overloaded() ? flag : 0);
}

bool Gate::is_shed(Instant now, const FlowSpec& flow, Offered offered, Duration bound) {
    if (offered.pace < flow.period * 3 / 4) own_alarm_until_ = now + alarm_word_life;
    if (KNOB(NOSHED, 0)) return false;
    return shedding_.is_shed(now, {flow, offered.pace, offered.spare, bound, congestion_, home_.is_away(), home_.is_evacuated()});
}

bool Gate::is_crowded() const { return usual_waste_ >= crowded_waste; }

bool Gate::is_busy() const { return congestion_.passing_waste() > busy_waste; }

}  // namespace punctual::mesh
