#include "punctual/plant/settings_table.hpp"

namespace punctual {
namespace {

void merge(toml::table& into, const toml::table& changes) {
    for (const auto& [key, value] : changes) {
        if (toml::table* inner = into[key].as_table(); inner != nullptr && value.is_table()) {
            merge(*inner, *value.as_table());
        } else {
            into.insert_or_assign(key, value);
        }
    }
}

}  // namespace

toml::table settings_table(const std::filesystem::path& folder, const std::vector<std::string>& overrides) {
    Mistakes mistakes;
    toml::table settings = toml::parse(read_text(folder / "plant.toml", mistakes).value_or(""));
    for (const std::string& setting : overrides) merge(settings, toml::parse(setting));
    return settings;
}

toml::table& radio_table(toml::table& settings) {
    return *settings.emplace<toml::table>("radio").first->second.as_table();
}

}  // namespace punctual
