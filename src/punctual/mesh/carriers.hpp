#pragma once

#include <string_view>

#include "punctual/mesh/frame/message_list.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::mesh {

/// Reads the messages off a frame as its sender gives it to the radio, without any key: for figures, never for a
/// node's own use. Their times mean nothing. False if it is no frame for messages.
using ReadMessages = bool(const Frame& frame, MessageList& list);

/// For the frames of this one of `all_router_names()`.
ReadMessages& message_reader(std::string_view router);

}  // namespace punctual::mesh
