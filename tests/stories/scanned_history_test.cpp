#include <gmock/gmock.h>

#include <set>

#include "stories/story.hpp"
#include "support/first_seed.hpp"

namespace punctual {
namespace {

using testing::IsEmpty;

/// What names a row, whichever of its copies was given.
using RowNames = std::multiset<std::string>;

void add_names(const std::vector<HistoryRow>& rows, RowNames& names) {
    for (const HistoryRow& row : rows) {
        const auto state =
            row.kind == RowKind::status ? fmt::format(" {} {}", row.code, row.at.time_since_epoch().count()) : "";
        names.insert(fmt::format("flow {} kind {} serial {} {:02x}{}", number(row.flow), number(row.kind), row.serial,
                                 fmt::join(row.payload, ""), state));
    }
}

std::vector<std::string> without(const RowNames& names, const RowNames& others) {
    std::vector<std::string> left;
    std::ranges::set_difference(names, others, std::back_inserter(left));
    return left;
}

auto codes_of(const std::vector<HistoryRow>& rows) {
    std::multiset<std::tuple<FlowId, RowKind, Serial, int, std::string>> codes;
    for (const HistoryRow& row : rows) codes.emplace(row.flow, row.kind, row.serial, row.code, row.text);
    return codes;
}

/// An observer that reads history in both ways: flow by flow, and by a scan.
class Historian {
public:
    struct Answer {
        std::vector<HistoryRow> rows;
        std::string incomplete;
    };

    Historian(sim::Simulation& simulation, const std::string& name)
        : simulation_(simulation), node_(simulation.add_controller({.name = name, .role = ControllerRole::observer})) {}

    /// Dies, and follows on from the last page that had rows.
    void follow_anew(std::optional<RowKind> kind) {
        node_.power_off();
        node_.power_on();
        scan({.kind = kind, .follows = true, .after = cursor_}, [this](const HistoryPage& page) {
            followed.insert(followed.end(), page.rows.begin(), page.rows.end());
            if (!page.rows.empty()) cursor_ = page.cursor;
        });
    }

    Answer export_all(const HistoryScan& wanted) {
        Answer answer;
        bool has_ended = false;
        scan(wanted, [&](const HistoryPage& page) {
            answer.rows.insert(answer.rows.end(), page.rows.begin(), page.rows.end());
            answer.incomplete += page.incomplete;
            has_ended = page.is_last;
        });
        wait_for(has_ended);
        return answer;
    }

    Answer ask_each_flow(const HistoryScan& wanted) {
        Answer answer;
        for (const auto& [name, loop, spec] : simulation_.plant().directory.flows) {
            const bool is_valve = spec.direction == Direction::down;
            std::vector kinds{wanted.kind.value_or(is_valve ? RowKind::command : RowKind::arrival)};
            if (!wanted.kind && is_valve) kinds.push_back(RowKind::fail_safe);
            for (const RowKind kind : kinds) {
                bool has_ended = false;
                const HistoryQuery query{
                    .flow = spec.id, .kind = kind, .from = wanted.from, .to = wanted.to, .with_fail_safes = false};
                node_.act([&](ControlPort& port) {
                    port.history(query, [&](const History& history) {
                        answer.rows.insert(answer.rows.end(), history.rows.begin(), history.rows.end());
                        answer.incomplete += history.incomplete;
                        has_ended = true;
                    });
                });
                wait_for(has_ended);
            }
        }
        return answer;
    }

    std::vector<HistoryRow> followed;

private:
    void scan(const HistoryScan& wanted, const std::function<void(HistoryPage)>& take) {
        node_.act([&](ControlPort& port) { dynamic_cast<Controller&>(port).scan_history(wanted, take); });
    }
    void wait_for(const bool& has_ended) {
        for (const TrueTime limit = simulation_.now() + 60s; !has_ended; simulation_.run_for(5ms)) {
            if (simulation_.now() > limit) throw std::runtime_error("history never answered");
        }
    }

    sim::Simulation& simulation_;
    sim::ControllerNode& node_;
    std::optional<HistoryCursor> cursor_;
};

/// An export is in order of time, and its rows have the quality, outcome and issuer that a query gives.
void check_export(std::vector<HistoryRow> exported, std::vector<HistoryRow> asked, UtcTime until) {
    for (auto* rows : {&exported, &asked}) std::erase_if(*rows, [&](const HistoryRow& row) { return row.at > until; });
    EXPECT_TRUE(std::ranges::is_sorted(exported, {}, &HistoryRow::at));
    decltype(codes_of(asked)) differing;
    std::ranges::set_symmetric_difference(codes_of(exported), codes_of(asked),
                                          std::inserter(differing, differing.end()));
    EXPECT_THAT(differing, IsEmpty());
}

/// Two historians follow the run, and die every few seconds. Then theirs and an export's rows are held against each
/// flow's. Returns how many rows the flows had, unless history says that it may be incomplete.
std::optional<std::size_t> check_scans(sim::Simulation& simulation, bool keeps_all_disks) {
    const bool keeps_its_clocks = std::ranges::none_of(simulation.scenario().events, [](const Event& event) {
        return std::holds_alternative<event::ClockStep>(event.what);
    });
    Historian of_messages(simulation, "messages");
    Historian of_status(simulation, "status");
    Random random(simulation.scenario().seed);
    const TrueTime end{simulation.scenario().duration};
    while (simulation.now() < end + 10s) {
        of_messages.follow_anew(std::nullopt);
        of_status.follow_anew(RowKind::status);
        simulation.run_for(random.chance(0.5) ? random.between(100ms, 2s) : random.between(5s, 30s));
    }
    simulation.run_for(10s);

    Historian reader(simulation, "reader");
    simulation.run_for(2s);
    std::size_t rows = 0;
    const UtcTime last = sim::midnight + simulation.scenario().duration;
    for (const HistoryScan& wanted : {HistoryScan{}, {.kind = RowKind::status}, {.kind = RowKind::arrival}}) {
        const Historian::Answer each = reader.ask_each_flow(wanted);
        const Historian::Answer exported = reader.export_all(wanted);
        if (!each.incomplete.empty()) {
            EXPECT_NE(exported.incomplete, "");
            return std::nullopt;
        }
        EXPECT_EQ(exported.incomplete, "");
        // The plant stores rows after its scenario's end too, and so between two readings of its history.
        const auto names_of = [&](std::vector<HistoryRow> given) {
            std::erase_if(given, [&](const HistoryRow& row) {
                return row.at > last + 5s && row.at < sim::midnight + simulation.now().time_since_epoch() + 1s;
            });
            RowNames names;
            add_names(given, names);
            return names;
        };
        const RowNames right = names_of(each.rows);
        rows += right.size();
        EXPECT_THAT(without(right, names_of(exported.rows)), IsEmpty()) << "the export lacks these";
        EXPECT_THAT(without(names_of(exported.rows), right), IsEmpty()) << "the export has these too";
        if (keeps_its_clocks) check_export(exported.rows, each.rows, last);
        if (wanted.kind == RowKind::arrival) continue;

        const RowNames followed = names_of((wanted.kind ? of_status : of_messages).followed);
        EXPECT_THAT(without(right, followed), IsEmpty()) << "the follower lacks these";
        EXPECT_TRUE(std::ranges::adjacent_find(followed) == followed.end())
            << *std::ranges::adjacent_find(followed) << " was repeated";
        if (keeps_all_disks && !wanted.kind) {
            EXPECT_THAT(without(followed, right), IsEmpty()) << "the follower has these too";
        }
    }
    return rows;
}

class ScannedHistory : public Story {};

TEST_F(ScannedHistory, HasEachRowOnceThroughDeathsOfGatewaysAndControllers) {
    grid(4);
    happens(40s, 40s, event::PowerOff{{0}});
    happens(90s, 30s, event::Partition{{{.gateways = {1}}, {.gateways = {0, 2}, .controller = true}}});
    happens(130s, 30s, event::Partition{{{.controller = true}, {.gateways = {0, 1, 2}}}});
    happens(170s, 4s, event::Pause{{2}});
    trial.mishaps.push_back({swarm::Mishap::Kind::controller_off, 180s, 10s});
    EXPECT_GT(check_scans(begin(220s), true), 10'000);
}

TEST_F(ScannedHistory, HasEachRowOnceThroughStepsOfEveryClock) {
    grid(4);
    happens(50s, 30s, event::ClockStep{{0, 1, 2}, -1h});
    happens(100s, 10s, event::ClockStep{{0, 1, 2}, 6h});
    EXPECT_GT(check_scans(begin(150s), true), 10'000);
}

// Commands are so frequent that some are under way while the gateways and the controller follow each step.
TEST_F(ScannedHistory, HasACommandOnceIfTheClocksStepBeforeItsOutcomeIsKnown) {
    two_gateways();
    gateway(0, 0);
    flow(1, 0, {.direction = Direction::down, .period = 30ms, .deadline = 250ms, .q = 0.95});
    for (Duration at = 30s; at < 130s; at += 30'030ms) {
        happens(at, 10s, event::ClockStep{{0, 1, 2}, -1h});
        happens(at + 20s, 1s, event::ClockStep{{0, 1, 2}, 1h});
    }
    EXPECT_GT(check_scans(begin(150s), true), 1'000);
}

// At the step back, a receipt goes out in place of a command whose row is not judged yet.
TEST_F(ScannedHistory, HasACommandOnceThoughTheFollowerDiesAsTheClocksReturn) {
    two_gateways();
    gateway(0, 0);
    flow(1, 0, {.direction = Direction::down, .period = 30ms, .deadline = 250ms, .q = 0.95});
    happens(30s, 1s, event::ClockStep{{0, 1, 2}, -1h});
    Historian follower(begin(60s), "follower");
    for (const Duration until : {32s, 50s}) {
        follower.follow_anew(RowKind::command);
        run_until(until);
    }
    std::set<Serial> serials;
    for (const HistoryRow& row : follower.followed) serials.insert(row.serial);
    EXPECT_GT(serials.size(), 1'000);
    EXPECT_EQ(follower.followed.size(), serials.size());
}

TEST_F(ScannedHistory, GivesRowsOfTheAskedTimeInOrderAndAsEachFlowHasThem) {
    const std::vector<FlowId> flows = grid(3);
    happens(45s, 3s, event::Obstruct{{device_of(flows[0]), device_of(flows[4])}, 100});
    sim::Simulation& simulation = begin(90s);
    run_until(80s);
    Historian reader(simulation, "reader");
    run_until(82s);
    const HistoryScan wanted{.from = sim::midnight + 44s, .to = sim::midnight + 70s};
    const std::vector<HistoryRow> exported = reader.export_all(wanted).rows;
    EXPECT_TRUE(std::ranges::is_sorted(exported, {}, &HistoryRow::at));
    EXPECT_GT(exported.size(), 500);
    EXPECT_EQ(codes_of(exported), codes_of(reader.ask_each_flow(wanted).rows));
}

TEST_F(ScannedHistory, IsInOrderAndHasTheTrueOutcomesAroundRestartsOfTheGateways) {
    grid(3);
    for (const std::size_t gateway : {0, 1, 2})
        happens(40s + 20s * static_cast<int>(gateway), 4s, event::PowerOff{{gateway}});
    sim::Simulation& simulation = begin(120s);
    run_until(110s);
    Historian reader(simulation, "reader");
    run_until(112s);
    const HistoryScan wanted{.to = sim::midnight + 100s};
    const std::vector<HistoryRow> exported = reader.export_all(wanted).rows;
    EXPECT_TRUE(std::ranges::is_sorted(exported, {}, &HistoryRow::at));
    EXPECT_EQ(codes_of(exported), codes_of(reader.ask_each_flow(wanted).rows));
}

TEST_F(ScannedHistory, CallsADeadControllersReceiptedCommandsConfirmedThoughTheGatewaysHadJustStarted) {
    two_gateways();
    flow(1, 0, {.direction = Direction::down, .period = 30ms, .deadline = 250ms, .q = 0.95});
    for (Duration at = 30s; at < 150s; at += 30s) {
        happens(at, 1s, event::PowerOff{{static_cast<std::size_t>(at / 30s % 2)}});
        trial.mishaps.push_back({swarm::Mishap::Kind::controller_off, at + 5s, 5s});
    }
    sim::Simulation& simulation = begin(160s);
    run_until(150s);
    Historian reader(simulation, "reader");
    run_until(152s);
    const HistoryScan wanted{.kind = RowKind::command, .to = sim::midnight + 140s};
    EXPECT_EQ(codes_of(reader.export_all(wanted).rows), codes_of(reader.ask_each_flow(wanted).rows));
}

TEST_F(ScannedHistory, AFollowerThatEndsJustAfterARestartHasEveryRow) {
    for (int gateways = 0; gateways < 2; ++gateways) gateway(0, 0);
    for (const int period : {20, 30, 70}) flow(1, 0, {.period = 1ms * period, .deadline = 500ms, .q = 0.9});
    happens(30s, 6s, event::PowerOff{{0}});
    sim::Simulation& simulation = begin(200s);
    run_until(50s);
    Historian reader(simulation, "reader");
    run_until(52s);
    for (Duration end = 36s; end < 42s; end += 430ms) {
        const HistoryScan wanted{.from = sim::midnight + 25s, .to = sim::midnight + end, .follows = true};
        EXPECT_EQ(reader.export_all(wanted).rows.size(), reader.ask_each_flow(wanted).rows.size()) << to_seconds(end);
    }
}

TEST_F(ScannedHistory, SaysSoWhenTwoGatewaysAreOff) {
    grid(3);
    happens(50s, 30s, event::PowerOff{{0}});
    happens(60s, 30s, event::PowerOff{{1}});
    sim::Simulation& simulation = begin(90s);
    run_until(40s);
    Historian reader(simulation, "reader");
    run_until(55s);
    EXPECT_EQ(reader.export_all({}).incomplete, "");
    run_until(65s);
    EXPECT_THAT(reader.export_all({}).incomplete, testing::HasSubstr("answer"));
}

TEST_F(ScannedHistory, AnExportDoesNotWaitForAGatewayThatKeepsStalling) {
    grid(3);
    for (Duration at = 130s; at < 170s; at += 1020ms) happens(at, 1s, event::Pause{{2}});
    sim::Simulation& simulation = begin(180s);
    run_until(115s);
    Historian reader(simulation, "reader");
    const auto export_at = [&](Duration start) {
        run_until(start);
        const Historian::Answer answer = reader.export_all({.to = sim::midnight + 110s});
        EXPECT_EQ(answer.incomplete, "");
        return std::pair(answer.rows.size(), to_seconds(simulation.now() - TrueTime{start}));
    };
    const auto [rows, calm_s] = export_at(120s);
    const auto [rows_in_stalls, stalled_s] = export_at(130'100ms);
    EXPECT_EQ(rows_in_stalls, rows);
    EXPECT_LT(calm_s, 0.4);
    EXPECT_LE(stalled_s, 0.4);
}

/// The valve hears nothing from 30 to 60 s, so it fails safe, and reports that again and again.
class UnconfirmedFailSafe : public Story {
protected:
    bool on_frame(TrueTime now, RadioPlace place, Reception& /*reception*/) override {
        return place.device != deaf || now < TrueTime{30s} || now > TrueTime{60s};
    }

    std::size_t deaf = 0;
};

TEST_F(UnconfirmedFailSafe, IsFollowedOnceThoughTheClocksStepAndTheFollowerResumes) {
    two_gateways();
    gateway(0, 0);
    const FlowId valve = flow(1, 0, command);
    deaf = device_of(valve);
    happens(36s, 100s, event::ClockStep{{0, 1, 2}, -1h});
    Historian follower(begin(150s), "follower");
    for (Duration until = 20s; until <= 100s; until += 1s) {
        follower.follow_anew(RowKind::fail_safe);
        run_until(until);
    }
    run_until(110s);
    RowNames followed;
    add_names(follower.followed, followed);
    RowNames right;
    add_names(follower.ask_each_flow({.kind = RowKind::fail_safe}).rows, right);
    EXPECT_FALSE(right.empty());
    EXPECT_EQ(followed, right);
}

class ScannedSwarm : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ScannedSwarm, HistoryHasEachRowOnceThroughRandomFaults) {
    swarm::CheckedRun run(swarm::draw_trial(first_seed() + GetParam()));
    check_scans(run.simulation(), false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScannedSwarm, testing::Values(0, 6, 136));

}  // namespace
}  // namespace punctual
