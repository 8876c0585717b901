#include "punctual/migration/numbering_json.hpp"

#include <nlohmann/json.hpp>

namespace punctual {

void upgrade_numbering(nlohmann::json& json) {
    if (json.at("format") == 2) {
        // Files of the first release have none.
        json.at("directory").emplace("ranges", nlohmann::json::array());
        for (nlohmann::json& hardware : json.at("hardware")) {
            hardware["count"] =
                hardware.at("listed").get<std::uint32_t>() + hardware.at("returns").get<std::uint32_t>();
        }
        json["format"] = 3;
    }
    // Format 3 has no `membership`, `band` or `instruments`, and 4 no `unlabelled` or `last_rows`. All may be absent.
    if (json.at("format") == 3 || json.at("format") == 4) json["format"] = 5;
}

}  // namespace punctual
