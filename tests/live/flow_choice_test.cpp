#include "punctual/client/flow_choice.hpp"

#include <gmock/gmock.h>

#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::client {
namespace {

using testing::ElementsAre;

struct ChangingLoops : testing::Test {
    void list(std::vector<FlowEntry> flows) {
        Directory next{.version = lists.version + 1, .flows = std::move(flows)};
        inherit(next, lists);
        lists = next;
    }
    [[nodiscard]] std::vector<std::string> chosen(const std::string& name, FlowChoice::Removed removed) const {
        std::vector<std::string> names;
        for (const FlowEntry& flow : with_removed(lists).flows) {
            if (FlowChoice(lists, {name}, removed).has(flow)) names.push_back(flow.name);
        }
        return names;
    }

    const FlowSpec first{.id = FlowId{0}};
    const FlowSpec spare{.id = FlowId{1}};
    Directory lists{.flows = {{"PT-1", "PIC", first}, {"PT-2", "", spare}}};
};

TEST_F(ChangingLoops, HistoryHasEveryFlowThatHasBeenInOne) {
    using enum FlowChoice::Removed;
    list({{"PT-1", "", first}, {"PT-2", "PIC", spare}});
    EXPECT_THAT(chosen("pic", too), ElementsAre("PT-1", "PT-2"));
    EXPECT_THAT(chosen("pic", no), ElementsAre("PT-2"));

    list({{"PT-1", "TIC", first}, {"PT-2", "FIC", spare}});
    list({{"PT-2", "FIC", spare}});
    EXPECT_THAT(chosen("PIC", too), ElementsAre("PT-2", "PT-1"));
    EXPECT_THAT(chosen("TIC", too), ElementsAre("PT-1"));
    EXPECT_EQ(with_removed(lists).flows.back().loop, "TIC");
}

// 0.3.0 took these for two names.
TEST_F(ChangingLoops, ARemovedNameIsNotTakenForOneThatDiffersInAnAccentsCase) {
    using enum FlowChoice::Removed;
    lists.flows = {{"Kühler", "Öl", first}, {"KÜHLER", "öl", spare}};
    list({{"Kühler", "Öl", first}});
    for (const char* name : {"KÜHLER", "kÜhler", "öl"}) EXPECT_THAT(chosen(name, too), ElementsAre("KÜHLER"));
    EXPECT_THAT(chosen("kühler", too), ElementsAre("Kühler"));
    EXPECT_THROW(std::ignore = chosen("KÜHLER", no), BadInput);
    EXPECT_THROW(flow_named(lists, "KÜHLER"), BadInput);

    lists = {.flows = {{"Kühler", "", first}}};
    EXPECT_THAT(chosen("KÜHLER", no), ElementsAre("Kühler"));
    EXPECT_EQ(flow_named(lists, "KÜHLER").name, "Kühler");
}

}  // namespace
}  // namespace punctual::client
