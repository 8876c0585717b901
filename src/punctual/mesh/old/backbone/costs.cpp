#include "punctual/mesh/old/backbone/costs.hpp"

#include "punctual/mesh/old/access/channel_record.hpp"
#include "punctual/mesh/old/access/ticks.hpp"

namespace punctual::mesh::old {
namespace {

/// A link's appointments hold this many bits each, and the last of them is half empty on average.
constexpr double unfilled_slots = 0.55;
constexpr double appointment_bits = 844;
/// Where more fit in one, others fill what they leave.
constexpr double most_long_messages = 3;
/// A frame with one reading, with its assessment and acknowledgement.
constexpr double contended_ticks = 4.5;
/// A try by contention takes more than its own time from its receiver: it may fail, or spoil another.
constexpr double contention_weight = 1.8;
constexpr double strain_weight = 2;
constexpr double knee = 0.8;
constexpr double appointed_load = 1.2;
/// Bookings follow the planned load, which is seldom all there, and add so many of its deviations.
constexpr double booked_share = 0.8;
constexpr double booked_deviations = 0.43;
constexpr double scarce_booked_deviations = 0.47;
constexpr double channel_choice_db = 2.2;
/// For each reading, in ticks: a hop's delay, and a link that is always faded.
constexpr double hop_ticks = 8.8;
constexpr double appointed_outage_ticks = 130;
constexpr double contended_outage_ticks = 125;

/// Steep from the knee on, where a node has no room left for its leaves, its retries or a surprise.
double strain(double utilisation) {
    // Past all of a node's time it rises evenly, so that prices stay comparable.
    if (utilisation > 1) return strain(1) + strain_weight * ticks_per_cycle * 8 * (utilisation - 1);
    const double square = utilisation * utilisation;
    const double over = std::max(0.0, utilisation - knee);
    return strain_weight * ticks_per_cycle * (square * square + 6 * over * over);
}

double added_strain(double utilisation, double ticks) {
    return strain(utilisation + ticks / ticks_per_cycle) - strain(utilisation);
}

}  // namespace

double least_appointed_load() { return appointed_load; }

double room_taken(double bits) {
    const double in_a_frame = std::floor(appointment_bits / bits);
    return in_a_frame > most_long_messages ? bits : appointment_bits / std::max(in_a_frame, 1.0);
}

std::size_t bits_to_book(double load, bool scarce) {
    return static_cast<std::size_t>(
        reading_bits *
        (booked_share * load + (scarce ? scarce_booked_deviations : booked_deviations) * std::sqrt(load)));
}

double slots_filled(double load, bool last_hop) {
    return (last_hop ? last_hop_size : 1) * load * reading_bits / appointment_bits;
}

double ticks_taken(double load, bool last_hop) {
    if (load < least_appointed_load()) return contended_ticks * load;
    return std::max(1.0, unfilled_slots + slots_filled(load, last_hop)) * ticks_per_cycle / slots_per_cycle;
}

double ticks_contended(double load) { return contention_weight * contended_ticks * load; }

double link_cost(const Neighbour& parent, double load, double own_utilisation, double parents_utilisation) {
    const LinkEstimate& link = parent.link;
    const double sending = ticks_taken(load, parent.advert.rank == 0);
    const bool appointed = load >= least_appointed_load();
    const double receiving = appointed ? sending : ticks_contended(load);
    // An appointment has its pick of channels.
    const double outage =
        appointed ? outage_of(band_margin_db_of(parent) + channel_choice_db, link.samples()) : link.outage();
    return receiving + added_strain(parents_utilisation, receiving) + added_strain(own_utilisation, sending) +
           load * (hop_ticks + (appointed ? appointed_outage_ticks : contended_outage_ticks) * outage);
}

}  // namespace punctual::mesh::old
