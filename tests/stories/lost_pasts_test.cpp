// What no scenario file can do to a gateway's folder, under the swarm's check of the history.
#include "stories/story.hpp"

namespace punctual {
namespace {

class LostPast : public Story {
protected:
    LostPast() {
        two_gateways();
        gateway(0, 0);
        for (int i = 0; i < 6; ++i) flow(0.9, 0.05 * i, fast_reading);
        for (Duration at = 20s; at < 70s; at += 700ms) trial.history_queries.push_back(at);
    }

    /// A clean stop. `meanwhile` is done to its folder.
    void stop(std::size_t index, Duration at, Duration lasts, std::function<void(sim::GatewayNode&)> meanwhile = {}) {
        constexpr Duration stopping = sim::GatewayNode::stopping_time;
        trial.mishaps.push_back({swarm::Mishap::Kind::planned_stop, at - stopping, stopping, index});
        happens(at, lasts, event::PowerOff{{index}});
        if (meanwhile) chores_.emplace_back(index, at + lasts / 2, std::move(meanwhile));
    }
    void back_up(std::size_t index, Duration at) { stop(index, at, 1s, &sim::GatewayNode::back_up); }
    /// With no backup, that is a new machine.
    void restore(std::size_t index, Duration at) {
        stop(index, at, 4s, [](sim::GatewayNode& node) { node.restore(false); });
    }

    /// Gives how many answers warned. The audit's count of copies is not asked, since rows are lost or trimmed.
    std::uint64_t play() {
        sim::Simulation& simulation = begin(83s);
        for (const auto& [index, at, chore] : chores_) {
            simulation.at(TrueTime{at}, [&node = simulation.gateway(index), &action = chore] { action(node); });
        }
        const swarm::Outcome outcome = run().finish();
        EXPECT_EQ(outcome.failures.text().find("history_"), std::string::npos) << outcome.failures.text();
        return outcome.tally.at("history_answers_unsure");
    }

private:
    std::vector<std::tuple<std::size_t, Duration, std::function<void(sim::GatewayNode&)>>> chores_;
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

TEST_F(LostPast, OfADamagedDiskAndANewOneIsReported) {
    stop(2, 5s, 45s);
    stop(0, 40s, 1s, [](sim::GatewayNode& node) {
        for (LogPosition position = 1500; position < 2500; ++position) node.disk().damage(position);
    });
    restore(1, 39s);
    EXPECT_GT(play(), 0);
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
