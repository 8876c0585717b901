// Each write to a client costs the gateway's loop far more than its bytes, so these tests count writes
// (journal/cost-of-a-client.md).
#include <gtest/gtest.h>

#include "punctual/gateway/clients.hpp"

namespace punctual {
namespace {

/// A gateway's clients, with a batch of one reading every 2 ms. All that a link is sent at one instant is one write.
class ManyClients : public ::testing::Test, private Wire {
protected:
    struct Received {
        std::set<Instant> writes;
        std::vector<Serial> serials;
        Duration longest_wait{};
        std::size_t serials_before_lists = 0;
    };

    LinkId add(bool observer) {
        const LinkId link{static_cast<std::uint32_t>(clients.all().size())};
        Clients::Client& client = clients.add(now, link, {.may_read = true, .permit = Permit::full()}, 0);
        client.clock.on_beat(now, {now, ClockBeat::Echo{now, now}});
        EXPECT_TRUE(clients.place(now, client, {.controller = number(link), .observer = observer}));
        return link;
    }
    void add(std::size_t count, bool observer) {
        while (count-- > 0) add(observer);
    }
    void wait(Duration time) {
        const Instant until = now + time;
        while (clients.next_wakeup() <= until) clients.on_wakeup(now = clients.next_wakeup());
        now = until;
    }
    void deliver(Serial batches, Duration time_left) {
        for (; batches > 0; --batches) {
            delivered_at_.push_back(now);
            clients.deliver(now, {{.serial = delivered_at_.size() - 1, .sent_after = now}}, now + time_left);
            wait(2ms);
        }
    }

    Instant now{10s};
    GatewayCounters counters;
    Outlet<wire::ToController> outlet{*this, counters};
    Clients clients{outlet, [](Instant, const Peer&, const std::string&) {}};
    std::map<LinkId, Received> received;

private:
    void send(LinkId link, ByteView bytes) override {
        Received& own = received[link];
        own.writes.insert(now);
        const wire::ToController message = decode_message<wire::ToController>(bytes).value();
        if (std::holds_alternative<wire::DirectoryUpdate>(message)) own.serials_before_lists = own.serials.size();
        const auto* evidence = std::get_if<wire::Evidence>(&message);
        for (const Arrival& arrival : evidence != nullptr ? evidence->arrivals : std::vector<Arrival>()) {
            own.serials.push_back(arrival.serial);
            own.longest_wait = std::max(own.longest_wait, now - delivered_at_.at(arrival.serial));
        }
    }
    void close(LinkId /*link*/) override {}

    std::vector<Instant> delivered_at_;
};

TEST_F(ManyClients, AFewGetEachBatchAtOnce) {
    add(1, false);
    add(2, true);
    deliver(400, 100ms);
    for (const auto& [link, own] : received) EXPECT_EQ(own.longest_wait, 0us);
}

TEST_F(ManyClients, ObserversShareWritesAndLackNothing) {
    const LinkId standby = add(false);
    add(Clients::places, true);
    deliver(400, 100ms);
    wait(40ms);
    ASSERT_EQ(received.size(), Clients::places + 1);
    for (const auto& [link, own] : received) {
        EXPECT_EQ(own.serials.size(), 400);
        EXPECT_TRUE(std::ranges::is_sorted(own.serials));
        EXPECT_LE(own.longest_wait, link == standby ? 0ms : 20ms);
        EXPECT_LE(own.writes.size(), link == standby ? 400 : 42);
    }
    EXPECT_EQ(clients.next_wakeup(), never);
}

TEST_F(ManyClients, OnlyControllersWithoutAValveWait) {
    const LinkId in_charge = add(false);
    const LinkId other = add(false);
    add(Clients::places - 2, false);
    clients.find(in_charge)->claimed_at = now;
    deliver(400, 100ms);
    EXPECT_EQ(received[in_charge].longest_wait, 0us);
    EXPECT_LE(received[other].writes.size(), 42);
}

TEST_F(ManyClients, AReadingThatIsAboutToExpireLeavesInTime) {
    const LinkId observer = add(true);
    add(Clients::places - 1, true);
    deliver(7, 100ms);
    ASSERT_LT(received[observer].serials.size(), 7);
    deliver(1, 13ms);
    wait(1ms);
    EXPECT_EQ(received[observer].serials.size(), 8);
}

TEST_F(ManyClients, ReadingsThatAreAllInAHurryStillShareWrites) {
    const LinkId observer = add(true);
    add(Clients::places - 1, true);
    deliver(400, 8ms);
    EXPECT_LE(received[observer].longest_wait, 15ms);
    EXPECT_LE(received[observer].writes.size(), 85);
}

TEST_F(ManyClients, NoTurnMakesManyWrites) {
    add(Clients::places, true);
    add(Clients::places, false);
    deliver(400, 8ms);
    std::map<Instant, int> writes;
    for (const auto& [link, own] : received) {
        EXPECT_LE(own.longest_wait, 30ms);
        for (const Instant at : own.writes) ASSERT_LE(++writes[at], 4);
    }
    EXPECT_EQ(received.size(), 2 * Clients::places);
}

TEST_F(ManyClients, NoOtherMessageOvertakesEvidence) {
    const LinkId observer = add(true);
    add(Clients::places - 1, true);
    deliver(5, 100ms);
    ASSERT_LT(received[observer].serials.size(), 5);
    clients.tell_all(wire::DirectoryUpdate{});
    EXPECT_EQ(received[observer].serials_before_lists, 5);
}

}  // namespace
}  // namespace punctual
