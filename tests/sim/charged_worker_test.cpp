#include "punctual/sim/charged_worker.hpp"

#include <gmock/gmock.h>

#include "sim/idle_process.hpp"

namespace punctual::sim {
namespace {

using testing::ElementsAre;

struct ChargedWork : testing::Test {
    void start(std::uint64_t steps) {
        worker.start([steps] { return steps; },
                     [this](Instant /*now*/) { finished.push_back(agenda.now().time_since_epoch()); });
    }

    Agenda agenda;
    IdleProcess process{agenda};
    ChargedWorker worker{agenda, process};
    std::vector<Duration> finished;
};

TEST_F(ChargedWork, TakesItsStepsTimeOneJobAfterAnother) {
    start(5'000'000);
    agenda.run_until(TrueTime{10ms});
    start(1);
    start(0);
    agenda.run_until(TrueTime{1s});
    EXPECT_THAT(finished, ElementsAre(50ms, 50ms + 1us, 50ms + 1us));
}

TEST_F(ChargedWork, StandsStillInAPause) {
    start(5'000'000);
    agenda.run_until(TrueTime{10ms});
    worker.set_paused(true);
    agenda.run_until(TrueTime{1s});
    worker.set_paused(false);
    agenda.run_until(TrueTime{2s});
    EXPECT_THAT(finished, ElementsAre(1040ms));
}

TEST_F(ChargedWork, IsLostWithItsProcess) {
    start(5'000'000);
    worker.forget();
    start(100'000);
    agenda.run_until(TrueTime{1s});
    EXPECT_THAT(finished, ElementsAre(1ms));
}

}  // namespace
}  // namespace punctual::sim
