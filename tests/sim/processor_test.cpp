#include "punctual/sim/processor.hpp"

#include <gmock/gmock.h>

#include <future>

#include "punctual/sim/cores.hpp"
#include "sim/idle_process.hpp"

namespace punctual::sim {
namespace {

using testing::ElementsAre;

/// Its parameter is the number of spare cores.
class Jobs : public testing::TestWithParam<std::size_t>, private WorkerHost {
protected:
    Jobs() { processor.attach(*this); }

    /// Tells of each millisecond but the last.
    static Job lasting(Duration charge) {
        return [charge](const JobProgress& progress) {
            for (Duration done{}; done < charge; done += 1ms) progress(done);
            return charge;
        };
    }

    Agenda agenda;
    IdleProcess process{agenda};
    Cores spare{GetParam()};
    Processor processor{agenda, process, &spare};
    std::vector<Duration> ends;

private:
    void on_job_done(Instant /*now*/) override { ends.push_back(agenda.now().time_since_epoch()); }
};

TEST_P(Jobs, EndInTurnAfterTheirChargesAndGetNoFurtherInAPause) {
    for (const Duration charge : {30ms, 0ms, 50ms}) processor.start(lasting(charge));
    agenda.at(TrueTime{40ms}, [&] { processor.on_paused(true); });
    agenda.at(TrueTime{140ms}, [&] { processor.on_paused(false); });
    agenda.run_until(TrueTime{1s});
    EXPECT_THAT(ends, ElementsAre(30ms, 30ms, 180ms));
}

TEST_P(Jobs, EndBeforeAllElseOfTheSameTime) {
    std::size_t ended_before = 0;
    agenda.at(TrueTime{30ms}, [&] { ended_before = ends.size(); });
    processor.start(lasting(30ms));
    agenda.run_until(TrueTime{1s});
    EXPECT_EQ(ended_before, 1);
}

TEST_P(Jobs, AreForgottenWithThePowerAndGiveTheirCoresBack) {
    processor.start(lasting(30ms));
    processor.lose_power();
    agenda.run_until(TrueTime{1s});
    EXPECT_THAT(ends, ElementsAre());
    std::size_t cores = 0;
    while (spare.try_lock()) ++cores;
    EXPECT_EQ(cores, GetParam());
}

INSTANTIATE_TEST_SUITE_P(WithSpareCores, Jobs, testing::Values(0, 1, 3));

using JobsOnAThread = Jobs;

TEST_P(JobsOnAThread, LetTimeGoOnForAsLongAsTheyHaveSaid) {
    std::promise<void> passed;
    processor.start([&](const JobProgress& progress) {
        progress(20ms);
        passed.get_future().wait();
        return Duration{30ms};
    });
    agenda.at(TrueTime{19ms}, [&] { passed.set_value(); });
    agenda.run_until(TrueTime{1s});
    EXPECT_THAT(ends, ElementsAre(30ms));
}

INSTANTIATE_TEST_SUITE_P(WithSpareCores, JobsOnAThread, testing::Values(1));

}  // namespace
}  // namespace punctual::sim
