#include "punctual/cli/plant_view.hpp"

#include <fmt/core.h>

namespace punctual::cli {

PlantView::PlantView(net::Loop& loop, client::ControllerClient& observer, std::filesystem::path folder,
                     const Plant& plant)
    : folder_(std::move(folder)),
      live_(plant, observer, net::utc_now(), [this] { return reread(); }),
      running_(loop, page::LiveSource::running_gap, [this] { live_.note_running(); }),
      paths_(loop, 1s, [this] { live_.note_paths(); }),
      links_(loop, observer, std::bind_front(&page::LiveSource::note_links, &live_)),
      moves_(loop, 1s, [this] {
          if (const SavedAt saved = saved_at(); std::exchange(read_at_, saved) != saved) live_.note_moves();
      }) {}

PlantView::SavedAt PlantView::saved_at() const {
    std::error_code absent;
    return {last_write_time(folder_ / "devices.csv", absent), last_write_time(folder_ / load_limits_file, absent)};
}

std::optional<Plant> PlantView::reread() const {
    try {
        return load_plant(folder_);
    } catch (const std::exception& error) {
        fmt::print(stderr, "The map keeps its old places: {}\n", error.what());
        return std::nullopt;
    }
}

AreaView::AreaView(page::AreaSlot& slot, const client::Access& access, std::filesystem::path folder, Plant plant)
    : slot_(slot),
      folder_(std::move(folder)),
      plant_(std::move(plant)),
      observer_(loop_, access, viewer),
      reviews_(loop_, 100ms, [this] { review(); }),
      thread_([this] {
          try {
              loop_.run();
          } catch (const std::exception& error) {
              slot_.set({.trouble = fmt::format("the page has lost track of it: {}", error.what())});
          }
      }) {}

AreaView::~AreaView() {
    loop_.stop();
    thread_.join();
}

void AreaView::review() {
    if (!view_ && observer_.directory().version > 0) view_.emplace(loop_, observer_, folder_, plant_);
    const bool is_unanswered = !view_ && (observer_.unreachable() || net::machine_now() > began_ + 2s);
    const bool has_trouble = is_unanswered || !observer_.refusal().empty();
    slot_.set({view_ ? &view_->source() : nullptr, has_trouble ? observer_.why_unanswered() : ""});
}

}  // namespace punctual::cli
