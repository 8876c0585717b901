#pragma once

#include "punctual/wire/control.hpp"

namespace punctual::wire {

/// The first eight bytes of the SHA-256 of its encoding, lowest first.
CheckpointDigest digest_of(const Checkpoints& list);
CheckpointDigest digest_of_encoding(ByteView bytes);

}  // namespace punctual::wire
