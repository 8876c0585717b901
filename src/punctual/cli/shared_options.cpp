#include "punctual/cli/shared_options.hpp"

#include <fmt/core.h>

#include "punctual/air/survey.hpp"
#include "punctual/plant/cautions.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {

void PlantOptions::declare(Arguments& arguments) {
    arguments.add("PLANT", folder, "A folder with plant.toml, devices.csv and flows.csv").required();
    arguments.add("--set", overrides, "Override a key of plant.toml, such as radio.gateway_radios=4; may be repeated")
        .called("KEY=VALUE");
}

void PlantOptions::declare_same_units(Arguments& arguments) {
    arguments.add("--same-units", same_units, "These edits of units change no number, as in '%=% open'")
        .called("OLD=NEW");
}

Plant PlantOptions::load() const {
    for (const std::string& claim : same_units) {
        if (claim.find('=') == std::string::npos)
            throw BadInput(fmt::format("--same-units: {} is not OLD=NEW", shown(claim)));
    }
    Plant plant = load_plant(folder, overrides);
    plant.same_units = {same_units.begin(), same_units.end()};
    check_traces(plant);
    name_ignored_columns(plant);
    return plant;
}

void name_ignored_columns(const Plant& plant) {
    for (const Caution& caution : ignored_column_cautions(plant)) fmt::print(stderr, "Warning: {}.\n", caution.text);
}

void RunOptions::declare(Arguments& arguments, Record with_record) {
    plant.declare(arguments);
    arguments.add("SCENARIO", scenario_file, "A TOML file of alarms and faults");
    if (with_record == Record::yes) {
        arguments.add("--record", record, "Write what the applications sent and were handed to this folder")
            .called("DIR");
        declare_settle(arguments, settle_s);
    }
    arguments.add("--seed", seed, "Use this seed in place of the scenario's").called("N");
    declare_json(arguments, json);
}

Scenario RunOptions::load_scenario(const Plant& loaded) const {
    Scenario scenario = scenario_file ? punctual::load_scenario(*scenario_file, loaded) : Scenario{};
    scenario.seed = seed.value_or(scenario.seed);
    put_off(scenario, from_seconds(settle_s));
    return scenario;
}

void declare_settle(Arguments& arguments, double& settle_s) {
    arguments.add("--settle", settle_s, "Put off the scenario's events, scored seconds and end by this much")
        .between(0, 86'400)
        .called("SECONDS");
}

void declare_json(Arguments& arguments, bool& json) { arguments.flag("--json", json, "Print the report as JSON"); }

}  // namespace punctual::cli
