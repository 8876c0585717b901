#pragma once

#include <span>

#include "punctual/plant/plant.hpp"

namespace punctual {

inline constexpr std::string_view complex_file = "complex.toml";

struct Area {
    std::string name;
    std::filesystem::path folder;

    /// The area's file of a complex's scenario. Throws BadInput if that is a path, and no name.
    [[nodiscard]] std::filesystem::path scenario(std::filesystem::path scenario_name) const;
};

/// A folder with `complex.toml`, which names a folder for each area. The areas' folders are plants, or else their state
/// folders, or a client's folders for them.
struct Complex {
    std::string name;
    std::vector<Area> areas;  ///< In the file's order. There is at least one.

    [[nodiscard]] std::vector<std::string_view> area_names() const;
};

bool is_complex(const std::filesystem::path& folder);
/// Reads only `complex.toml`, and not the areas' folders, one of which may be out of reach. Throws BadInput.
Complex read_complex(const std::filesystem::path& folder);
/// The text of `complex.toml` for a folder in which each area has a folder of its own name.
std::string complex_text(std::string_view name, std::span<const std::string_view> areas);
/// The end of that text, which lists the areas.
std::string area_lines(std::span<const std::string_view> areas);
/// Each area's plant. Throws BadInput with the mistakes of all. The overrides are as in `load_plant`, for every area.
std::vector<Plant> load_areas(const Complex& complex, const std::vector<std::string>& overrides = {});
/// What the `complex.toml` in `folder` names for that area, or else the folder of the area's name in there.
std::filesystem::path folder_of_area(const std::filesystem::path& folder, std::string_view area);
/// Throws BadInput, which says how to name an area instead, if `folder` is a complex.
void refuse_complex(const std::filesystem::path& folder);

/// The place of `name` among `areas`, in any letter case. Throws BadInput.
std::size_t area_named(std::span<const std::string_view> areas, std::string_view name);

/// A flow, loop or device as a user names it in a complex: `AREA:NAME`, or bare.
struct AreaName {
    std::optional<std::size_t> area;
    std::string name;  ///< Empty for `AREA:`, which is the whole area.
};

/// A name may have colons of its own, so what comes before the first is an area only if there is such an area.
AreaName split_name(std::span<const std::string_view> areas, std::string_view text);
std::string full_name(std::string_view area, std::string_view name);

}  // namespace punctual
