#include "punctual/mesh/backbone/costs.hpp"

#include "punctual/mesh/access/channel_record.hpp"
#include "punctual/mesh/access/ticks.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

constexpr double ticks_per_bit = 1.0 / (bytes_per_tick * byte_bits);
/// An appointment's header, acknowledgement and turns, and the bits that it holds at most.
constexpr double appointment_ticks = 3.4;
constexpr double appointment_bits = 844;
/// A frame with one reading, with its assessment and acknowledgement.
constexpr double contended_ticks = 4.5;

/// Steep from 70% on, where a node has no room left for its leaves, its retries or a surprise.
double strain(double utilisation) {
    // Past all of a node's time it rises evenly, so that prices stay comparable.
    if (utilisation > 1) return strain(1) + KNOB(ALPHA, 1.19) * ticks_per_cycle * 8 * (utilisation - 1);
    const double square = utilisation * utilisation;
    const double over = std::max(0.0, utilisation - KNOB(KNEE, 0.726));
    return KNOB(ALPHA, 1.19) * ticks_per_cycle * (square * square + 6 * over * over);
}

double added_strain(double utilisation, double ticks) {
    return strain(utilisation + ticks / ticks_per_cycle) - strain(utilisation);
}

}  // namespace

double least_appointed_load() { return KNOB(THETA, 1.13); }

std::size_t bits_to_book(double load, bool scarce) {
    return static_cast<std::size_t>(reading_bits * (KNOB(OVER, 1.04) * load + (scarce ? KNOB(KSDS, 0.465) : KNOB(KSD, 0.62)) * std::sqrt(load)));
}

double ticks_taken(double load, bool last_hop) {
    if (load < least_appointed_load()) return contended_ticks * load;
    const double bits = (last_hop ? last_hop_size : 1) * static_cast<double>(bits_to_book(load, false));
    return std::max(1.0, bits / appointment_bits) * appointment_ticks + std::max(bits, 250.0) * ticks_per_bit;
}

double ticks_contended(double load) { return KNOB(CONT, 1.92) * contended_ticks * load; }

double link_cost(const Neighbour& parent, double load, double own_utilisation, double parents_utilisation) {
    const LinkEstimate& link = parent.link;
    const double sending = ticks_taken(load, parent.advert.rank == 0);
    const bool appointed = load >= least_appointed_load();
    const double receiving = appointed ? sending : ticks_contended(load);
    // An appointment has its pick of channels.
    const double outage = appointed ? outage_of(band_margin_db_of(parent) + KNOB(PICK, 3.0), link.samples()) : link.outage();
    return receiving + added_strain(parents_utilisation, receiving) + added_strain(own_utilisation, sending) +
           load * (KNOB(HOP, 11.2) + (appointed ? KNOB(WFS, 77.0) : KNOB(WFC, 58.8)) * outage);
}

}  // namespace punctual::mesh
