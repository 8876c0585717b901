#include "punctual/live/gateway/job_thread.hpp"

#include <gmock/gmock.h>

#include <thread>

namespace punctual::live::job_thread_test {
namespace {

using testing::ElementsAre;

constexpr Duration patience = 30s;

struct JobThreadTest : testing::Test {
    /// It notes its number in `ran`, once the gate is open.
    Job job(int number) {
        return [this, number](const JobProgress& /*progress*/) {
            EXPECT_NE(std::this_thread::get_id(), loop_thread);
            opened.wait();
            ran.push_back(number);
            return 0us;
        };
    }

    const std::thread::id loop_thread = std::this_thread::get_id();
    std::promise<void> gate;
    std::shared_future<void> opened = gate.get_future();
    std::vector<int> ran;
    int done = 0;
    net::Loop loop;
    JobThread jobs{loop, [this] {
                       EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                       ++done;
                   }};
};

TEST_F(JobThreadTest, RunsJobsInOrderWhileTheLoopGoesOn) {
    for (const int number : {1, 2, 3}) jobs.start(job(number));
    loop.post([this] {
        EXPECT_EQ(done, 0);
        gate.set_value();
    });
    ASSERT_TRUE(loop.run_until([this] { return done == 3; }, patience));
    EXPECT_THAT(ran, ElementsAre(1, 2, 3));
    EXPECT_TRUE(jobs.idle());
}

TEST_F(JobThreadTest, BeginsNoJobWhileItIsHeld) {
    jobs.start(job(1));
    jobs.start(job(2));
    jobs.hold(true);
    EXPECT_FALSE(jobs.idle());
    gate.set_value();
    ASSERT_TRUE(loop.run_until([this] { return jobs.idle(); }, patience));
    jobs.start(job(3));
    EXPECT_TRUE(jobs.idle());
    EXPECT_THAT(ran, ElementsAre(1));

    jobs.hold(false);
    ASSERT_TRUE(loop.run_until([this] { return done == 3; }, patience));
    EXPECT_THAT(ran, ElementsAre(1, 2, 3));
}

TEST_F(JobThreadTest, PassesOnWhatAJobThrows) {
    jobs.start([](const JobProgress& /*progress*/) -> Duration { throw std::logic_error("a broken invariant"); });
    EXPECT_THROW(loop.run_until([] { return false; }, patience), std::logic_error);
    EXPECT_EQ(done, 0);
}

}  // namespace
}  // namespace punctual::live::job_thread_test
