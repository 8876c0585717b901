#pragma once

#include <cstddef>

namespace punctual {

/// The bytes that `new` has given and `delete` has not taken back. This program replaces both to count them.
std::size_t heap_bytes();
/// How often `new` has been called.
std::size_t heap_allocations();

}  // namespace punctual
