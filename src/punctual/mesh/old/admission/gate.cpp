#include "punctual/mesh/old/admission/gate.hpp"

#include "punctual/mesh/old/admission/standing.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::uint8_t crowded_flag = 0x80;
/// A shed flow hears its parent only when it reports.
constexpr Duration word_life = 12s;
constexpr Duration alarm_memory = 3s;
/// Slower than any alarm.
constexpr Duration light_pace = 75ms;
/// The share of a node's time that failed tries take.
constexpr double crowded_waste = 0.01;
/// A gateway does not see the commands that fail further on. Its own failed tries show that they are too many.
constexpr double most_waste_per_radio = 0.165;
/// A node that is a tenth of its time over its limit for commands sheds as one where 40% of messages are late.
constexpr double reserve_weight = 4;

/// A device is jammed once busy channels and failed tries waste this much of its time, and this share of what its tries
/// on the air take. All that hear one another see that alike, whatever their paths, so the lowest priority goes first.
constexpr double least_jam = 0.03;
constexpr double jam_share = 0.9;
constexpr double jam_weight = 15;
/// A jam that has made nothing late for this long does no harm.
constexpr Duration lateness_memory = 5s;
constexpr Duration late_priority_memory = 1s;

/// A node that has not advertised for this long had no way up, and one with so many failures running has lost it.
constexpr Duration longest_advert_gap = 250ms;
constexpr int cut_off_failures = 6;
/// After a gateway's death, messages are late for want of a way, and not of room.
constexpr Duration failover_time = 3s;
/// Per millisecond: three flows in alarm.
constexpr double loaded_rate = 0.06;
constexpr double loaded_utilisation = 0.4;
/// Where the capacity is known, lateness that it does not explain is mostly from fades and moves, which shedding can't
/// cure.
constexpr double appointed_late_weight = 0.1;
/// A node that has carried no reading of the lowest priority for this long has none to shed.
constexpr Duration lowest_memory = 10s;

}  // namespace

void Gate::on_message(Instant now, const Message& message) {
    reserve_.on_message(now, message);
    if (!message.goes_down() && !message.is_spare()) intake_.on_message(now, message);
    if (!message.has_deadline() && message.kind != Kind::spare_reading) return;
    message.is_spare() ? spare_level_.on_message(now, lowest_priority) : level_.on_message(now, message.priority);
    if (message.is_spare()) {
        spare_.add(now, 1);
        level_.on_spare(now);
    } else {
        lowest_level_.on_message(now, message.priority);
        if (message.priority == lowest_priority && !message.goes_down()) lowest_until_ = now + lowest_memory;
    }
    if (std::exchange(last_flow_, message.flow) != message.flow) rivals_.add(now, 1);
}

bool Gate::yields(const Message& message) const {
    const double level = std::max(intake_.level(), ahead_);
    if (level == 0 || outlet_.capacity == 0 || !message.has_deadline() || message.goes_down()) return false;
    // One that still comes after its source has had time to hear belongs to a loop that stands higher.
    const double standing = standing_of(message);
    return standing < level && standing >= heeded_.value();
}

/// Shedding does nothing for a lone flow on a bad link, or for any while the way is lost.
bool Gate::is_loaded(Instant now, const Neighbour* parent) const {
    if (rivals_.at(now) >= loaded_rate) return true;
    return parent != nullptr && (ahead_ > 0 || parent->prospect.utilisation >= loaded_utilisation);
}

/// Readings that no longer come still count for a moment, which must not take the level on through the priorities
/// above.
double Gate::reserve_strain(Instant now) const {
    if (level_.value() >= band_of(reserve_.readings_priority()).to) return 0;
    return reserve_weight * reserve_.excess(now);
}

double Gate::jam_strain(Instant now) const {
    if (!heeds_jams_ || now < failing_over_until_ || now > late_at_ + lateness_memory) return 0;
    return jam_weight * std::max(0.0, wasted_ms_.at(now) - least_jam - jam_share * tried_ms_.at(now));
}

void Gate::note_lateness(Instant now) {
    if (late_.promised == 0) return;
    late_at_ = now;
    if (late_.priority > late_priority_ && now < late_priority_at_ + late_priority_memory) return;
    late_priority_ = late_.priority;
    late_priority_at_ = now;
}

/// Lateness stops no flow that ranks above the late messages. At a node with little traffic, it comes of others' load,
/// which may have any priority. So their own priority is stopped there only once the parent stops it.
double Gate::ceiling(Instant now, const Neighbour* parent) const {
    const Band late = band_of(late_priority_);
    // A gateway's failed tries have no priority.
    if (parent == nullptr) return now < late_at_ + lateness_memory ? late.to : highest_level;
    const bool own_too = late_priority_ == lowest_priority || rivals_.at(now) >= loaded_rate || ahead_ > late.from;
    return std::max(own_too ? late.to : late.from,
                    reserve_strain(now) > 0 ? band_of(reserve_.readings_priority()).to : 0);
}

void Gate::on_news(Instant now, bool gateway_died) {
    if (!std::exchange(gateway_died_, gateway_died) && gateway_died) failing_over_until_ = now + failover_time;
}

void Gate::advertise(Instant now, const Neighbour* parent, RouterState& state) {
    const bool told_lately = parent != nullptr && parent->heard_at > now - word_life;
    const RouterState told = told_lately ? parent->advert.state : RouterState{};
    ahead_ = told[2];
    const bool appointed = outlet_.capacity > 0;
    // What was late for want of an appointment is no measure of what fits in one.
    if (!std::exchange(appointed_, appointed) && appointed) level_.forget();
    // Tries by contention say nothing of a link with appointments.
    const bool cut_off = now - std::exchange(advertised_at_, now) > longest_advert_gap ||
                         (parent != nullptr && !appointed && parent->link.failures() >= cut_off_failures);
    note_lateness(now);
    const bool loaded = is_loaded(now, parent) || (parent != nullptr && jam_strain(now) > 0);
    const bool for_load = loaded && !cut_off && now >= failing_over_until_;
    intake_.follow(now, for_load ? outlet_ : Intake::Outlet{outlet_.capacity}, ahead_);
    if (const Late late = std::exchange(late_, {}); for_load && !grows_) {
        level_.on_late(now, (appointed ? appointed_late_weight : 1) * static_cast<double>(late.promised));
        if (appointed && late.priority < lowest_priority && now < lowest_until_ && rivals_.at(now) >= loaded_rate)
            lowest_level_.on_late(now, static_cast<double>(late.promised));
        // A few spare readings take only the room that an appointment has left, and crowd nobody out.
        const bool few = appointed && spare_.at(now) < loaded_rate;
        spare_level_.on_late(now, few ? 0 : static_cast<double>(late.spare));
    }
    spare_level_.follow(now, 0, loaded);
    lowest_level_.follow(now, 0, loaded, band_of(lowest_priority).to);
    const double waste = wasted_ms_.at(now);
    // Under a backbone, readings keep to their appointments, and shedding them would spare a gateway no failed try.
    const double gateway_strain = heeds_jams_ ? waste - most_waste_per_radio * static_cast<double>(radios_) : 0;
    const double commands_strain = parent != nullptr ? reserve_strain(now) : std::max(0.0, gateway_strain);
    level_.follow(now, commands_strain + (parent != nullptr && !cut_off ? jam_strain(now) : 0), loaded,
                  ceiling(now, parent));
    told_intake_ = grows_ ? std::min(told_intake_, intake_.level()) : intake_.level();
    heeded_.follow(now, path_level());
    crowded_ = (told[0] & crowded_flag) != 0 || waste >= crowded_waste || now < alarm_until_ || is_busy();
    state[0] |= crowded_ ? crowded_flag : 0;
    state[2] = static_cast<std::uint8_t>(path_level());
}

bool Gate::is_shed(Instant now, const FlowSpec& flow, Offered offered) {
    if (offered.pace < flow.period * 3 / 4) alarm_until_ = now + alarm_memory;
    // Stopping it would make no room worth having for other spare flows, so it gives way only to promises.
    const bool harmless = offered.spare && offered.pace > light_pace;
    const double standing = harmless ? spare_band.to : standing_of(flow, offered.spare);
    return shedding_.is_shed(now, flow.id, standing, path_level(), harmless);
}

/// Spare flows that crowd one another out pass no trial, so some must stop. That never sheds a flow with a promise.
double Gate::path_level() const {
    const double spare_shed = std::min(1.0, spare_level_.value() / band_of(lowest_priority).to);
    return std::max({level_.value(), lowest_level_.value(), told_intake_, spare_shed * spare_band.to, ahead_});
}

bool Gate::has_room(FlowId flow) const { return level_.value() <= standing_of({.id = flow}, true); }

}  // namespace punctual::mesh::old
