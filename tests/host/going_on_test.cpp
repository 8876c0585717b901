// A process goes on whatever becomes of its log, its terminal or one of its handlers.
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "punctual/host/host_clock.hpp"
#include "punctual/host/log_line.hpp"

namespace punctual::host {
namespace {

using testing::ExitedWithCode;

/// Makes standard error a pipe, and gives its other end. A process that hangs is ended.
int log_to_pipe() {
    alarm(30);
    std::array<int, 2> ends{};
    if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) std::abort();
    return ends[0];
}

void log_to_nobody() {
    std::signal(SIGPIPE, SIG_DFL);
    close(log_to_pipe());
    log_line("lost");
    flush_log();
    std::_Exit(0);
}

void log_to_a_stalled_reader() {
    const int reader = log_to_pipe();
    for (int i = 0; i < 10'000; ++i) log_line(std::string(200, 'x'));
    std::string text;
    for (char letter = 0; !text.ends_with("lines of this log were dropped\n") && read(reader, &letter, 1) == 1;)
        text += letter;
    std::_Exit(text.size() < 2'000'000 ? 0 : 1);
}

void hang_up(bool ignored) {
    std::signal(SIGHUP, ignored ? SIG_IGN : SIG_DFL);
    net::Loop loop;
    loop.stop_on_signals();
    std::raise(SIGHUP);
    loop.poll();
    std::_Exit(loop.stopped() ? 1 : 0);
}

TEST(LogDeathTest, AReaderThatHasGoneEndsNothing) { EXPECT_EXIT(log_to_nobody(), ExitedWithCode(0), ""); }

TEST(LogDeathTest, AStalledReaderHoldsUpNothingAndIsToldWhatItMissed) {
    EXPECT_EXIT(log_to_a_stalled_reader(), ExitedWithCode(0), "");
}

TEST(HangUpDeathTest, StopsTheLoopUnlessItWasIgnored) {
    EXPECT_EXIT(hang_up(false), ExitedWithCode(1), "");
    EXPECT_EXIT(hang_up(true), ExitedWithCode(0), "");
}

TEST(Waker, WakesItsLogicAgainAfterThatHasThrown) {
    net::Loop loop;
    int wakeups = 0;
    Waker waker(loop, machine_clock(),
                {[&] { return wakeups < 3 ? Instant{} : never; },
                 [&](Instant /*now*/) {
                     if (++wakeups == 2) throw std::runtime_error("once");
                 }});
    waker.settle();
    EXPECT_THROW(loop.run_until([] { return false; }, 30s), std::runtime_error);
    EXPECT_TRUE(loop.run_until([&] { return wakeups == 3; }, 30s));
}

}  // namespace
}  // namespace punctual::host
