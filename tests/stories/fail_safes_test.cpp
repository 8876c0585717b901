#include <gmock/gmock.h>

#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

using swarm::Mishap;

/// The swarm's checker sees to it that each row of a fail-safe action is true. These stories show that none is missing.
class FailSafes : public Story, protected ControlListener {
protected:
    FailSafes() {
        two_gateways();
        gateway(0, 0);
        repeater(1, 0);
        valve = flow(2, 0, command);
        // So the valve fails safe once before its first command, however quickly the mesh forms.
        trial.mishaps.push_back({Mishap::Kind::controller_off, 0s, 10s});
    }

    void on_failed_safe(const FailSafe& action) override { told.push_back(action); }

    History ask(const HistoryQuery& query) {
        std::optional<History> answer;
        run().simulation().controller().act(
            [&](ControlPort& port) { port.history(query, [&](History given) { answer = std::move(given); }); });
        while (!answer) run().simulation().run_for(10ms);
        return std::move(*answer);
    }

    /// Asks as `punctual history` does, so many rows at a time.
    std::vector<HistoryRow> history(HistoryQuery query) {
        std::vector<HistoryRow> rows;
        for (bool more = true; more; query.from_serial = rows.back().serial + 1) {
            const History answer = ask(query);
            EXPECT_EQ(answer.incomplete, "");
            rows.insert(rows.end(), answer.rows.begin(), answer.rows.end());
            more = answer.more;
        }
        return rows;
    }

    /// The valve has failed safe just after 30 s, lost its power before it could say so, and started again at 60 s.
    /// The gate limits the seeds on which the warning goes beyond 61 s, since a report that is long on its way dates
    /// that start only roughly.
    void expect_a_warning_only_for_the_outage(const Gate& gate) {
        double late_warnings = 0;
        for (const RowKind kind : {RowKind::arrival, RowKind::command, RowKind::fail_safe}) {
            const auto warning = [&](Duration from, Duration to) {
                return ask({valve, kind, sim::midnight + from, sim::midnight + to}).incomplete;
            };
            EXPECT_THAT(warning(0s, 100s), testing::HasSubstr("fail-safe actions"));
            EXPECT_THAT(warning(30s, 35s), testing::HasSubstr("fail-safe actions"));
            EXPECT_EQ(warning(0s, 28s), "");
            EXPECT_EQ(warning(60s + longest_life, 100s), "");
            late_warnings += warning(61s, 100s).empty() ? 0 : 1;
        }
        expect_on_most_seeds(late_warnings, gate, {.right = 0, .at_worst = testing::_});
    }

    /// The valve's moves until then, as "F" for the watchdog and "c" for a run of commands, from its log and from
    /// history.
    void expect_moves(Duration until, const std::string& expected) {
        std::multimap<TrueTime, char> log;
        for (const TrueTime fired : run().ledger().fail_safes(valve)) log.emplace(fired, 'F');
        for (const auto& message : messages(valve)) {
            for (const auto& obeyed : message.handed_over) {
                if (obeyed) log.emplace(*obeyed, 'c');
            }
        }
        const auto add = [](std::string& moves, char move) {
            if (move == 'F' || !moves.ends_with(move)) moves += move;
        };
        std::string own;
        for (const auto& [time, move] : log) add(own, move);
        EXPECT_EQ(own, expected);
        for (const RowKind kind : {RowKind::arrival, RowKind::command}) {
            for (const std::size_t limit : {1, 7, 1000}) {
                std::string stored;
                for (const HistoryRow& row : history({valve, kind, {}, sim::midnight + until, 0, limit})) {
                    if (row.code == number(CommandOutcome::confirmed))
                        add(stored, row.kind == RowKind::fail_safe ? 'F' : 'c');
                }
                EXPECT_EQ(stored, expected) << "in pages of " << limit;
            }
        }
    }

    /// What a client that starts now is told.
    FlowStatus status_for_a_newcomer() {
        sim::ControllerNode& newcomer = run().simulation().add_controller({.role = ControllerRole::observer});
        run().simulation().run_for(1s);
        FlowStatus found;
        newcomer.act([&](ControlPort& port) { found = port.status(valve); });
        return found;
    }

    FlowId valve;
    std::vector<FailSafe> told;
};

TEST_F(FailSafes, AreStoredWhileNoControllerRuns) {
    trial.mishaps.push_back({Mishap::Kind::controller_off, 30s, 10s});
    begin(120s);
    run_until(35s);
    EXPECT_TRUE(status_for_a_newcomer().fail_safe);
    run_until(50s);
    EXPECT_FALSE(status_for_a_newcomer().fail_safe);
    expect_moves(50s, "FcFc");
    end();
}

TEST_F(FailSafes, OfAValveThatWasCutOffAreStoredAndToldOnceItIsBack) {
    happens(30s, 20s, event::Obstruct{{device_of(valve)}, 100});
    sim::Simulation& simulation = begin(150s);
    run_until(25s);
    simulation.controller().act([&](ControlPort& port) { port.subscribe(*this); });
    run_until(100s);
    EXPECT_THAT(told, testing::SizeIs(1));
    EXPECT_FALSE(status(valve).fail_safe);
    expect_moves(100s, "FcFc");
    end();
}

TEST_F(FailSafes, OfAValveThatRestartsComeAfterTheCommandsOfItsLastStart) {
    happens(30s, 5s, event::PowerOff{{device_of(valve)}});
    // So it fails safe again, however quickly it rejoins.
    happens(35s, 3s, event::Obstruct{{device_of(valve)}, 100});
    begin(150s);
    run_until(100s);
    expect_moves(100s, "FcFc");
    EXPECT_THAT(run().ledger().fail_safes(valve), testing::SizeIs(2));
    end();
}

TEST_F(FailSafes, ThatAPowerCutHasLostAreWarnedOf) {
    happens(30s, 20s, event::Obstruct{{device_of(valve)}, 100});
    happens(40s, 20s, event::PowerOff{{device_of(valve)}});
    begin(150s);
    run_until(110s);
    expect_a_warning_only_for_the_outage({.seeds = 20, .most_wrong = 14});
    end();
}

TEST_F(FailSafes, ThatABlackoutHasLostAreWarnedOfThoughTheGatewaysWentFirst) {
    happens(30s, 20s, event::PowerOff{{0, 1, 2}});
    happens(40s, 20s, event::PowerOff{{device_of(valve)}});
    begin(150s);
    run_until(110s);
    expect_a_warning_only_for_the_outage({});
    end();
}

TEST_F(FailSafes, OutlastAnOutageOfAllGatewaysAndThenTheLossOfADisk) {
    happens(30s, 10s, event::PowerOff{{0, 1, 2}});
    happens(90s, 2s, event::PowerOff{{0}, event::PowerOff::Disk::empty});
    begin(180s);
    run_until(120s);
    expect_moves(120s, "FcFc");
    end();
}

}  // namespace
}  // namespace punctual
