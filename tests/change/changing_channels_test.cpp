#include <gmock/gmock.h>

#include "change/simulated_apply.hpp"
#include "stories/story.hpp"
#include "support/first_seed.hpp"
#include "support/known_issue.hpp"

namespace punctual::change::changing_channels_test {
namespace {

constexpr Duration start = 30s;
constexpr Duration done = 75s;

/// Three gateways, and 30 devices that are up to four hops away. No node's setup ever has the new channels.
class ChangingChannels : public Story {
protected:
    ChangingChannels() {
        trial.options.first_channels = {11, 12, 13, 14, 15, 16, 17, 18};
        radio().channel_spread_db = RadioSettings{}.channel_spread_db;
        gateway(0, 0);
        gateway(0, 0.7);
        gateway(0, 1.4);
        for (int x = 1; x <= 10; ++x) {
            for (int y = 0; y < 3; ++y)
                flows.push_back(flow(0.4 * x, 0.6 * y, flows.size() % 5 == 4 ? command : reading));
        }
    }

    void change_to(const std::vector<Channel>& channels) {
        Directory rows = trial.plant.directory;
        rows.band = with_channels(apply->lists().band, trial.options.first_channels, channels);
        apply->put_in_force(rows);
    }

    void set_out(Duration duration, const std::vector<Channel>& channels) {
        apply.emplace(begin(duration), DeviceIndexes{0, 1, 2});
        run_until(start);
        change_to(channels);
    }

    void on_transmit(TrueTime now, RadioPlace /*place*/, const Transmission& transmission) override {
        last_used[transmission.channel] = now.time_since_epoch();
    }

    [[nodiscard]] std::vector<Channel> used_after(Duration time) const {
        std::vector<Channel> channels;
        for (const auto& [channel, last] : last_used) {
            if (last > time) channels.push_back(channel);
        }
        return channels;
    }

    void expect_a_change_that_nobody_notices(const std::vector<Channel>& channels) {
        set_out(done + 20s, channels);
        Duration reported_at = start;
        while (reported_at < done && apply->reports.begin()->second.progress.channels != channels)
            run_until(reported_at += 100ms);
        end();
        EXPECT_LT(reported_at, done);
        EXPECT_EQ(used_after(reported_at + 1s), channels);
        for (const FlowId flow : flows) EXPECT_TRUE(held(flow, start, done + 15s));
    }

    const std::vector<Channel> others{18, 19, 20, 21, 22, 23, 24, 25};
    std::vector<FlowId> flows;
    std::map<Channel, Duration> last_used;
    std::optional<SimulatedApply> apply;
};

TEST_F(ChangingChannels, SomeAreDropped) { expect_a_change_that_nobody_notices({11, 13, 15, 17}); }

TEST_F(ChangingChannels, SomeAreAdded) { expect_a_change_that_nobody_notices(Hardware{}.channels); }

TEST_F(ChangingChannels, AllButOneAreReplaced) { expect_a_change_that_nobody_notices(others); }

class UnlikeChannels : public ChangingChannels {
public:
    std::ptrdiff_t marked_by_a_change(std::uint64_t seed) {
        trial.scenario.seed = seed;
        radio().channel_spread_db = 12;
        set_out(done + 20s, others);
        end();
        return std::ranges::count_if(
            flows, [&](FlowId flow) { return held(flow, start - 5s, start) && !held(flow, start, done + 15s); });
    }
    void TestBody() override {}
};

// About every other seed shows it.
TEST(ChangingUnlikeChannels, KnownIssueFlowsAreMarkedIfMostAreNewAndChannelsDifferMuch) {
    constexpr std::ptrdiff_t marked_with_no_change = 2;
    constexpr std::ptrdiff_t most_marked = 18;
    std::ptrdiff_t runs = 1;
    std::ptrdiff_t marked = UnlikeChannels().marked_by_a_change(first_seed());
    EXPECT_LE(marked, most_marked);
    while (runs < 12 && (runs < 3 || marked <= runs * marked_with_no_change))
        marked += UnlikeChannels().marked_by_a_change(first_seed() + runs++);
    expect_known_issue(
        marked, {.right = testing::Le(runs * marked_with_no_change), .at_worst = testing::Le(runs * most_marked)});
}

TEST_F(ChangingChannels, ASecondChangeFollowsTheFirst) {
    set_out(done + 40s, others);
    run_until(start + 5s);
    change_to({15, 18, 26});
    end();
    EXPECT_THAT(used_after(done + 20s), testing::ElementsAre(15, 18, 26));
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, start, done + 35s));
}

TEST_F(ChangingChannels, DevicesAndAGatewayThatWereOffFindThePlant) {
    happens(start - 1s, done - start, event::PowerOff{{1, device_of(flows[1]), device_of(flows.back())}});
    set_out(done + 70s, others);
    end();
    EXPECT_EQ(used_after(done + 30s), others);
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, done + 60s, done + 65s));
}

TEST_F(ChangingChannels, ThePlantStartsOnTheNewOnesAfterABlackout) {
    DeviceIndexes all{0, 1, 2};
    for (const FlowId flow : flows) all.push_back(device_of(flow));
    happens(start + 5s, 2s, event::PowerOff{all});
    set_out(done + 35s, others);
    end();
    EXPECT_EQ(used_after(done), others);
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, done + 25s, done + 30s));
}

TEST_F(ChangingChannels, StandbyPlansFollow) {
    happens(done + 10s, 1h, event::PowerOff{{1}});
    set_out(done + 30s, others);
    end();
    EXPECT_EQ(used_after(done), others);
}

}  // namespace
}  // namespace punctual::change::changing_channels_test
