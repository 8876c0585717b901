#include "punctual/plant/cautions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "punctual/plant/words.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual {
namespace {

static_assert(longest_takeover == 1s, "the words of a rule below name it");

struct ValveRule {
    std::string_view kind;
    bool (*applies)(const PayloadFormat& valve);
    std::string_view words;  ///< They follow "these valves".
};

constexpr std::array valve_rules{
    ValveRule{"no_fail_safe_value", [](const PayloadFormat& valve) { return valve.instrument().fail_safe.empty(); },
              "have no fail_safe_value, so only their own programs decide where they go when commands stop"},
    ValveRule{"short_watchdog",
              [](const PayloadFormat& valve) {
                  const Duration own = valve.instrument().watchdog;
                  return own > 0us && own < takeover_gap(valve.flow());
              },
              "may fail safe while a standby takes over, since their watchdog_ms is under two periods, the deadline "
              "and a second"},
};

}  // namespace

Caution caution_about(const IgnoredColumns& columns) {
    const auto& [file, headings, absent] = columns;
    std::vector<std::string> quoted(headings.size());
    std::ranges::transform(headings, quoted.begin(), shown);
    std::string text = fmt::format("{}: these columns are ignored: {}", file, fmt::join(quoted, ", "));
    if (!absent.empty()) text += fmt::format(". These could be read, but are not there: {}", fmt::join(absent, ", "));
    return {"ignored_columns", headings, text};
}

std::vector<Caution> ignored_column_cautions(const Plant& plant) {
    std::vector<Caution> cautions(plant.ignored_columns.size());
    std::ranges::transform(plant.ignored_columns, cautions.begin(), caution_about);
    return cautions;
}

std::vector<Caution> valve_cautions(const Plant& plant) {
    std::vector<Caution> cautions;
    const std::map<FlowId, PayloadFormat> formats = formats_of(plant.directory);
    for (const auto& [kind, applies, words] : valve_rules) {
        std::vector<std::string> valves;
        for (const FlowEntry& flow : plant.directory.flows) {
            if (flow.spec.direction == Direction::down && applies(formats.at(flow.spec.id)))
                valves.push_back(flow.name);
        }
        if (valves.empty()) continue;
        cautions.push_back(
            {std::string(kind), valves, fmt::format("flows.csv: these valves {}: {}", words, fmt::join(valves, ", "))});
    }
    return cautions;
}

}  // namespace punctual
