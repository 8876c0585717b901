#include "punctual/wire/checkpoint_digest.hpp"

#include <nettle/sha2.h>

#include <array>

#include "punctual/wire/codec.hpp"

namespace punctual::wire {

CheckpointDigest digest_of(const Checkpoints& list) {
    const Buffer bytes = encoded(list.checkpoints);
    sha256_ctx context{};
    sha256_init(&context);
    sha256_update(&context, bytes.size(), bytes.data());
    std::array<std::uint8_t, sizeof(CheckpointDigest)> first{};
    sha256_digest(&context, first.size(), first.data());
    return ByteReader(first).take_uint(first.size());
}

}  // namespace punctual::wire
