#pragma once

#include "punctual/core/bytes.hpp"

namespace punctual::mesh::old {

/// What one piece of a fuzzer's input does.
enum class Step : std::uint8_t {
    packet,
    raw_frame,
    wait,
    open,
    close,
    reading,
    command,
    answer,
    serve,
    restart,
    count
};

struct FuzzTally {
    std::size_t packets = 0;  ///< That were well formed, and so were sealed and handed in.
    std::size_t arrivals = 0;
    std::size_t commands = 0;
};

/// The input is two bytes that choose the hardware and router, then a row of pieces: a step's number, a length and that
/// many bytes. They drive a device, a gateway, and neighbours that hold every key and say anything. Throws
/// std::logic_error when an invariant of the mesh or of the Rig breaks.
FuzzTally feed_fuzz_input(ByteView input);

}  // namespace punctual::mesh::old
