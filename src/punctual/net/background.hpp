#pragma once

#include <functional>

namespace punctual::net {

/// Does work that may never end on a thread that nobody waits for. The thread takes no signal, so one that it raises,
/// as SIGPIPE, only makes its call fail. Returns false if the machine has no thread to spare.
bool in_background(std::function<void()> work);

}  // namespace punctual::net
