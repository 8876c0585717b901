#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/core/list_words.hpp"
#include "punctual/plant/load_limits.hpp"
#include "punctual/radio/radio.hpp"
#include "punctual/values/kept_units.hpp"

namespace punctual {

/// A mistake in the user's files or arguments. The text has a line for each, naming file, line and cause.
class BadInput : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

/// `[radio]` in plant.toml.
struct RadioSettings {
    Hardware hardware;  ///< Its `sensitivity_dbm` is `noise_dbm` + `lock_db`.
    std::size_t gateway_radios = 8;
    double noise_dbm = -98;
    Duration host_delay = 100us;
    Duration ifs = 640us;  ///< At 250 kbit/s.
    double path_loss_exponent = 3.5;
    double shadowing_db = 5;
    double channel_spread_db = 3;
    double fading_db = 3;
    double fading_s = 2;
    double receiver_spread_db = 1;
    double lock_db = 1;
    double capture_db = 3;
    std::uint64_t site_seed = 0;
    std::optional<std::uint16_t> network;              ///< The PAN id, if the plant sets one.
    std::optional<std::filesystem::path> links;        ///< A k7 trace, resolved against the plant's folder.
    std::optional<std::filesystem::path> noise_trace;  ///< A trace of noise, resolved against the same.
};

struct Position {
    double x_m = 0;
    double y_m = 0;

    bool operator==(const Position&) const = default;
};

/// The columns of one file that nothing reads.
struct IgnoredColumns {
    std::string file;
    std::vector<std::string> headings;  ///< As the file has them. One that has cells but no heading is "column N".
    std::vector<std::string> absent;    ///< The optional columns that the file lacks, which they may have meant.
};

/// A plant's folder, read and checked. Protocol logic gets only the directory and the hardware.
struct Plant {
    std::string name;
    RadioSettings radio;
    Directory directory;
    /// One for each of `directory.devices`; absent only with measured links.
    std::vector<std::optional<Position>> positions;
    /// What `plan --save` found, unless that was with other gateways or another number of radios.
    std::optional<LoadLimits> load_limits;
    std::vector<IgnoredColumns> ignored_columns;  ///< Of the files that have any.
    SameUnits same_units;                         ///< From the command line, for `renumber`.
};

/// Numbers devices and flows from 0 in the order of their rows. Throws BadInput.
/// Each override is a line of TOML, such as `radio.gateway_radios=4`, that takes precedence over plant.toml.
Plant load_plant(const std::filesystem::path& folder, const std::vector<std::string>& overrides = {});

}  // namespace punctual
