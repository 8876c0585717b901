#pragma once

#include <nlohmann/json_fwd.hpp>

namespace punctual {

/// Makes a `numbering.json` of format 2 to 4 one of format 5, and leaves any other as it is. Throws
/// nlohmann::json::exception if it is damaged.
void upgrade_numbering(nlohmann::json& json);

}  // namespace punctual
