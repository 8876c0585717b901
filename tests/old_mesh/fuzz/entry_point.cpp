#include "old_mesh/fuzz_input.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    punctual::mesh::old::feed_fuzz_input({data, size});
    return 0;
}
