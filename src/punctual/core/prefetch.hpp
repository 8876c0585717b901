#pragma once

#include <cstddef>
#include <span>

// Hints to the processor, which change no result. In a large plant, the events of all the other radios, devices or
// flows push one's state out of the cache between two of its own. Misses that are asked for together overlap.
// GCC takes a function that only prefetches to have no effect, and drops the call unless it is inlined first.
namespace punctual {

[[gnu::always_inline]] inline void prefetch_bytes(std::span<const std::byte> bytes) {
    constexpr std::size_t cache_line = 64;
    for (std::size_t i = 0; i < bytes.size(); i += cache_line) __builtin_prefetch(&bytes[i]);
    if (!bytes.empty()) __builtin_prefetch(&bytes.back());
}

template <class Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
    prefetch_bytes(std::as_bytes(std::span(&object, 1)));
}

}  // namespace punctual
