#pragma once

#include <map>
#include <set>

#include "punctual/air/true_time.hpp"
#include "punctual/live/process/orders.hpp"

namespace punctual::live {

/// What a scenario does to nodes' processes, disks and wires, and when. Nodes are places in `Directory::devices`.
class FaultPlan {
public:
    struct Condition {
        bool powered = true;
        bool paused = false;
        Faults faults;
    };

    /// A gateway's disk as it was some time before an event that puts it back.
    struct DiskCopy {
        std::size_t gateway = 0;
        std::size_t event = 0;
    };

    struct Step {
        std::set<std::size_t> changing;    ///< Their condition may change now.
        std::set<std::size_t> due_back;    ///< They get power again shortly.
        std::vector<DiskCopy> to_copy;     ///< To be taken now.
        std::vector<DiskCopy> to_replace;  ///< Where no copy was taken, the disk is emptied.
    };

    /// Both must outlive this.
    FaultPlan(const Directory& directory, const Scenario& scenario);

    [[nodiscard]] const std::map<TrueTime, Step>& steps() const { return steps_; }
    [[nodiscard]] Condition condition(std::size_t node, TrueTime time) const;
    /// Whether any event strikes the node, which then needs a process of its own.
    [[nodiscard]] bool strikes(std::size_t node) const { return events_of_.contains(node); }

private:
    void plan_power(std::size_t index, const event::PowerOff& off);

    const Directory& directory_;
    const Scenario& scenario_;
    std::map<std::size_t, std::vector<const Event*>> events_of_;
    std::map<TrueTime, Step> steps_;
};

}  // namespace punctual::live
