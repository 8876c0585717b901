#include "punctual/sim/network.hpp"

#include <gmock/gmock.h>

#include "sim/idle_process.hpp"

namespace punctual::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Machine final : public IdleProcess, public WireHost {
public:
    Machine(Agenda& agenda, Network& network, std::optional<Address> gateway)
        : IdleProcess(agenda), port(network.add_port(*this, {.gateway = gateway})) {
        port.open(*this);
    }

    void on_link_up(Instant /*now*/, LinkId link, const Peer& /*peer*/) override { ups.push_back(link); }
    void on_link_down(Instant /*now*/, LinkId link) override { downs.push_back(link); }
    void on_link_message(Instant now, LinkId /*link*/, ByteView message) override {
        received.push_back(message[0]);
        received_at = now;
    }
    void send(std::uint8_t byte) { port.send(ups.back(), std::array{byte}); }

    Network::Port& port;
    std::vector<LinkId> ups;
    std::vector<LinkId> downs;
    std::vector<int> received;
    Instant received_at;
};

struct NetworkTest : testing::Test {
    NetworkTest() { pass(10ms); }
    void pass(Duration duration) { agenda.run_until(agenda.now() + duration); }

    Agenda agenda;
    Network network{agenda, Random(1)};
    Machine first{agenda, network, Address{0}};
    Machine second{agenda, network, Address{1}};
};

TEST_F(NetworkTest, TakesAFixedTimePlusAnExponentialOne) {
    constexpr int messages = 20'000;
    Duration least = 1s;
    Duration total{};
    for (int i = 0; i < messages; ++i) {
        const Instant sent = second.now();
        first.send(0);
        pass(5ms);
        least = std::min(least, second.received_at - sent);
        total += second.received_at - sent;
    }
    EXPECT_EQ(least, 200us);
    EXPECT_NEAR(to_ms(total) / messages, 0.3, 0.003);
}

TEST_F(NetworkTest, KeepsMessagesInOrder) {
    for (std::uint8_t i = 0; i < 200; ++i) first.send(i);
    pass(10ms);
    EXPECT_EQ(second.received.size(), 200);
    EXPECT_TRUE(std::ranges::is_sorted(second.received));
}

TEST_F(NetworkTest, HoldsDataUntilTheLastPartitionHeals) {
    const Network::Sides sides{{&first.port, 0}, {&second.port, 1}};
    const std::size_t one = network.partition(sides);
    const std::size_t another = network.partition(sides);
    first.send(1);
    network.heal(one);
    pass(10s);
    EXPECT_THAT(second.received, IsEmpty());
    network.heal(another);
    pass(10ms);
    EXPECT_THAT(second.received, ElementsAre(1));
}

TEST_F(NetworkTest, AOneWayPartitionHoldsOnlyWhatTheLowerSideSends) {
    const std::size_t cut = network.partition({{&first.port, 0}, {&second.port, 1}}, true);
    first.send(1);
    second.send(2);
    pass(10s);
    EXPECT_THAT(first.received, ElementsAre(2));
    EXPECT_THAT(second.received, IsEmpty());
    network.heal(cut);
    pass(10ms);
    EXPECT_THAT(second.received, ElementsAre(1));
}

TEST_F(NetworkTest, HoldsDataForAPausedProcess) {
    second.pause();
    first.send(1);
    pass(10s);
    EXPECT_THAT(second.received, IsEmpty());
    second.resume();
    second.port.resume();
    pass(10ms);
    EXPECT_THAT(second.received, ElementsAre(1));
}

TEST_F(NetworkTest, SaysNothingOfAPowerCutUntilTheMachineIsBack) {
    second.power_off();
    second.port.shut(false);
    first.send(1);
    pass(10s);
    EXPECT_THAT(first.downs, IsEmpty());
    second.power_on();
    second.port.open(second);
    pass(110ms);
    ASSERT_EQ(first.ups.size(), 2);
    EXPECT_THAT(first.downs, ElementsAre(first.ups[0]));
    first.send(2);
    pass(10ms);
    EXPECT_THAT(second.received, ElementsAre(2));
}

TEST_F(NetworkTest, ClosesALinkWithTooMuchWaitingAndDialsAgain) {
    const std::size_t partition = network.partition({{&first.port, 0}, {&second.port, 1}});
    const std::vector<std::uint8_t> large(max_wire_message_bytes);
    for (int i = 0; i < 5; ++i) first.port.send(first.ups[0], large);
    pass(1s);
    EXPECT_THAT(first.downs, ElementsAre(first.ups[0]));
    EXPECT_EQ(first.ups.size(), 1);
    network.heal(partition);
    pass(110ms);
    EXPECT_EQ(first.ups.size(), 2);
    EXPECT_THAT(second.downs, ElementsAre(second.ups[0]));
}

TEST_F(NetworkTest, LinksClientsToGatewaysAndNotToEachOther) {
    const Machine client(agenda, network, std::nullopt);
    const Machine another(agenda, network, std::nullopt);
    pass(110ms);
    EXPECT_EQ(client.ups.size(), 2);
    EXPECT_EQ(another.ups.size(), 2);
    EXPECT_EQ(first.ups.size(), 3);
}

}  // namespace
}  // namespace punctual::sim
