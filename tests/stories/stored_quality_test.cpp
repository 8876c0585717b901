#include "stories/story.hpp"

namespace punctual {
namespace {

class StoredQuality : public Story {
protected:
    StoredQuality() {
        two_gateways();
        gateway(0, 0);
        sensor = flow(1, 0, fast_reading);
    }

    std::vector<HistoryRow> rows(RowKind kind, Duration from, Duration until) {
        std::optional<History> answer;
        run().simulation().controller().act([&](ControlPort& port) {
            port.history({sensor, kind, sim::midnight + from, sim::midnight + until},
                         [&](History given) { answer = std::move(given); });
        });
        while (!answer) run().simulation().run_for(10ms);
        return answer->rows;
    }

    /// How many readings of this time history calls admitted, and how many not.
    std::pair<int, int> count(Duration from, Duration until) {
        std::pair<int, int> counts;
        for (const HistoryRow& row : rows(RowKind::arrival, from, until))
            ++(row.code == number(FlowState::admitted) ? counts.first : counts.second);
        return counts;
    }

    FlowId sensor;
};

TEST_F(StoredQuality, OfAReadingFollowsTheHistoryOfStatus) {
    happens(30s, 3s, event::Obstruct{{device_of(sensor)}, 100});
    begin(110s);
    run_until(100s);
    const std::vector<HistoryRow> changes = rows(RowKind::status, 0s, 100s);
    int marked = 0;
    for (const HistoryRow& row : rows(RowKind::arrival, 25s, 100s)) {
        const HistoryRow& change = *std::prev(std::ranges::upper_bound(changes, row.at, {}, &HistoryRow::at));
        if (change.code != number(FlowState::admitted)) {
            ++marked;
            EXPECT_EQ(row.code, number(FlowState::degraded));
        } else if (row.at > change.at + 200ms && abs(row.at - sim::midnight - 30s) > 1s) {
            EXPECT_EQ(row.code, number(FlowState::admitted));
        }
    }
    EXPECT_GT(marked, 0);
    end();
}

TEST_F(StoredQuality, NeedsNoChangeOfStatusInTheTimeThatIsAskedFor) {
    trial.mishaps.push_back({swarm::Mishap::Kind::controller_off, 60s, 60s});
    begin(200s);
    run_until(150s);
    const auto [good_before, degraded_before] = count(50s, 55s);
    EXPECT_GT(good_before, 90);
    EXPECT_EQ(degraded_before, 0);
    const auto [good_without, degraded_without] = count(100s, 105s);
    EXPECT_EQ(good_without, 0);
    EXPECT_GT(degraded_without, 90);
    end();
}

}  // namespace
}  // namespace punctual
