#pragma once

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Keeps the survey on the gateway's disk, in pages of a few nodes each, for a start of all gateways at once. Pages
/// that are lost, damaged or made with other radios cost only time.
class StoredSurvey {
public:
    explicit StoredSurvey(PlantView& view) : view_(view) {}

    /// As the gateway starts.
    void on_page(ByteView bytes);
    /// Adds those pages to the survey, unless a peer that has kept running has told a newer one.
    void recall(bool peers_know_better);
    /// Writes one page that has changed, so that no sync gets much longer.
    void save_some();

private:
    PlantView& view_;
    std::vector<RadioReport> found_;
    std::set<std::uint16_t> changed_pages_;
};

}  // namespace punctual::mesh
