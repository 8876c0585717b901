#include "punctual/air/counters.hpp"

namespace punctual {

std::string_view name(TryFate fate) {
    static constexpr std::array names{
        "succeeded", "receiver_off", "receiver_sending", "receiver_turning", "other_channel", "locked_on_other",
        "too_weak",  "bit_errors",   "receiver_left",    "dropped",          "ack_lost",
    };
    static_assert(names.size() == number(TryFate::count));
    return names.at(number(fate));
}

double AirCounters::control_airtime_share() const {
    const Duration all = message_airtime + control_airtime;
    return all > 0us ? to_seconds(control_airtime) / to_seconds(all) : 0;
}

double AirCounters::upkeep_airtime_share() const {
    const Duration all = message_airtime + control_airtime;
    return all > 0us ? to_seconds(all - traffic_airtime) / to_seconds(all) : 0;
}

AirCounters operator-(AirCounters later, const AirCounters& earlier) {
    later.frames -= earlier.frames;
    later.acks -= earlier.acks;
    later.message_frames -= earlier.message_frames;
    later.message_airtime -= earlier.message_airtime;
    later.control_airtime -= earlier.control_airtime;
    later.traffic_airtime -= earlier.traffic_airtime;
    later.message_bytes -= earlier.message_bytes;
    later.piggybacked_bytes -= earlier.piggybacked_bytes;
    later.control_bytes -= earlier.control_bytes;
    later.assessments -= earlier.assessments;
    later.busy_assessments -= earlier.busy_assessments;
    later.access_failures -= earlier.access_failures;
    for (std::size_t fate = 0; fate < later.to_gateways.size(); ++fate) {
        later.to_gateways[fate] -= earlier.to_gateways[fate];
        later.to_devices[fate] -= earlier.to_devices[fate];
    }
    return later;
}

}  // namespace punctual
