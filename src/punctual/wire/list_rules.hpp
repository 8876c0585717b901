#pragma once

#include "punctual/values/payload_format.hpp"

// The rules for lists that are to be put in force. `check`, `provision`, `run`, `apply` and `propose` all go by them,
// and so does a gateway that is offered lists. Each function says what is wrong first, and gives nothing if all is
// well.
//
// The plant's loader finds most of the same mistakes sooner, all at once and with their lines.
namespace punctual {

/// Lists that pass can be stored, sent in one message and read back, by this release and by 0.3.0.
std::string flaw_in(const Directory& lists);
/// The same for lists that lack the past of those that they follow.
std::string flaw_in(Directory next, const Directory& in_force);
/// Of one flow's own row.
std::string flaw_in(const FlowEntry& flow, const PayloadFormat& format);
/// Only whether they are too large.
std::string flaw_in_size(const Directory& lists);

}  // namespace punctual
