#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// The plan that a patch starts from, by the places that its nodes have in a draft. Nodes that the draft lacks are
/// gone.
class RunningPlan {
public:
    RunningPlan(const Plan& plan, const LinkModel& model);

    /// Empty for a newcomer.
    [[nodiscard]] const NodePlan& part(RadioIndex node) const { return parts_[node] ? *parts_[node] : no_part_; }
    [[nodiscard]] std::optional<RadioIndex> parent(RadioIndex node) const;
    [[nodiscard]] const Link* find(const DraftLink& link) const;

    [[nodiscard]] DraftSlot slot(const DraftLink& link, const Appointment& appointment) const;
    [[nodiscard]] DraftSlot slot(const DraftLink& link, const FarWindow& window) const;

private:
    [[nodiscard]] RadioIndex radio(RadioIndex node, std::uint8_t place) const;

    const LinkModel& model_;
    std::vector<const NodePlan*> parts_;
    NodePlan no_part_;
};

/// Enters the slots of `PlanningTask::beside` in the draft's collisions.
void avoid_slots(Draft& draft, const Plan& beside);

/// The survey says that the link between these nodes has broken.
bool is_lost(const LinkModel& model, RadioIndex one, RadioIndex other);
/// A link that is worth moving to. For a worse one, a patch had better wait for the lost link to mend.
inline constexpr float most_dependable_failure = 0.5F;
bool is_dependable(const LinkModel& model, RadioIndex device, RadioIndex node,
                   float most_failure = most_dependable_failure);

}  // namespace punctual::mesh::scheduler
