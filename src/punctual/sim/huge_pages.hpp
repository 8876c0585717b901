#pragma once

#include <cstddef>

namespace punctual::sim {

/// Asks for the heap that the main thread will take for so many devices to be in huge pages. A large plant's events
/// land all over its memory, and with small pages nearly each costs a walk of the page tables. It changes how this
/// whole process allocates. Memory that is never used costs nothing, and a refusal only costs time.
void prefer_huge_pages(std::size_t devices);

}  // namespace punctual::sim
