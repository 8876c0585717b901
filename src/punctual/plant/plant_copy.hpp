#pragma once

#include "punctual/plant/plant.hpp"

namespace punctual {

/// Replaces a file, also one that is read-only. Throws BadInput.
void replace_text(const std::filesystem::path& file, std::string_view text);

/// Throws BadInput unless `to` is a new or empty folder outside `from`.
void check_copy_target(const std::filesystem::path& from, const std::filesystem::path& to);

/// Completes `to`, which has the files at the top of `from`, so that it loads as the same plant on any machine. Traces
/// from outside the folder go under traces/, and plant.toml is then written anew. Throws BadInput.
void add_traces(const std::filesystem::path& from, const std::vector<std::string>& overrides,
                const std::filesystem::path& to);

/// Copies the plant's folder `from`, so that it loads as `grown`. That is what `from` loads as with `overrides`, but
/// for its gateways' radios and further devices after its own, at whole metres.
/// devices.csv keeps its rows and its layout. plant.toml is written anew only if a setting changes. Throws BadInput.
void copy_plant(const std::filesystem::path& from, const std::vector<std::string>& overrides, const Plant& grown,
                const std::filesystem::path& to);

}  // namespace punctual
