#pragma once

#include <map>
#include <memory>
#include <queue>
#include <vector>

#include "punctual/controller/delivery/valve_flow.hpp"
#include "punctual/core/flow_labels.hpp"

namespace punctual::control {

/// The directory's flows, and when each has to be reviewed next.
class FlowTable {
public:
    explicit FlowTable(Surroundings& around) : around_(around) {}

    /// Adds and changes flows, and closes those that are no longer listed.
    void set_directory(const Directory& directory);
    /// Null unless it was listed earlier in this controller's life, and is not now.
    [[nodiscard]] const Flow* find_removed(FlowId flow) const;
    /// Null for a flow that is not listed, or is not of that kind.
    [[nodiscard]] Flow* find(FlowId flow) const;
    [[nodiscard]] ValveFlow* find_valve(FlowId flow) const;
    [[nodiscard]] const std::vector<ValveFlow*>& valves() const { return valves_; }
    [[nodiscard]] const FlowLabels& labels() const { return labels_; }

    /// Starts to load these flows' state into the cache. It is only a hint.
    void prefetch(const std::vector<Arrival>& arrivals) const;
    /// Call it after every event of a flow.
    void review(Flow& flow);
    void review_due();
    void review_all();
    void review_culprits();
    void save_all();
    void pardon_all(bool new_paths);
    void on_new_plan();
    /// One of a flow that is not listed is kept until it is, since gateways give them only once.
    void on_checkpoint(const wire::Checkpoint& checkpoint);
    /// The gateways may have lost these flows' checkpoints.
    void on_loss(const wire::CheckpointLoss& loss, bool had_read);
    /// The controller has a majority of the gateways again.
    void on_return();
    /// That controller, whose checkpoints have no dates, had exited by then.
    void on_exit_dated(std::uint64_t controller, UtcTime latest);
    /// A flow that is listed, or has been.
    [[nodiscard]] Flow& any(FlowId flow) const { return *slots_[number(flow)].flow; }
    [[nodiscard]] Instant next_review() const { return due_.empty() ? never : due_.top().at; }

private:
    struct Slot {
        /// Stays when the flow is taken off the list: its commands still end, and its window is not reset.
        std::unique_ptr<Flow> flow;
        bool listed = false;
        Address device{};
        std::uint32_t hardware = 0;
        Instant due = never;
    };
    struct Due {
        Instant at;
        FlowId flow{};

        bool operator>(const Due& other) const { return std::pair(at, flow) > std::pair(other.at, other.flow); }
    };

    void list(const FlowSpec& spec);
    template <class Item>
    void prefetch_each(const std::vector<Item>& items) const;

    Surroundings& around_;
    std::vector<Slot> slots_;  ///< By number.
    std::vector<ValveFlow*> valves_;
    FlowLabels labels_;
    /// By flow, and by whether it has a state: a gateway's own note of the serials in use has none.
    std::map<std::pair<FlowId, bool>, wire::Checkpoint> unlisted_;
    wire::CheckpointLoss loss_;  ///< The last.
    bool read_before_loss_ = false;
    /// A message nearly always puts its flow's review off. Such an entry is left to come early, so messages cost no
    /// work here.
    std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
    std::vector<Due> taken_;  ///< Kept only so that it need not be allocated.
};

}  // namespace punctual::control
