#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "punctual/planner/excerpt.hpp"
#include "punctual/planner/offers.hpp"
#include "punctual/planner/plan_text.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::planner {
namespace {

using nlohmann::json;

/// Flow 0 is easy, flow 1 has a deadline that two disks alone would spend, and flow 2 is out of range.
Plant small_plant() {
    sim::PlantBuilder builder;
    builder.plant.radio.shadowing_db = 0;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {5, 0});
    builder.add_flow(builder.add_device(Role::sensor, {0, 8}),
                     {.period = 250ms, .min_period = 50ms, .deadline = 500ms, .q = 0.9});
    builder.add_flow(builder.add_device(Role::sensor, {5, 8}), {.period = 250ms, .deadline = 3ms, .q = 0.9});
    builder.add_flow(builder.add_device(Role::sensor, {5000, 0}), {.period = 1s, .deadline = 1s, .q = 0.9});
    return builder.plant;
}

TEST(Planner, GivesEachOtherFlowACauseAndTermsThatReallyHold) {
    Plant plant = small_plant();
    const Plan plan = make_plan(plant, std::nullopt, {});
    const json flows = json::parse(plan_json(plant, plan, {}))["flows"];

    ASSERT_THAT(plan.trials.at(0).admitted, testing::ElementsAre(true, false, false));
    EXPECT_EQ(flows[2]["quiet"]["cause"], "never_heard");
    EXPECT_EQ(flows[2]["offer"], nullptr);
    EXPECT_THAT(details_text(plant, plan), testing::HasSubstr("<3 ms, 0.9> could have <"));
    ASSERT_TRUE(plan.offers.terms[1]);
    plant.directory.flows[1].spec.deadline = plan.offers.terms[1]->deadline;
    plant.directory.flows[1].spec.q = plan.offers.terms[1]->q;
    EXPECT_TRUE(make_plan(plant, std::nullopt, {}).trials[0].admitted[1]);
}

TEST(Planner, TellsQuietFromWhatHappensInAnAlarmLateInTheScenario) {
    const Plant plant = small_plant();
    const Scenario scenario{.duration = 2000s,
                            .events = {{1200s, 60s, event::Alarm{{0}, 50ms}}, {1205s, {}, event::Obstruct{{2}, 120}}}};
    const Plan plan = make_plan(plant, scenario, {.watch = 15s});

    EXPECT_EQ(plan.watched_from, 1200s);
    EXPECT_TRUE(plan.trials.at(0).admitted[0]);
    EXPECT_FALSE(plan.trials.at(1).admitted[0]);
    EXPECT_FALSE(plan.offers.terms[0]);
}

TEST(Planner, AgreesWithSimOnAFaultLateInTheAlarmAndDoesNotSendAnyoneToCheckAnInstrument) {
    const Plant plant = small_plant();
    const Scenario scenario{
        .duration = 200s,
        .score_from = 70s,
        .score_until = 150s,
        .events = {
            {70s, {}, event::Alarm{{0}, 50ms}}, {130s, {}, event::PowerOff{{2}}}, {160s, {}, event::PowerOff{{0}}}}};
    const Plan plan = make_plan(plant, scenario, {});
    const report::Findings simulated = *sim::Simulation(plant, scenario).finish().findings;

    EXPECT_FALSE(plan.trials.at(1).admitted[0]);
    for (std::size_t i = 0; i < simulated.flows.size(); ++i) {
        EXPECT_EQ(plan.trials[1].admitted[i], simulated.flows[i].held);
        EXPECT_EQ(plan.trials[1].findings.flows[i].counts.sent, simulated.flows[i].counts.sent);
    }
    const std::string text = admissions_text(plant, plan, {}) + details_text(plant, plan);
    EXPECT_THAT(text, testing::HasSubstr("the scenario stops " + plant.directory.devices[2].name));
    EXPECT_THAT(text, testing::HasSubstr("out of the mesh's reach"));
    EXPECT_THAT(text, testing::HasSubstr("played no part: 1"));
    EXPECT_THAT(text + plan_json(plant, plan, {}), testing::Not(testing::ContainsRegex("check|power")));
}

TEST(Planner, AMeshThatIsSlowToFormGetsOffersToo) {
    Plant plant = small_plant();
    plant.radio.hardware.bitrate_kbps = 25;
    plant.directory.flows[0].spec.deadline = 2s;
    plant.directory.flows[1].spec.deadline = 20ms;
    const Plan plan = make_plan(plant, std::nullopt, {.headroom = false});

    ASSERT_GT(plan.trials.at(0).findings.formed_at, 25s);
    ASSERT_THAT(plan.trials[0].admitted, testing::ElementsAre(true, false, false));
    ASSERT_TRUE(plan.offers.terms[1]);
    EXPECT_TRUE(
        make_plan(with_terms(plant, plan.offers.terms), std::nullopt, {.headroom = false}).trials[0].admitted[1]);
}

TEST(Planner, GivesTheAdmissionsBeforeItSearchesFurther) {
    std::vector<std::string> steps;
    const auto note = [&](std::string_view step, double /*done*/) {
        if (steps.empty() || steps.back() != step) steps.emplace_back(step);
    };
    make_plan(small_plant(), Scenario{}, {.watch = 5s, .jobs = 1, .progress = note},
              [&](const Plan& so_far) { note(so_far.trials.back().name, 1); });
    ASSERT_GT(steps.size(), 5);
    steps.resize(5);
    EXPECT_THAT(steps, testing::ElementsAre("Cold start", "The quiet plant", "quiet", "The scenario", "scenario"));
}

TEST(Batch, AnAlarmThatBranchesOffACalmPlantIsAsFromAColdStart) {
    const Plant plant = small_plant();
    const Scenario calm{
        .duration = 38s, .score_from = 30s, .score_until = 35s, .events = {{33s, 1s, event::PowerOff{{3}}}}};
    Scenario alarm{.duration = 53s, .score_from = 30s, .score_until = 50s, .events = calm.events};
    alarm.events.push_back({30s, {}, event::Alarm{{0}, 50ms}});
    const PlanOptions options;
    Trunk trunk({"calm", plant, calm}, options);
    trunk.grow(30s);
    Batch batch("", options);
    batch.start(trunk, "branched", alarm);
    batch.start({"cold", plant, alarm});
    const std::vector<Trial> trials = batch.trials();

    EXPECT_EQ(trials[0].findings.flows[0].counts.sent, 400);
    EXPECT_EQ(trials[0].findings.counts.sent, trials[1].findings.counts.sent);
    EXPECT_EQ(trials[0].findings.counts.kept, trials[1].findings.counts.kept);
    EXPECT_EQ(trials[0].admitted, trials[1].admitted);
    EXPECT_NEAR(trials[0].traffic.on_air[2], trials[1].traffic.on_air[2], 1e-3);
    EXPECT_TRUE(trials[0].findings.promises_kept);
}

TEST(Offers, NoDeadlineIsRaisedBeyondTheLifeOfAMessage) {
    using testing::ElementsAre;
    EXPECT_THAT(terms_to_try({.deadline = 2s, .q = 0.95}, "missing", {}), ElementsAre(Terms{3s, 0.95}, Terms{4s, 0.9}));
    EXPECT_THAT(terms_to_try({.deadline = 4s, .q = 0.95}, "missing", {}), ElementsAre(Terms{4s, 0.9}, Terms{4s, 0.8}));
    EXPECT_THAT(terms_to_try({.deadline = 9s, .q = 0.95}, "missing", {}), ElementsAre(Terms{9s, 0.9}, Terms{9s, 0.8}));
}

TEST(Excerpt, KeepsEventsInStepWithTheWatchedSeconds) {
    const event::Pause any;
    const Scenario whole{.events = {{0s, {}, any}, {10s, 5s, any}, {400s, 90s, any}, {505s, 1s, any}, {900s, {}, any}}};
    std::vector<std::pair<Duration, std::optional<Duration>>> times;
    for (const Event& event : excerpt(whole, 500s, 20s, 60s).events) times.emplace_back(event.at, event.lasts);

    using testing::Pair;
    EXPECT_THAT(times, testing::ElementsAre(Pair(0s, std::nullopt), Pair(0s, 50s), Pair(65s, 1s)));
}

}  // namespace
}  // namespace punctual::planner
