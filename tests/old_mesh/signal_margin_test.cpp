#include "punctual/mesh/old/link/signal_margin.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::old {
namespace {

TEST(SignalMargin, IsWithinADbOfTheTruthDownToTheSensitivity) {
    for (int tenths = 0; tenths < 400; ++tenths) {
        const double margin_db = tenths / 10.0;
        const double rssi_dbm = std::round(10 * std::log10(std::pow(10, (margin_db - 97) / 10) + std::pow(10, -9.8)));
        EXPECT_NEAR(signal_margin_db(rssi_dbm, -97), margin_db, 1) << rssi_dbm;
    }
    EXPECT_EQ(signal_margin_db(-110, -97), 0);
}

}  // namespace
}  // namespace punctual::mesh::old
