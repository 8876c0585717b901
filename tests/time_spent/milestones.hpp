#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "watcher.hpp"

namespace punctual::time_spent {

/// Notes when each flow first reached each step of a cold start.
class Milestones final : public Watcher {
public:
    explicit Milestones(const Plant& plant) : Watcher(plant), directory_(plant.directory) {}

    void add(const MessageRow& row) override {
        if (row.stage == Stage::delivered) delivered_.try_emplace(row.flow, row.at);
    }
    void add(const StatusRow& row) override {
        if (row.state == "admitted") admitted_.try_emplace(row.flow, row.at);
        if (!admitted_.contains(row.flow) && !row.cause.empty()) held_out_by_[row.flow] = row.cause;
    }

    void print() const {
        fmt::print("| step, in s from power-on | half of the flows | 90% | last | never |\n|---|---|---|---|---|\n");
        print_step("a message is on the air", on_air_);
        print_step("one is handed over", delivered_);
        print_step("the flow is admitted", admitted_);
        print_slowest();
    }

private:
    using Times = std::map<FlowId, TrueTime>;

    void on_try(const Try& attempt) override {
        for (const mesh::Message& message : attempt.messages) {
            if (message.is_reading() || message.goes_down()) on_air_.try_emplace(message.flow, attempt.air.from);
        }
    }

    /// When that share of all flows had got there. Infinite if it never had.
    [[nodiscard]] double seconds_until(const Times& times, double share) const {
        std::vector<TrueTime> sorted;
        for (const auto& [flow, time] : times) sorted.push_back(time);
        std::ranges::sort(sorted);
        const auto place = static_cast<std::size_t>(share * static_cast<double>(directory_.flows.size()));
        return place < sorted.size() ? to_seconds(sorted[place].time_since_epoch()) : INFINITY;
    }

    void print_step(std::string_view name, const Times& times) const {
        TrueTime last{};
        for (const auto& [flow, time] : times) last = std::max(last, time);
        fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} | {} |\n", name, seconds_until(times, 0.5),
                   seconds_until(times, 0.9), to_seconds(last.time_since_epoch()),
                   directory_.flows.size() - times.size());
    }

    void print_slowest() const {
        const double most_are_in = seconds_until(admitted_, 0.9);
        std::map<std::string, int> causes;
        for (const FlowEntry& flow : directory_.flows) {
            const auto admitted = admitted_.find(flow.spec.id);
            if (admitted != admitted_.end() && to_seconds(admitted->second.time_since_epoch()) <= most_are_in) continue;
            const auto cause = held_out_by_.find(flow.spec.id);
            ++causes[cause == held_out_by_.end() ? "none given" : cause->second];
        }
        fmt::print("\nThe flows that were admitted after the first 90%, or never, by their last cause:");
        for (const auto& [cause, flows] : causes) fmt::print(" {} {};", cause, flows);
        fmt::print("\n");
    }

    const Directory& directory_;
    Times on_air_, delivered_, admitted_;
    std::map<FlowId, std::string> held_out_by_;
};

}  // namespace punctual::time_spent
