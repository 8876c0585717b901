#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace punctual {

/// The seed of a test's own run: 1, unless PUNCTUAL_SEED gives another.
inline std::uint64_t first_seed() {
    const char* given = std::getenv("PUNCTUAL_SEED");  // NOLINT(concurrency-mt-unsafe): no test sets a variable.
    return given != nullptr ? std::stoull(given) : 1;
}

}  // namespace punctual
