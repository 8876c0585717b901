#include "punctual/bridge/write_queue.hpp"

#include <gmock/gmock.h>

#include "modbus_plant.hpp"
#include "support/known_issue.hpp"

namespace punctual::bridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QueuedWrites : public testing::Test {
protected:
    void write(FlowId valve, const std::vector<double>& numbers, Duration age = {}) {
        queue.add(valve, format_of(plant.listed, valve).command(numbers), {plant.time - age, plant.time},
                  [this](Dispatch end) { ends.push_back(end); });
    }
    void send_all() {
        while (queue.send()) plant.time += 1ms;
    }

    ModbusPlant plant;
    WriteDispatcher dispatcher{plant};
    WriteQueue queue{dispatcher};
    std::vector<Dispatch> ends;
};

TEST_F(QueuedWrites, APulseToAFreeValveIsSentWholeAndInOrder) {
    write(control_valve, {100});
    EXPECT_TRUE(queue.send());
    write(control_valve, {0});
    send_all();
    EXPECT_THAT(plant.commands, ElementsAre("100", "0"));
    EXPECT_THAT(ends, ElementsAre(Dispatch::sent, Dispatch::sent));
}

TEST_F(QueuedWrites, NoneWaitsForAnotherValveOrBeyondItsTime) {
    plant.cut_off = control_valve;
    plant.gateway_restarts = true;
    plant.opened.insert(pump);
    write(control_valve, {1});
    write(pump, {2, 1});
    EXPECT_TRUE(queue.send());
    EXPECT_THAT(ends, ElementsAre(Dispatch::sent));
    send_all();
    EXPECT_THAT(ends, ElementsAre(Dispatch::sent, Dispatch::late));
    EXPECT_EQ(plant.commands.size(), 1U);
}

TEST_F(QueuedWrites, EachRefusalHasItsReasonAndOpensNoValve) {
    plant.taken = pump;
    write(control_valve, {1}, ValveWrites::longest_wait);
    write(pump, {2, 1});
    EXPECT_FALSE(queue.send());
    EXPECT_THAT(ends, ElementsAre(Dispatch::late, Dispatch::taken));
    EXPECT_THAT(plant.opened, IsEmpty());
}

TEST_F(QueuedWrites, OneThatHasNoTimeLeftOnceItsValveIsTakenIsRefusedAndTheNextGoes) {
    plant.least_delay = 450ms;
    write(control_valve, {1});
    EXPECT_TRUE(queue.send());
    plant.time += 50ms;
    EXPECT_FALSE(queue.send());
    dispatcher.release_idle_valves();
    write(control_valve, {2}, 40ms);
    EXPECT_FALSE(queue.send());
    EXPECT_THAT(ends, ElementsAre(Dispatch::late, Dispatch::sent));
    EXPECT_THAT(plant.commands, ElementsAre("2"));
}

TEST_F(QueuedWrites, OneThatTakesAFarValveWaitsForTheVotesWhileItsDeadlineAllows) {
    plant.least_delay = 220ms;
    write(control_valve, {1});
    EXPECT_TRUE(queue.send());
    plant.time += 220ms;
    EXPECT_FALSE(queue.send());
    plant.time += 220ms;
    write(control_valve, {2}, ValveWrites::longest_wait);
    EXPECT_FALSE(queue.send());
    EXPECT_THAT(ends, ElementsAre(Dispatch::sent, Dispatch::late));
}

// The wire takes a quarter of D each way.
TEST_F(QueuedWrites, KnownIssueTheWriteThatTakesAFarValveIsRefused) {
    plant.least_delay = 250ms;
    write(control_valve, {1});
    EXPECT_TRUE(queue.send());
    plant.time += 250ms;
    EXPECT_FALSE(queue.send());
    expect_known_issue(ends, {.right = ElementsAre(Dispatch::sent), .at_worst = ElementsAre(Dispatch::late)});
}

TEST_F(QueuedWrites, ThatGoOnOverAWireThatIsTooSlowKeepTheirValveOpenSoThatItIsMarked) {
    plant.least_delay = 600ms;
    for (int count = 0; count < 40; ++count) {
        write(control_valve, {1});
        queue.send();
        plant.time += 200ms;
        dispatcher.release_idle_valves();
    }
    EXPECT_THAT(plant.opened, ElementsAre(control_valve));
    EXPECT_THAT(plant.commands, IsEmpty());
}

TEST_F(QueuedWrites, OneThatWaitsThroughAChangeOfItsRowIsRefused) {
    write(control_valve, {90});
    EXPECT_TRUE(queue.send());
    plant.listed.ranges = {{control_valve, {0, 50}}};
    plant.change_meter({{"total", ValueType::uint32}});
    EXPECT_FALSE(queue.send());
    EXPECT_THAT(ends, ElementsAre(Dispatch::outdated));
}

}  // namespace
}  // namespace punctual::bridge
