#pragma once

#include "punctual/mesh/frame/message.hpp"

// The order in which flows keep their room where air is short. It follows from what each message carries, so a source
// and every relay agree on it without any table.
namespace punctual::mesh {

/// Lower ones are served first. Each priority has three: control loops, single flows and newcomers. After all those
/// come heavy newcomers, and then the flows that have been given up.
using TrafficClass = std::uint8_t;
inline constexpr std::size_t traffic_class_bits = 4;
inline constexpr TrafficClass last_class = 13;

/// Flows are shed from the highest rank down. Within a class, bulky flows go first, since each frees the most air.
/// Flows that are alike are parted by their number. All flows of one loop and priority share a rank, and loops have the
/// same order at each relay, so an overload breaks few loops.
using FlowRank = std::uint16_t;
inline constexpr std::size_t flow_rank_bits = 11;
inline constexpr int ranks_per_class = 1 << (flow_rank_bits - traffic_class_bits);
inline constexpr FlowRank last_rank = (last_class + 1) * ranks_per_class - 1;

constexpr TrafficClass class_of(FlowRank rank) { return static_cast<TrafficClass>(rank / ranks_per_class); }

/// Of priority 0, of a control loop, or a proof of life.
bool is_vital(FlowRank rank);
/// Of priority 0 or of a control loop.
inline bool is_vital(const FlowSpec& flow) { return flow.priority == 0 || flow.loop != 0; }
/// Of such a flow. A proof says so by its priority.
bool is_vital(const Message& message);

FlowRank rank_of(const FlowSpec& flow, Tenure tenure, bool spare);
/// A proof of life has the first rank, since a whole lease rests on it. An `extra` one has its flow's.
FlowRank rank_of(const Message& message);

}  // namespace punctual::mesh
