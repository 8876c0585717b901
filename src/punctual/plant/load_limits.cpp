#include "punctual/plant/load_limits.hpp"

#include <cmath>
#include <sstream>

#include "punctual/plant/toml_section.hpp"

namespace punctual {
namespace {

constexpr limits::Range any_amount{0, 1e9};

std::set<std::string> read_names(const TomlValue& list) {
    std::set<std::string> names;
    for (const TomlValue& name : list.list()) names.emplace(name.text().value_or(""));
    return names;
}

toml::array array_of(const std::set<std::string>& names) {
    toml::array array;
    array.insert(array.end(), names.begin(), names.end());
    return array;
}

LoadLimits::Limit read_limit(const TomlValue& carried, const TomlValue& failed) {
    return {carried.number(any_amount).value_or(0), failed.number(any_amount)};
}

void read_gateway(const TomlValue& entry, LoadLimits& into) {
    const toml::table* table = entry.table();
    if (table == nullptr) return;
    TomlSection section(*table, entry.place());
    const std::string name(section.required("name").text().value_or(""));
    into.gateways[name] = read_limit(section.required("carried"), section.optional("failed"));
    section.finish();
}

}  // namespace

std::optional<LoadLimits> read_load_limits(const std::filesystem::path& folder, Mistakes& mistakes) {
    const std::string file = folder / load_limits_file;
    if (std::error_code ignored; !std::filesystem::exists(file, ignored)) return std::nullopt;
    const auto text = read_text(file, mistakes);
    const auto table = text ? parse_toml(*text, file, mistakes) : std::nullopt;
    if (!table) return std::nullopt;
    TomlSection section(*table, {mistakes, file});
    const auto count = [&](std::string_view key) {
        return static_cast<std::size_t>(section.required(key).whole(any_amount).value_or(0));
    };
    LoadLimits found{.gateway_radios = count("gateway_radios"),
                     .relay = read_limit(section.required("relay_carried"), section.optional("relay_failed")),
                     .largest_alarm = count("largest_alarm"),
                     .loops_beyond = read_names(section.optional("loops_beyond")),
                     .loops_in_scenario = read_names(section.optional("loops_in_scenario"))};
    for (const TomlValue& entry : section.required("gateway").list()) read_gateway(entry, found);
    section.finish();
    return found;
}

std::string to_toml(const LoadLimits& limits) {
    toml::array gateways;
    for (const auto& [name, limit] : limits.gateways) {
        toml::table entry{{"name", name}, {"carried", std::lround(limit.carried)}};
        if (limit.failed) entry.insert("failed", std::lround(*limit.failed));
        gateways.push_back(std::move(entry));
    }
    toml::table all{{"gateway_radios", static_cast<std::int64_t>(limits.gateway_radios)},
                    {"relay_carried", std::lround(limits.relay.carried)},
                    {"largest_alarm", static_cast<std::int64_t>(limits.largest_alarm)},
                    {"loops_beyond", array_of(limits.loops_beyond)},
                    {"loops_in_scenario", array_of(limits.loops_in_scenario)},
                    {"gateway", gateways}};
    if (limits.relay.failed) all.insert("relay_failed", std::lround(*limits.relay.failed));
    std::ostringstream text;
    text << "# From `punctual plan --save`. Loads are in messages a second.\n" << all << '\n';
    return text.str();
}

}  // namespace punctual
