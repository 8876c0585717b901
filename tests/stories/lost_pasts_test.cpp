// What no scenario file can do to a gateway's folder, under the swarm's check of the history.
#include "punctual/swarm/lost_pasts.hpp"

#include "stories/story.hpp"

namespace punctual {
namespace {

using Kind = swarm::FolderFault::Kind;

class LostPast : public Story {
protected:
    LostPast() {
        two_gateways();
        gateway(0, 0);
        for (int i = 0; i < 6; ++i) flow(0.9, 0.05 * i, fast_reading);
        for (Duration at = 20s; at < 70s; at += 700ms) trial.history_queries.push_back(at);
    }

    void stop(std::size_t index, Duration at, Duration lasts) { swarm::stop_gateway(trial, index, at, lasts, true); }
    void back_up(std::size_t index, Duration at) {
        stop(index, at, 1s);
        trial.folder_faults.push_back({Kind::backed_up, at + 500ms, index});
    }
    /// With no backup, that is a new machine.
    void restore(std::size_t index, Duration at) {
        stop(index, at, 4s);
        trial.folder_faults.push_back({Kind::rolled_back, at + 2s, index});
    }

    /// Gives how many answers warned. No missing warning is excused.
    std::uint64_t play() {
        begin(83s);
        return finish();
    }
    std::uint64_t finish() {
        const swarm::Outcome outcome = run().finish();
        EXPECT_EQ(outcome.failures.text().find("history_"), std::string::npos) << outcome.failures.text();
        EXPECT_EQ(outcome.tally.at("trials_excused_unwitnessed"), 0);
        return outcome.tally.at("history_answers_unsure");
    }
};

TEST_F(LostPast, OneFolderAfterAnotherIsPutBackAndEveryAnswerIsWhole) {
    for (std::size_t index = 0; index < 3; ++index) back_up(index, 10s + index * 3s);
    for (std::size_t index = 0; index < 3; ++index) restore(index, 25s + index * 15s);
    EXPECT_EQ(play(), 0);
}

TEST_F(LostPast, OfTwoRestoredFoldersIsReported) {
    for (std::size_t index = 0; index < 2; ++index) back_up(index, 10s + index * 3s);
    stop(2, 25s, 30s);
    for (std::size_t index = 0; index < 2; ++index) restore(index, 40s);
    EXPECT_GT(play(), 0);
}

TEST_F(LostPast, OfTwoNewMachinesIsReported) {
    stop(2, 25s, 30s);
    for (std::size_t index = 0; index < 2; ++index) restore(index, 40s);
    EXPECT_GT(play(), 0);
}

// The controller tells them of their old stores at once, but each tells the others of its loss only after a sync.
TEST_F(LostPast, OfEveryGatewayIsReportedWhileTheNewDisksAreSlowToSync) {
    for (std::size_t index = 0; index < 3; ++index) {
        stop(index, 40s, 4s);
        trial.folder_faults.push_back({Kind::new_machine, 42s, index});
    }
    happens(43s, 10s, event::SlowDisk{{0, 1, 2}, 350ms});
    trial.history_queries.clear();
    for (Duration at = 44s; at < 50s; at += 50ms) trial.history_queries.push_back(at);
    EXPECT_GT(play(), 0);
}

TEST_F(LostPast, OfADamagedDiskAndANewOneIsReported) {
    stop(2, 5s, 45s);
    stop(0, 40s, 1s);
    // It damages no entry itself, and tells the checkers of those below.
    trial.folder_faults.push_back({Kind::damaged, 40'500ms, 0});
    restore(1, 39s);
    sim::Simulation& simulation = begin(83s);
    simulation.at(TrueTime{40'500ms}, [&disk = simulation.gateway(0).disk()] {
        for (LogPosition position = 1500; position < 2500; ++position) disk.damage(position);
    });
    EXPECT_GT(finish(), 0);
}

TEST_F(LostPast, ThatWasTrimmedIsReportedByTheMachinesThatComeAfter) {
    trial.options.gateway.retention.age = 5s;
    for (std::size_t index = 0; index < 3; ++index) restore(index, 52s + index * 8s);
    EXPECT_GT(play(), 0);
}

TEST_F(LostPast, IsNotMadeByOneOfTwoClocksThatStepsAMonth) {
    stop(2, 5s, 70s);
    happens(10s, 60s, event::ClockStep{{1}, std::chrono::days{30}});
    EXPECT_EQ(play(), 0);
}

TEST_F(Story, OneOfTwoClocksStepsAMonthAndEveryRowStays) {
    two_gateways();
    for (int i = 0; i < 6; ++i) flow(0.9, 0.05 * i, fast_reading);
    happens(10s, 70s, event::ClockStep{{1}, std::chrono::days{30}});
    begin(83s);
    EXPECT_EQ(end().tally.at("history_answers_unsure"), 0);
}

}  // namespace
}  // namespace punctual
