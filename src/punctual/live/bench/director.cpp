#include "punctual/live/bench/director.hpp"

#include <fmt/core.h>

#include "punctual/store/sqlite_disk.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

std::string_view in_words(const FaultPlan::Condition& condition) {
    if (!condition.powered) return "without power";
    if (condition.paused) return "paused";
    return condition.faults == Faults{} ? "running" : "running with a fault of its wire, disk or clock";
}

}  // namespace

Director::Director(net::Loop& loop, Cluster& cluster, const Directory& directory, const FaultPlan& plan, Start start,
                   Say say)
    : loop_(loop),
      cluster_(cluster),
      directory_(directory),
      plan_(plan),
      start_(std::move(start)),
      say_(std::move(say)),
      next_step_(plan.steps().begin()),
      loader_(loop, [this] { load_next(); }),
      timer_(loop, [this] { play_due_steps(); }) {
    for (std::size_t part = 0; part < cluster.parts().size(); ++part) {
        for (const std::size_t node : cluster.parts()[part].nodes) part_of_[node] = part;
        if (const auto condition = condition_of(part); condition.powered) bring_about(part, condition);
    }
    timer_.set(start_.zero);
}

FaultPlan::Condition Director::condition_of(std::size_t part) const {
    const auto& nodes = cluster_.parts()[part].nodes;
    return nodes.empty() ? FaultPlan::Condition{} : plan_.condition(nodes.front(), played_);
}

void Director::play_due_steps() {
    for (; next_step_ != plan_.steps().end(); ++next_step_) {
        const net::MachineTime due = start_.zero + next_step_->first.time_since_epoch();
        if (net::machine_now() < due) return timer_.set(due);
        play(next_step_->first, next_step_->second);
        if (!next_step_->second.changing.empty()) worst_lateness_ = std::max(worst_lateness_, net::machine_now() - due);
    }
}

void Director::play(TrueTime time, const FaultPlan::Step& step) {
    played_ = time;
    std::vector<std::size_t> losing_power;
    for (const std::size_t node : step.changing) {
        const FaultPlan::Condition condition = plan_.condition(node, time);
        const auto part = part_of_.find(node);
        if (part == part_of_.end()) {
            say_(fmt::format("{} runs elsewhere, and from now on should be {}", directory_.devices[node].name,
                             in_words(condition)));
        } else if (condition.powered) {
            bring_about(part->second, condition);
        } else if (cluster_.powered(part->second)) {
            losing_power.push_back(part->second);
        }
    }
    cluster_.power_off(losing_power);
    for (const auto& copy : step.to_copy) copy_disk_aside(copy);
    for (const auto& copy : step.to_replace) replace_disk(copy);
    for (const std::size_t node : step.due_back) {
        // One a turn of the loop, so that a step that falls due meanwhile is not held up.
        if (part_of_.contains(node)) to_load_.push_back(part_of_.at(node));
    }
    loader_.set_after(0us);
}

void Director::load_next() {
    if (to_load_.empty()) return;
    cluster_.load(to_load_.back());
    to_load_.pop_back();
    loader_.set_after(0us);
}

void Director::bring_about(std::size_t part, const FaultPlan::Condition& condition) {
    if (cluster_.powered(part)) {
        cluster_.order(part, condition.faults);
    } else {
        start_.faults = condition.faults;
        cluster_.power_on(part, start_);
    }
    cluster_.freeze(part, condition.paused);
}

void Director::revive(std::size_t part, Duration delay) {
    const auto again = [this, part] {
        if (const auto condition = condition_of(part); condition.powered) bring_about(part, condition);
    };
    revivals_.try_emplace(part, loop_, again).first->second.set_after(delay);
}

Path Director::disk_of(std::size_t gateway) const {
    return StateFolder{start_.state}.gateway(directory_.devices[gateway].name) / disk_folder;
}

Path Director::place_of(const FaultPlan::DiskCopy& copy) const {
    return StateFolder{start_.state}.scratch() / fmt::format("disk-{}-{}", copy.gateway, copy.event);
}

void Director::copy_disk_aside(const FaultPlan::DiskCopy& copy) {
    if (!part_of_.contains(copy.gateway) || !fs::exists(disk_of(copy.gateway))) return;
    copies_[place_of(copy)] =
        std::async(std::launch::async, [from = disk_of(copy.gateway), to = place_of(copy)] { copy_disk(from, to); });
}

// Renaming takes no time, however large the disk. The scratch folder goes when the run ends.
void Director::replace_disk(const FaultPlan::DiskCopy& copy) {
    if (!part_of_.contains(copy.gateway)) return;
    const Path disk = disk_of(copy.gateway);
    for (const auto& [place, copying] : copies_) copying.wait();  // One may be reading this very disk.
    const auto taken = copies_.extract(place_of(copy));
    if (taken) taken.mapped().get();
    if (fs::exists(disk)) fs::rename(disk, place_of(copy) += ".lost");
    if (taken && fs::exists(taken.key())) fs::rename(taken.key(), disk);
}

}  // namespace punctual::live
