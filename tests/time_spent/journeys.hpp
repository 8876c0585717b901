#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <deque>
#include <span>

#include "watcher.hpp"

namespace punctual::time_spent {

/// Follows each reading of the scored seconds from its sensor to the controller, and says what it waited for.
class Journeys final : public Watcher {
public:
    Journeys(const Plant& plant, Span scored)
        : Watcher(plant), directory_(plant.directory), scored_(scored), flows_(directory_.flows.size()) {}

    void add(const MessageRow& row) override {
        const FlowSpec& spec = directory_.flows[number(row.flow)].spec;
        if (spec.direction != Direction::up) return;
        Flow& flow = flows_[number(row.flow)];
        if (row.stage == Stage::sent) {
            while (!flow.open.empty() && flow.open.front().sent + spec.deadline < row.at) flow.open.pop_front();
            flow.open.push_back({flow.sent++, {row.payload.begin(), row.payload.end()}, row.at, row.at});
            if (scored_.holds(row.at)) ++by_deadline_[spec.deadline].sent;
            return;
        }
        const auto is_it = [&](const Journey& each) { return std::ranges::equal(each.payload, row.payload); };
        const auto journey = std::ranges::find_if(flow.open, is_it);
        if (journey == flow.open.end() || journey->holders.empty() || !scored_.holds(journey->sent)) return;
        journey->parts.after = row.at - journey->counted_to;
        by_deadline_[spec.deadline].arrived.push_back(journey->parts);
    }

    void print() {
        fmt::print(
            "| D, ms | readings, by delay | ms | for the first hop | at relays | for retries | on the air | "
            "after the gateway | hops | retried |\n|---|---|---|---|---|---|---|---|---|---|\n");
        for (auto& [deadline, group] : by_deadline_) {
            std::ranges::sort(group.arrived, {}, &Parts::total);
            const auto count = static_cast<double>(group.arrived.size());
            for (const auto& [name, from, to] : bands) {
                const auto first = static_cast<std::size_t>(from * count);
                const auto last = static_cast<std::size_t>(to * count);
                if (first == last) continue;
                fmt::print("| {} | {} ", deadline / 1ms, name);
                print_means(std::span(group.arrived).subspan(first, last - first));
            }
            fmt::print("| {} | not handed over: {:.2f}% of {} |\n", deadline / 1ms, 100 - 100 * count / group.sent,
                       group.sent);
        }
    }

private:
    struct Parts {
        Duration first_wait{}, relay_wait{}, retry_wait{}, air{};
        Duration after{};  ///< The wire, two disks, and the wait for earlier readings of the flow.
        int hops = 0;
        bool was_retried = false;

        [[nodiscard]] Duration total() const { return first_wait + relay_wait + retry_wait + air + after; }
    };
    struct Journey {
        std::size_t index = 0;  ///< Among its flow's readings.
        std::vector<std::uint8_t> payload;
        TrueTime sent, counted_to;
        std::vector<std::size_t> holders;  ///< The devices that have sent it, in order.
        Parts parts;
    };
    struct Flow {
        std::size_t sent = 0;
        std::deque<Journey> open;
        /// The air shows only a serial's last bits. A sensor mostly sends its latest reading, which gives their offset.
        std::array<int, mesh::serial_page> offset_votes{};
    };
    struct Group {
        double sent = 0;
        std::vector<Parts> arrived;
    };
    struct Band {
        const char* name;
        double from, to;
    };
    static constexpr std::array<Band, 4> bands{{{"typical (45 to 55%)", 0.45, 0.55},
                                                {"up to 90%", 0, 0.9},
                                                {"90 to 99%", 0.9, 0.99},
                                                {"slowest 1%", 0.99, 1}}};

    void on_try(const Try& attempt) override {
        for (const mesh::Message& message : attempt.messages) {
            if (!message.is_reading()) continue;
            Flow& flow = flows_[number(message.flow)];
            const auto offset_from = [&](std::size_t index) { return (message.serial - index) % mesh::serial_page; };
            if (attempt.sender.device == number(directory_.flows[number(message.flow)].spec.device))
                ++flow.offset_votes[offset_from(flow.sent - 1)];
            const auto offset =
                static_cast<Serial>(std::ranges::max_element(flow.offset_votes) - flow.offset_votes.data());
            const auto journey = std::find_if(flow.open.rbegin(), flow.open.rend(),
                                              [&](const Journey& each) { return offset_from(each.index) == offset; });
            if (journey != flow.open.rend()) count(*journey, attempt);
        }
    }

    static void count(Journey& journey, const Try& attempt) {
        const auto holder = std::ranges::find(journey.holders, attempt.sender.device);
        const bool is_new_hop = holder == journey.holders.end();
        // After a lost acknowledgement, a device repeats what has already moved on.
        if (attempt.air.from < journey.counted_to || (!is_new_hop && *holder != journey.holders.back())) return;
        Parts& parts = journey.parts;
        Duration& wait = !is_new_hop ? parts.retry_wait : journey.holders.empty() ? parts.first_wait : parts.relay_wait;
        wait += attempt.air.from - journey.counted_to;
        parts.air += attempt.air.length();
        journey.counted_to = attempt.air.until;
        parts.was_retried |= !is_new_hop;
        if (is_new_hop) journey.holders.push_back(attempt.sender.device);
        parts.hops = static_cast<int>(journey.holders.size());
    }

    static void print_means(std::span<const Parts> band) {
        const auto mean = [&](auto of) {
            double sum = 0;
            for (const Parts& parts : band) sum += of(parts);
            return sum / static_cast<double>(band.size());
        };
        const auto ms = [&](auto part) {
            return mean([&](const Parts& parts) { return 1000 * to_seconds(std::invoke(part, parts)); });
        };
        fmt::print("| {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.0f}% |\n", ms(&Parts::total),
                   ms(&Parts::first_wait), ms(&Parts::relay_wait), ms(&Parts::retry_wait), ms(&Parts::air),
                   ms(&Parts::after), mean(std::mem_fn(&Parts::hops)), 100 * mean(std::mem_fn(&Parts::was_retried)));
    }

    const Directory& directory_;
    Span scored_;
    std::vector<Flow> flows_;
    std::map<Duration, Group> by_deadline_;
};

}  // namespace punctual::time_spent
