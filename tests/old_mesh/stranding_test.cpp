#include "punctual/mesh/old/graph/stranding.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::old {
namespace {

constexpr Instant start{1h};

bool holds_after_silences(Duration gap, double margin_db) {
    Stranding stranding;
    stranding.on_silence(start, margin_db);
    stranding.on_silence(start + gap, margin_db);
    return stranding.holds(start + gap + 1min);
}

TEST(Stranding, BeginsWithAWeakLinksSecondSilenceInAMinute) { EXPECT_TRUE(holds_after_silences(30s, 6)); }

TEST(Stranding, IsNotShownByOneFadeOrRareOnesOrAStrongLink) {
    EXPECT_FALSE(holds_after_silences(1s, 6));
    EXPECT_FALSE(holds_after_silences(90s, 6));
    EXPECT_FALSE(holds_after_silences(30s, 15));
}

}  // namespace
}  // namespace punctual::mesh::old
