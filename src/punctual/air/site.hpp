#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "punctual/plant/plant.hpp"

namespace punctual {

/// The plants that share one air: the areas of a complex, or one plant alone.
/// Its devices are those of the first area, then those of the second, and so on.
class Site {
public:
    struct Area {
        std::string name;  ///< Empty for a plant alone.
        RadioSettings radio;
        std::size_t first_device = 0;
        std::size_t end_device = 0;  ///< One past the last.
        std::uint16_t network = 0;   ///< Its PAN id.

        /// Areas may have the same names in them, and must still not draw the same clocks and keys.
        [[nodiscard]] std::uint64_t own_seed(std::uint64_t run_seed) const;
    };
    struct Device {
        std::string name;
        Address address{};
        bool is_gateway = false;
        std::optional<Position> position;
        std::uint16_t area = 0;
    };
    struct NamedPlant {
        std::string name;
        const Plant* plant = nullptr;
    };

    // NOLINTNEXTLINE(google-explicit-constructor): a plant alone is the site that most callers have.
    Site(const Plant& plant) : Site(std::vector<NamedPlant>{{"", &plant}}) {}
    /// An area whose plant sets no PAN id gets the lowest that is free.
    /// Throws BadInput if the areas disagree on a setting that one air has only once.
    explicit Site(const std::vector<NamedPlant>& plants);

    [[nodiscard]] const std::vector<Area>& areas() const { return areas_; }
    [[nodiscard]] const std::vector<Device>& devices() const { return devices_; }
    [[nodiscard]] const Area& area_of(std::size_t device) const { return areas_[devices_[device].area]; }
    /// The settings that all areas agree on, with every channel of any area and the highest power.
    [[nodiscard]] const RadioSettings& radio() const { return radio_; }

private:
    std::vector<Area> areas_;
    std::vector<Device> devices_;
    RadioSettings radio_;
};

}  // namespace punctual
