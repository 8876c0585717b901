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

TEST(Loop, SeesALastDutyThatAHandlerBeginsThroughOnceThatHasReturned) {
    for (const bool stops : {true, false}) {
        Loop loop;
        bool returned = false;
        bool written = false;
        bool written_in_time = false;
        loop.post([&] {
            loop.post([&] { written = true; });
            loop.see_through([&] { return written_in_time = written; }, 1s);
            returned = true;
            if (stops) loop.stop();
        });
        stops ? loop.run() : void(loop.run_until([&] { return returned; }, 30s));
        EXPECT_TRUE(written_in_time);
    }
}

TEST(Loop, SeesALastDutyThroughThoughItsHandlerThenThrows) {
    for (const bool until : {true, false}) {
        Loop loop;
        bool written = false;
        loop.post([&] {
            loop.post([&] { written = true; });
            loop.see_through([&] { return written; }, 30s);
            throw std::invalid_argument("trip");
        });
        EXPECT_THROW(until ? void(loop.run_until([] { return false; }, 30s)) : loop.run(), std::invalid_argument);
        EXPECT_TRUE(written);
    }
}

TEST(Loop, EndsThoughEveryTickBeginsALastDutyThatCannotBeDone) {
    Loop loop;
    int turns = 0;
    const Ticker watchdog(loop, 1ms, [&] {
        if (++turns < 1000) loop.see_through([] { return false; }, 50ms);
        loop.stop();
    });
    loop.run();
    EXPECT_LT(turns, 100);
}

TEST(Loop, SeesThroughADutyThatBeginsDuringAnother) {
    Loop loop;
    int turns = 0;
    const Ticker work(loop, 1ms, [&] {
        if (++turns == 1) loop.see_through([&] { return turns == 4; }, 30s);
    });
    loop.see_through([&] { return turns >= 2; }, 30s);
    EXPECT_EQ(turns, 4);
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
