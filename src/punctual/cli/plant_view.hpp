#pragma once

#include <thread>

#include "punctual/client/link_watch.hpp"
#include "punctual/page/front.hpp"
#include "punctual/page/live_source.hpp"

namespace punctual::cli {

inline const client::ControllerOptions viewer{.role = ControllerRole::observer, .mirror = true};

/// Keeps a running plant's page up to date while `loop` runs, from a `viewer` that has the lists, and from the plant's
/// files as they are saved.
class PlantView {
public:
    PlantView(net::Loop& loop, client::ControllerClient& observer, std::filesystem::path folder, const Plant& plant);

    [[nodiscard]] page::Source& source() { return live_.source(); }

private:
    using SavedAt = std::array<std::filesystem::file_time_type, 2>;

    [[nodiscard]] SavedAt saved_at() const;
    [[nodiscard]] std::optional<Plant> reread() const;

    std::filesystem::path folder_;
    std::optional<SavedAt> read_at_;
    page::LiveSource live_;
    net::Ticker running_;
    net::Ticker paths_;
    client::LinkWatch links_;
    net::Ticker moves_;
};

/// The same for an area of a complex, on a thread of its own, from whenever the area first answers.
class AreaView {
public:
    /// Takes the area's folder and plant, and keeps `slot`, which must outlast it.
    AreaView(page::AreaSlot& slot, const client::Access& access, std::filesystem::path folder, Plant plant);
    AreaView(const AreaView&) = delete;
    AreaView& operator=(const AreaView&) = delete;
    ~AreaView();

private:
    void review();

    page::AreaSlot& slot_;
    std::filesystem::path folder_;
    Plant plant_;
    net::Loop loop_;
    client::ControllerClient observer_;
    net::MachineTime began_ = net::machine_now();
    std::optional<PlantView> view_;
    net::Ticker reviews_;
    std::thread thread_;
};

}  // namespace punctual::cli
