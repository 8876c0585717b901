#pragma once

#include <map>
#include <optional>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// A notice goes down the links of the plan before. This adds ways to the orphans, which those don't reach, to the
/// change's parts.
void plan_notice(Instant now, const PlantView& view, const Change& change, std::vector<Part>& parts);

/// Decides when a change of plans that is wanted has reached enough of its devices, and gives it a start.
class Changeover {
public:
    explicit Changeover(const PlantView& view) : view_(view) {}

    /// The next layout, if a change is due. `is_planning` if more plans are being made.
    std::optional<Layout> review(Instant now, bool is_planning);
    /// The change is to wait for the new parts too.
    void on_patch(Edition edition);

private:
    struct Progress {
        std::size_t devices = 0;
        std::size_t holders = 0;
        std::size_t carried = 0;  ///< Those that hold their parts, as do all the relays above them.
        std::size_t depth = 0;
    };
    struct Watch {
        std::size_t holders = 0;
        Instant rose_at;
        Instant nearly_all_at = never;
        Instant since;  ///< The change has been wanted.
    };

    [[nodiscard]] Progress progress_of(Instant now, const Change& change) const;
    /// By the load that its gateways and the absent one last had.
    [[nodiscard]] bool would_overload(const Change& standby) const;
    [[nodiscard]] bool is_due(Instant now, const Change& change, const Progress& progress, const Watch& watch) const;
    [[nodiscard]] bool is_overtaken(Instant now, const Change& change) const;
    [[nodiscard]] Duration settling_time(const Change& change, const Progress& progress) const;
    /// If a gateway has died while the first plan waited, puts that in force and its standby plan with it.
    [[nodiscard]] std::optional<Layout> start_with_standby(Instant now) const;
    [[nodiscard]] bool awaits_standbys(Instant now, bool is_planning);

    const PlantView& view_;
    Watch standbys_;
    std::map<Edition, Watch> watches_;
};

}  // namespace punctual::mesh
