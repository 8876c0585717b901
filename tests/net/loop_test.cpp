#include "punctual/net/loop.hpp"

#include <gtest/gtest.h>

namespace punctual::net {
namespace {

TEST(Loop, SeesALastDutyThroughStopsAndKeepsThem) {
    Loop loop;
    int turns = 0;
    const Ticker work(loop, 1ms, [&] {
        if (++turns == 2) loop.stop();
    });
    loop.stop();
    loop.see_through([&] { return turns == 4; }, 30s);
    EXPECT_EQ(turns, 4);
    EXPECT_TRUE(loop.stopped());
}

TEST(Loop, SeesALastDutyThroughExceptionsAndThrowsTheFirst) {
    Loop loop;
    int turns = 0;
    const Ticker work(loop, 1ms, [&] {
        if (++turns == 1) throw std::invalid_argument("first");
        throw std::runtime_error("later");
    });
    EXPECT_THROW(loop.see_through([&] { return turns == 4; }, 30s), std::invalid_argument);
    EXPECT_EQ(turns, 4);
}

}  // namespace
}  // namespace punctual::net
