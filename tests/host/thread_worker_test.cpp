#include "punctual/host/thread_worker.hpp"

#include <gmock/gmock.h>

namespace punctual::host {
namespace {

constexpr Duration patience = 30s;

struct ThreadWork : testing::Test {
    void start(
        int name, Worker::Job job = [] { return 1; }) {
        worker->start(std::move(job), [this, name](Instant /*now*/) {
            EXPECT_TRUE(waker.inside());
            finished.push_back(name);
        });
    }

    net::Loop loop;
    Waker waker{loop, machine_clock(), {[] { return never; }}};
    std::optional<ThreadWorker> worker{std::in_place, waker};
    std::vector<int> finished;
};

TEST_F(ThreadWork, LeavesTheLoopFreeAndEndsInOrder) {
    std::promise<void> go;
    start(1, [&] { return go.get_future().wait(), 1; });
    start(2);
    loop.run_until([] { return false; }, 20ms);
    EXPECT_THAT(finished, testing::IsEmpty());
    go.set_value();
    loop.run_until([&] { return finished.size() == 2; }, patience);
    EXPECT_THAT(finished, testing::ElementsAre(1, 2));
}

TEST_F(ThreadWork, BecomesIdleOnceClosed) {
    start(1);
    start(2);
    worker->close();
    EXPECT_TRUE(loop.run_until([&] { return worker->idle(); }, patience));
    EXPECT_THAT(finished, testing::ElementsAre(1));
}

TEST_F(ThreadWork, IsNotHeardOfAfterItsWorkerHasGone) {
    start(1);
    worker.reset();
    loop.poll();
    EXPECT_THAT(finished, testing::IsEmpty());
}

TEST_F(ThreadWork, ThatThrowsEndsTheLoop) {
    start(1, []() -> int { throw std::range_error("no plan"); });
    EXPECT_THROW(loop.run_until([] { return false; }, patience), std::range_error);
}

}  // namespace
}  // namespace punctual::host
