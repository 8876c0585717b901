#include <gtest/gtest.h>

#include "controller/bench.hpp"
#include "punctual/controller/standby/saved_budget.hpp"
#include "punctual/core/random.hpp"

// Random weather on one flow, judged by a plain reading of the promises that shares nothing with the controller.
namespace punctual::controller_test {
namespace {

struct Message {
    Instant sent;
    Payload payload;
    bool promised = false;
    bool on_time = false;
};

struct Story {
    std::vector<Message> messages;
    std::vector<std::pair<Instant, Instant>> outages;
};

/// Spells of calm, loss and outage, each at a pace that the flow may have, and beginning at any moment.
/// The sender's host wakes it `lateness` after the beat on average, and it then catches up.
Story live_through(Bench& bench, Seat& seat, const FlowSpec& spec, Random& random, Duration lateness) {
    Story story;
    const bool down = spec.direction == Direction::down;
    const bool may_change_pace = spec.min_period < spec.period;
    Instant proved = bench.now;
    for (int spell = 0; spell < 60; ++spell) {
        const std::array losses{0.0, 0.0, 0.0, (1 - spec.q) / 3, 1 - spec.q, 3 * (1 - spec.q), 0.3, 0.6, 1.0};
        const double loss = losses.at(random.below(losses.size()));
        const bool dead = loss == 1 && random.chance(0.5);
        const std::array periods{spec.period, spec.period, std::max(spec.period / 2, spec.min_period), spec.min_period};
        const Duration period = periods.at(random.below(periods.size()));
        const Instant start = bench.now;
        Instant end = start + random.exponential(loss > 0.2 ? 2s : 25s);
        bench.valve_alive = down && !dead;
        bench.receipt_delay = [&] {
            return random.chance(loss) ? std::nullopt : std::optional(random.exponential(100ms));
        };
        Instant beat = bench.now;
        while (bench.now < end) {
            Message& message = story.messages.emplace_back(
                Message{bench.now, payload_of(down ? story.messages.size() : bench.next_serial[spec.id])});
            if (down) {
                seat.controller.on_wakeup(bench.now);
                seat.controller.send(valve, message.payload, bench.now);
            } else {
                const std::optional<Duration> late = !dead && random.chance(0.3)
                                                         ? std::optional(spec.deadline + random.exponential(100ms))
                                                         : std::nullopt;
                bench.sample(spec.id, random.chance(loss) ? late : random.between(1ms, spec.deadline));
            }
            const bool last = bench.now + period >= end && may_change_pace;
            beat += last ? random.between(1ms, period + spec.min_period) : period;
            const Instant next =
                lateness == 0us ? beat : std::max(bench.now + spec.min_period / 2, beat + random.exponential(lateness));
            if (last) end = next;
            for (; bench.now < next; bench.run_for(std::min<Duration>(50ms, next - bench.now))) {
                if (down || dead || bench.now - proved < 1300ms) continue;
                bench.prove(spec.id);
                proved = bench.now;
            }
        }
        if (dead) story.outages.emplace_back(start, bench.now);
        if (dead && !down && random.chance(0.3))
            bench.next_serial[spec.id] += serial_block - bench.next_serial[spec.id] % serial_block;
    }
    bench.run_for(5s);
    return story;
}

FlowState state_at(const Seat& seat, Instant at) {
    const auto next = std::partition_point(seat.statuses.begin(), seat.statuses.end(),
                                           [&](const FlowStatus& status) { return status.since <= at; });
    return next == seat.statuses.begin() ? FlowState::pending : std::prev(next)->state;
}

bool changes_within(const Seat& seat, Instant from, Instant to, FlowState state) {
    return std::any_of(seat.statuses.begin(), seat.statuses.end(), [&](const FlowStatus& status) {
        return status.state == state && from < status.since && status.since <= to;
    });
}

void fill_in_fates(Story& story, const Seat& seat, const FlowSpec& spec) {
    std::map<Payload, Instant> told;
    for (const Reading& reading : seat.readings) EXPECT_TRUE(told.emplace(reading.payload, reading.handed_over).second);
    for (const CommandResult& result : seat.results) {
        if (result.outcome == CommandOutcome::confirmed) told.emplace(result.payload, result.ended);
    }
    const std::vector<Serial> serials = seat.serials();
    EXPECT_TRUE(std::is_sorted(serials.begin(), serials.end()));
    for (Message& message : story.messages) {
        message.promised = state_at(seat, message.sent) == FlowState::admitted;
        message.on_time = told.contains(message.payload);
        if (!message.on_time) continue;
        EXPECT_LE(told[message.payload] - message.sent, spec.deadline + (spec.direction == Direction::down ? 1s : 0s));
    }
}

/// Where the slice that starts at this message ends, if half or more of it missed.
std::optional<std::size_t> bad_slice(const std::vector<Message>& messages, std::optional<std::size_t> start) {
    if (!start || *start >= messages.size()) return std::nullopt;
    std::size_t end = *start;
    int lead = 0;
    for (; end < messages.size() && messages[end].sent < messages[*start].sent + 980ms; ++end)
        lead += messages[end].on_time ? 1 : -1;
    return lead <= 0 ? std::optional(end) : std::nullopt;
}

/// The milliseconds between messages from this one until a second after `due`, with an x for each miss.
std::string show(const std::vector<Message>& messages, std::size_t first, Instant due) {
    std::string text;
    for (std::size_t i = std::max<std::size_t>(first, 9) - 8; i < messages.size() && messages[i].sent < due + 1s; ++i) {
        text += std::to_string((messages[i].sent - messages[i - 1].sent) / 1ms) + (messages[i].on_time ? " " : "x ");
    }
    return text;
}

void check_misses(const std::vector<Message>& messages, const Seat& seat, const FlowSpec& spec) {
    const auto budget = static_cast<std::size_t>(std::lround((1 - spec.q) * 2000));
    std::vector<std::size_t> misses;
    for (std::size_t i = 0; i < messages.size(); ++i) {
        if (!messages[i].promised || messages[i].on_time) continue;
        misses.push_back(i);
        ASSERT_FALSE(misses.size() > budget && i - misses[misses.size() - 1 - budget] < 2000)
            << "window, at message " << i;
        const auto third = bad_slice(messages, bad_slice(messages, i));
        if (!bad_slice(messages, third)) continue;
        const Instant due = std::max(messages[third.value()].sent, messages[i].sent + 2s) + spec.deadline + 250ms;
        ASSERT_TRUE(changes_within(seat, messages[i].sent, due, FlowState::degraded))
            << "silent: " << show(messages, i, due);
    }
}

/// `overpromised` is seldom near its limit. But the controller's guard holds only if it counts what the rule counts.
void check_tally(const std::vector<Message>& messages, const Seat& seat, const FlowSpec& spec, std::uint64_t counted) {
    const auto not_left_aside = [&](const Message& message) {
        return message.promised && !message.on_time &&
               !changes_within(seat, message.sent, message.sent + 2s + spec.deadline, FlowState::degraded);
    };
    EXPECT_GE(counted, std::ranges::count_if(messages, not_left_aside));
}

void check_marks(const Story& story, const Seat& seat, const FlowSpec& spec) {
    for (const auto& [start, stop] : story.outages) {
        if (stop <= start + 2s) continue;
        EXPECT_NE(state_at(seat, start + 2s), FlowState::admitted);
        EXPECT_FALSE(changes_within(seat, start + 2s, stop - 1us, FlowState::admitted));
    }
    for (const FlowStatus& mark : seat.marks(spec.id)) {
        EXPECT_FALSE(changes_within(seat, mark.since, mark.since + 2s, FlowState::admitted));
        EXPECT_FALSE(mark.reason.empty());
    }
}

void check_in_any_weather(FlowId flow, Duration lateness) {
    std::size_t kept = 0;
    std::size_t sent = 0;
    for (std::uint64_t seed = 1; seed <= 25; ++seed) {
        SCOPED_TRACE(seed);
        Bench bench;
        Random random(seed);
        Seat& seat = bench.add({flow});
        const FlowSpec spec = bench.directory.flows[number(flow)].spec;
        Story story = live_through(bench, seat, spec, random, lateness);
        fill_in_fates(story, seat, spec);
        check_misses(story.messages, seat, spec);
        check_tally(story.messages, seat, spec, control::saved_in(bench.checkpoints.at(flow)).value().misses);
        check_marks(story, seat, spec);
        sent += story.messages.size();
        for (const Message& message : story.messages) kept += message.promised && message.on_time ? 1 : 0;
    }
    EXPECT_GT(kept, sent / 4) << "refusing everything would keep every promise";
}

class Promises : public testing::TestWithParam<FlowId> {};

TEST_P(Promises, HoldInAnyWeather) { check_in_any_weather(GetParam(), 0us); }

TEST_P(Promises, HoldForASenderThatIsWokenLate) { check_in_any_weather(GetParam(), 25ms); }

INSTANTIATE_TEST_SUITE_P(Flows, Promises, testing::Values(pressure, valve, level),
                         [](const auto& flow) { return "flow" + std::to_string(number(flow.param)); });

}  // namespace
}  // namespace punctual::controller_test
