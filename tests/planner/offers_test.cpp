#include "punctual/planner/offers.hpp"

#include <gmock/gmock.h>

#include "punctual/planner/plan_text.hpp"
#include "punctual/sim/plant_builder.hpp"

namespace punctual::planner {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Terms weaker{2s, 0.9};

/// Flow 0 has priority 0. Flows 2 and 3 are not admitted, and weaker terms were found for both.
class Confirming : public testing::Test {
protected:
    Confirming() {
        sim::PlantBuilder builder;
        for (const std::uint8_t priority : {0, 2, 2, 2}) {
            builder.add_flow(builder.add_device(Role::sensor, {}),
                             {.period = 1s, .deadline = 1s, .q = 0.9, .priority = priority});
        }
        plant = builder.plant;
    }

    static Trial trial(std::vector<bool> admitted, std::uint64_t kept = 100) {
        Trial made{.name = "quiet", .admitted = std::move(admitted)};
        made.findings.flows.resize(made.admitted.size());
        made.findings.counts.sent = 100;
        made.findings.counts.kept = kept;
        return made;
    }
    /// Each run gives the next of `outcomes`.
    void confirm(const std::vector<Trial>& outcomes) {
        plan.offers =
            confirm_offers(plant, plan.trials, {std::nullopt, std::nullopt, weaker, weaker}, [&](const Plant& each) {
                tried.push_back(each);
                return std::vector{outcomes.at(tried.size() - 1)};
            });
    }

    Plant plant;
    Plan plan{.trials = {trial({true, true, false, false})}};
    std::vector<Plant> tried;
};

TEST_F(Confirming, TheTermsThatAreOfferedAreTheOnesThatWereLastRun) {
    confirm({trial({true, true, true, false}), trial({true, true, true, false})});
    EXPECT_THAT(plan.offers.terms, ElementsAre(std::nullopt, std::nullopt, weaker, std::nullopt));
    EXPECT_EQ(tried.back().directory, with_terms(plant, plan.offers.terms).directory);
}

TEST_F(Confirming, NothingIsOfferedAtTheCostOfAHigherPriority) {
    confirm({trial({false, true, true, true})});
    EXPECT_THAT(plan.offers.terms, Each(std::nullopt));
    EXPECT_THAT(details_text(plant, plan), HasSubstr("left the plant worse off"));
}

TEST_F(Confirming, NothingIsOfferedAtTheCostOfTheShare) {
    confirm({trial({true, true, true, true}, 90)});
    EXPECT_THAT(plan.offers.terms, Each(std::nullopt));
}

TEST_F(Confirming, NothingIsOfferedAtTheCostOfALoop) {
    plant.directory.flows[1].loop = std::string("PIC-1");
    confirm({trial({true, false, true, true})});
    EXPECT_THAT(plan.offers.terms, Each(std::nullopt));
}

TEST_F(Confirming, AFlowThatMakesWayForMoreOfItsPriorityIsNamed) {
    confirm({trial({true, false, true, true})});
    EXPECT_THAT(plan.offers.terms, ElementsAre(std::nullopt, std::nullopt, weaker, weaker));
    EXPECT_THAT(details_text(plant, plan), HasSubstr("no longer admitted: " + plant.directory.flows[1].name));
}

TEST_F(Confirming, ALargePlantGetsOneRoundAndNoOffersIfManyFailInIt) {
    plant.directory.flows.resize(1000, plant.directory.flows.back());
    const auto without_the_first = [](std::size_t flows) {
        std::vector admitted(1000, true);
        std::fill_n(admitted.begin(), flows, false);
        return std::vector{trial(admitted)};
    };
    std::vector<std::optional<Terms>> asked(20, weaker);
    asked.resize(1000);
    for (const auto& [in_vain, offered] : {std::pair{5, 15}, {6, 0}}) {
        int rounds = 0;
        const Offers offers = confirm_offers(plant, without_the_first(20), asked, [&, failing = in_vain](const Plant&) {
            ++rounds;
            return without_the_first(failing);
        });
        EXPECT_EQ(rounds, 1);
        EXPECT_EQ(std::ranges::count(offers.terms, weaker), offered);
    }
}

TEST_F(Confirming, ALargePlantKeepsItsOffersIfNoMoreFlowsFallThanByChance) {
    plant.directory.flows.resize(1000, plant.directory.flows.back());
    const auto without = [](std::ptrdiff_t first, std::size_t flows) {
        std::vector admitted(1000, true);
        std::fill_n(admitted.begin() + first, flows, false);
        return std::vector{trial(admitted)};
    };
    std::vector<std::optional<Terms>> asked(1000);
    std::fill_n(asked.begin() + 1, 6, weaker);
    const auto is_withdrawn = [&](const std::vector<Trial>& after) {
        return confirm_offers(plant, without(1, 6), asked, [&](const Plant&) { return after; }).withdrawn;
    };
    EXPECT_FALSE(is_withdrawn(without(100, 12)));
    EXPECT_TRUE(is_withdrawn(without(100, 16)));
    EXPECT_TRUE(is_withdrawn(without(0, 1)));
}

TEST(Offers, TheTermsSuitTheCause) {
    EXPECT_EQ(terms_to_try({.deadline = 1s, .q = 0.999}, "budget_spent", {}).front(), (Terms{1s, 0.99}));
    EXPECT_EQ(rates_to_try({.deadline = 1s, .q = 0.9}, "shed", 50ms).front(), (Terms{1s, 0.9, 100ms}));
    EXPECT_TRUE(rates_to_try({.deadline = 1s, .q = 0.9}, "missing", 50ms).empty());
    EXPECT_FALSE(depends_on_terms("device_silent"));
}

TEST_F(Confirming, AnOfferThatPassesTheRowsWatchdogNamesTheOneThatItNeeds) {
    FlowSpec& valve = plant.directory.flows[2].spec;
    valve.direction = Direction::down;
    plant.directory.instruments.add({.flow = valve.id, .watchdog = 2s});
    confirm({trial({true, true, true, true})});
    const Directory offered = with_terms(plant, plan.offers.terms).directory;
    EXPECT_EQ(offered.instruments.of(valve.id).watchdog, valve.period + weaker.deadline);
    EXPECT_THAT(details_text(plant, plan), HasSubstr("with watchdog_ms raised to 3000"));
    EXPECT_THAT(plan_json(plant, plan, {}), HasSubstr("\"watchdog_ms\": 3000"));
}

}  // namespace
}  // namespace punctual::planner
