#pragma once

#include <cstdint>

namespace punctual {

/// What a log's entries take in its store.
struct LogSize {
    std::uint64_t bytes = 0;
    std::uint64_t emptied = 0;  ///< Of those, in segments that damage has left without a batch.
    std::uint64_t to_pack = 0;  ///< Of the rest, in segments that the store is about to make smaller.

    /// What the rows will take at least, once the store has packed them. Only this may cost a row its place.
    [[nodiscard]] std::uint64_t sure() const { return bytes - to_pack - emptied; }
};

}  // namespace punctual
