#pragma once

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/net/loop.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {

/// Which nodes a live plant has, and where they stand. Provisioning writes it to the air's folder after all else, so
/// a new one tells the air and `punctual run` that a change is ready.
struct Sites {
    static constexpr std::string_view heading = "punctual sites 1\n";

    std::uint64_t version = 0;  ///< The directory's.
    std::vector<DeviceEntry> devices;
    std::vector<std::optional<Position>> positions;

    static auto fields(auto& self) { return std::tie(self.version, self.devices, self.positions); }
};

void write_sites(const Path& air_folder, const Plant& plant);
/// Throws std::runtime_error.
Sites read_sites(const Path& air_folder);

/// Adds the sites that `plant` lacks after its own, and follows moves and names. Returns whether there were any.
/// No node loses its place in the list.
bool extend(Plant& plant, const Sites& sites);

/// Calls its handler soon after it is made, and after each change of the file.
class SitesWatch {
public:
    SitesWatch(net::Loop& loop, Path air_folder, std::function<void(const Sites&)> handler);

private:
    void look();

    Path folder_;
    std::function<void(const Sites&)> handler_;
    std::filesystem::file_time_type seen_;
    net::Ticker ticker_;
};

}  // namespace punctual::live
