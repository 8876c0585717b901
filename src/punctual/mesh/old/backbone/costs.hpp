#pragma once

#include "punctual/mesh/old/link/neighbours.hpp"

// What a link costs the mesh, in ticks a cycle. Loads are in usual readings a cycle. Each node takes the parent through
// which its load adds least to the sum of these, so every move lowers that sum, and the tree settles.
namespace punctual::mesh::old {

/// A usual reading with its share of a frame's forms.
inline constexpr double reading_bits = 97;
/// What is left of that on the hop to a gateway, where most tags are merged.
inline constexpr double last_hop_size = 0.72;

/// From this load on, a link is worth an appointment.
double least_appointed_load();
/// The bits of appointment that a message of this size uses up. Long ones leave the rest of a frame empty.
double room_taken(double bits);
/// The bits of appointment that a load needs. Where the parent's time is `scarce`, its peaks get less room.
std::size_t bits_to_book(double load, bool scarce);
/// How many appointments a load would fill.
double slots_filled(double load, bool last_hop = false);
/// What a link takes from each of its ends.
double ticks_taken(double load, bool last_hop = false);
/// What contending senders take from their receiver.
double ticks_contended(double load);

/// Both utilisations are without this link.
double link_cost(const Neighbour& parent, double load, double own_utilisation, double parents_utilisation);

}  // namespace punctual::mesh::old
