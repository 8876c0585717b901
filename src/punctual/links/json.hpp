#pragma once

#include <nlohmann/json_fwd.hpp>

#include "punctual/links/diagnosis.hpp"
#include "punctual/record/names.hpp"

// For `punctual links --json` and the page. journal/showing-links.md has the keys.
namespace punctual::links {

enum class Detail : bool { parent_link, all_links };

nlohmann::ordered_json to_json(const Device& device, const Names& names, Detail detail);

}  // namespace punctual::links
