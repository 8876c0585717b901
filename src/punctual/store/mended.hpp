#pragma once

#include <filesystem>

namespace punctual {

/// Whether a store's gateway has fetched again all that was on its damaged pages, which stay in the file. It reads the
/// whole store.
bool is_mended(const std::filesystem::path& folder);

}  // namespace punctual
