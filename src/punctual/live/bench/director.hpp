#pragma once

#include <future>

#include "punctual/live/bench/cluster.hpp"
#include "punctual/live/bench/fault_plan.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Keeps every process in the condition that the scenario asks for, from its 0 on.
class Director {
public:
    using Say = std::function<void(const std::string&)>;

    /// Powers the parts, which begin at `start.zero`. All but `start` must outlive this.
    Director(net::Loop& loop, Cluster& cluster, const Directory& directory, const FaultPlan& plan, Start start,
             Say say);

    /// Gives power to a part that is new or has died unasked.
    void revive(std::size_t part, Duration delay);
    /// The most that a step of the plan came late.
    [[nodiscard]] Duration worst_lateness() const { return worst_lateness_; }

private:
    void play_due_steps();
    void play(TrueTime time, const FaultPlan::Step& step);
    void load_next();
    void bring_about(std::size_t part, const FaultPlan::Condition& condition);
    void copy_disk_aside(const FaultPlan::DiskCopy& copy);
    void replace_disk(const FaultPlan::DiskCopy& copy);
    [[nodiscard]] FaultPlan::Condition condition_of(std::size_t part) const;
    [[nodiscard]] Path disk_of(std::size_t gateway) const;
    [[nodiscard]] Path place_of(const FaultPlan::DiskCopy& copy) const;

    net::Loop& loop_;
    Cluster& cluster_;
    const Directory& directory_;
    const FaultPlan& plan_;
    Start start_;
    Say say_;
    std::map<std::size_t, std::size_t> part_of_;
    std::map<TrueTime, FaultPlan::Step>::const_iterator next_step_;
    TrueTime played_;
    Duration worst_lateness_{};
    std::map<Path, std::future<void>> copies_;
    std::map<std::size_t, net::Timer> revivals_;
    std::vector<std::size_t> to_load_;
    net::Timer loader_;
    net::Timer timer_;
};

}  // namespace punctual::live
