#pragma once

#include "punctual/wire/control.hpp"

namespace punctual::wire {

/// The first eight bytes of the SHA-256 of its checkpoints as they are stored, lowest first. Both ends of a link work
/// it out, so it must never cover a field that an earlier release would skip.
CheckpointDigest digest_of(const Checkpoints& list);

}  // namespace punctual::wire
