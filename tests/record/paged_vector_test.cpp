#include "punctual/record/paged_vector.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"

namespace punctual {
namespace {

TEST(PagedVector, AgreesWithAVectorFarPastWhatItHoldsInMemory) {
    Random random(1);
    std::vector<std::uint64_t> plain(1000);
    PagedVector<std::uint64_t> paged(1000);
    for (std::uint64_t i = 0; i < 500'000; ++i) {
        plain.push_back(i);
        paged.push_back(i);
        if (i % 7 != 0) continue;
        const std::size_t place = random.below(static_cast<std::uint32_t>(plain.size()));
        plain[place] += i;
        paged.edit(place) += i;
    }
    EXPECT_TRUE(std::ranges::equal(paged, plain));
}

}  // namespace
}  // namespace punctual
