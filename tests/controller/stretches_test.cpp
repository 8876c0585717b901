#include "punctual/controller/promise/stretches.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"

namespace punctual::control {
namespace {

double chance_of_at_least(int misses, int messages, double rate) {
    double term = std::pow(1 - rate, messages);
    double sum = 0;
    for (int count = 0; count <= messages; term *= rate / (1 - rate) * (messages - count) / (count + 1), ++count)
        sum += count >= misses ? term : 0;
    return sum;
}

/// A flow that takes all that it is allowed. Its message number n is sent at n seconds.
struct Greedy {
    /// A mark leaves aside the misses among so many messages before it.
    static constexpr int grace = 10;

    explicit Greedy(double q) : rate(1 - q), stretches(q) {}

    [[nodiscard]] int sent() const { return static_cast<int>(missed.size()); }
    static Instant time_of(int message) { return Instant{message * 1s}; }
    void arrive(int count) {
        for (; count > 0; --count) {
            stretches.on_time(time_of(sent()));
            missed.push_back(false);
        }
    }
    void miss(int count) {
        for (count = std::min(count, stretches.allowance()); count > 0; --count) {
            stretches.missed(time_of(sent()), 1);
            missed.push_back(true);
        }
    }
    /// The last `unseen` messages are found to have missed only after the mark.
    void mark(int unseen) {
        unseen = std::min(unseen, stretches.allowance());
        missed.insert(missed.end(), unseen, true);
        marks.push_back(sent());
        stretches.marked(time_of(sent()), time_of(sent() - grace));
        stretches.missed_before_mark(unseen);
    }

    /// As the audit judges a stretch from this message until now.
    [[nodiscard]] double chance_from(int start) const {
        const auto own = std::ranges::lower_bound(marks, start);
        if (marks.end() - own <= 3) return 1;
        int messages = 0;
        int misses = 0;
        for (int at = start; at < sent(); ++at) {
            const auto excuses = [&](int mark) { return at < mark && mark <= at + grace; };
            if (missed[at] && std::any_of(own, own + 3, excuses)) continue;
            ++messages;
            misses += missed[at] ? 1 : 0;
        }
        return chance_of_at_least(misses, messages, rate);
    }

    double rate;
    Stretches stretches;
    std::vector<bool> missed;
    std::vector<int> marks;
};

TEST(Stretches, AFlowThatStaysWithinItsAllowanceKeepsRelapsingWhereverAStretchBegins) {
    Random random(1);
    const auto below = [&](int limit) { return static_cast<int>(random.uniform() * limit); };
    int near_the_limit = 0;
    for (int run = 0; run < 150; ++run) {
        Greedy flow(run % 2 == 0 ? 0.95 : 0.99);
        const int calm = 2 + below(40);
        double least = 1;
        for (int step = 0; step < 50 && flow.stretches.allowance() > 0; ++step) {
            flow.arrive(1 + below(calm));
            below(3) == 0 ? flow.mark(below(Greedy::grace)) : flow.miss(below(3));
            for (int start = 0; start < flow.sent(); start += 1 + below(3))
                least = std::min(least, flow.chance_from(start));
        }
        ASSERT_GE(least, 1e-9) << run;
        near_the_limit += least < 1e-7 ? 1 : 0;
    }
    EXPECT_GT(near_the_limit, 50);
}

TEST(Stretches, ThreeMarksAreFreeAndMessagesOnTimeEarnTheNext) {
    Greedy flow(0.95);
    for (int mark = 0; mark < 3; ++mark) {
        EXPECT_EQ(flow.stretches.allowance(), Stretches::unlimited);
        flow.mark(10);
    }
    EXPECT_EQ(flow.stretches.allowance(), 6);
    flow.arrive(200);
    EXPECT_NEAR(flow.stretches.allowance(), 35, 2);
    flow.stretches.clear();
    EXPECT_EQ(flow.stretches.allowance(), Stretches::unlimited);
}

TEST(Stretches, ForgivenessGoesNoFurtherThanAsked) {
    Greedy flow(0.99);
    for (int mark = 0; mark < 4; ++mark) flow.mark(10);
    ASSERT_EQ(flow.stretches.allowance(), 0);
    flow.stretches.forgive(5);
    EXPECT_EQ(flow.stretches.allowance(), 5);
}

}  // namespace
}  // namespace punctual::control
