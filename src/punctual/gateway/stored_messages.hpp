#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"

namespace punctual {

/// Visits every reading and receipt in the bytes of one log entry, for reading a disk back from outside its gateway.
/// Returns false, having visited nothing, if the entry is torn. One message may be in several entries.
bool for_each_stored_message(ByteView entry, const std::function<void(FlowId, Serial, const Payload&)>& visit);

/// A note with the name of every flow that a gateway has known, since a removed flow's rows stay.
inline constexpr const char* flow_names_note = "flow-names";
using FlowNames = std::map<FlowId, std::string>;

std::vector<std::uint8_t> to_flow_names_note(const FlowNames& names);
/// Empty if the note is damaged.
FlowNames flow_names_in(ByteView note);

}  // namespace punctual
