#include "join/fuzz_input.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    punctual::mesh::feed_join_input({data, size});
    return 0;
}
