#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "punctual/core/directory.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/values/kept_units.hpp"

namespace punctual {

struct HardwareCount {
    std::uint32_t count = 0;   ///< What the key is made from. It never goes down.
    std::uint32_t listed = 0;  ///< What devices.csv said last.

    bool operator==(const HardwareCount&) const = default;
};

/// A number that something else has passed over is held by a name that begins with this, which no file's can.
inline constexpr char spare_mark = '\n';
inline bool is_spare(std::string_view name) { return name.starts_with(spare_mark); }

/// The numbers of a plant that changes while it runs. Disks, keys and register maps hold these numbers,
/// so a name keeps its number for good, and no other name ever gets it.
struct Numbering {
    Directory directory{.version = 0};  ///< As it is now.
    /// For every name that there has ever been, in lower case.
    std::map<std::string, std::uint16_t> addresses;
    std::map<std::string, std::uint16_t> flows;
    std::map<std::string, std::uint16_t> loops;
    std::map<std::string, HardwareCount> hardware;
    std::map<std::string, FlowOwner> owners;

    bool operator==(const Numbering&) const = default;
};

/// Gives a freshly loaded directory the numbers that its names had before, and new names new numbers.
/// Rows keep their order, so `plant.directory = renumber(plant.directory, previous).directory` leaves positions and
/// scenarios right. From an empty Numbering, the result is the loaded directory itself.
/// The version goes up if the lists differ. A device gets a higher hardware count whenever its column goes up, and when
/// it comes back after its removal, so that its revoked key stays revoked. Throws BadInput when the numbers are used
/// up, and for a flow whose name has ever belonged to another device or direction, or has had other units. Any
/// `mistakes` of the caller's are thrown with those.
Numbering renumber(const Directory& loaded, const Numbering& previous, const SameUnits& same_units = {},
                   Mistakes mistakes = {});

/// Takes in all that the directory in force knows. Where the two clash, `running` is right. The result's directory has
/// the lists of `running` and no more of a past, or else a higher version. No new flow gets a number below
/// `flows_used`, even if neither knows whose it was.
Numbering catch_up(const Numbering& own, const Directory& running, std::uint32_t flows_used = 0);

/// Makes the directory's past agree with the rest.
void write_past(Numbering& numbering);

/// The version of the format that `to_text` writes.
int numbering_format();
/// JSON.
std::string to_text(const Numbering& numbering);
/// Throws BadInput, which names `source`.
Numbering parse_numbering(std::string_view text, const std::string& source);

/// An absent file gives an empty Numbering. Throws BadInput.
Numbering load_numbering(const std::filesystem::path& file);

}  // namespace punctual
