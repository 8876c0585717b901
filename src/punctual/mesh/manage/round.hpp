#pragma once

#include <optional>
#include <vector>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Tells whether a region's flows have changed.
Tag digest(const std::vector<FlowSpec>& flows);

/// The devices leave every region that runs beside the one that they have joined, or may come to.
void keep_in_one_region(const std::vector<Address>& joiners, const RegionName& joined, const Lists& lists,
                        Layout& layout);

/// The plans that are ordered together, and issued together once all have been made.
struct Round {
    enum class Work : std::uint8_t {
        none,
        extend,   ///< A patch, whose parts each start as they arrive.
        replace,  ///< A whole plan, which starts by a notice.
        annex,    ///< A new region for one gateway, as in `Change::annexes`.
    };
    struct Job {
        Region region;
        Work work = Work::none;
        bool is_urgent = false;  ///< As in `Change`.
        std::optional<std::vector<EncodedPlan>> plans;
        std::optional<Address> maker;  ///< The gateway that has been sent the order.
    };

    std::uint64_t id = 0;
    Lists lists;  ///< As they were when it began.
    /// The regions that it divides anew. Without any, it has a job for each region in force.
    std::vector<Region> redrawn;
    std::optional<Address> absent;  ///< If it makes a standby plan.
    std::vector<Job> jobs;

    [[nodiscard]] bool is_complete() const;
};

/// Nothing if the round changes nothing.
std::optional<PlanUpdate> to_update(Instant now, const Round& round, const PlantView& view);

}  // namespace punctual::mesh
