#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "punctual/cli/arguments.hpp"
#include "punctual/plant/scenario.hpp"

namespace punctual::cli {

/// PLANT [--set radio.KEY=VALUE]...
struct PlantOptions {
    std::filesystem::path folder;
    std::vector<std::string> overrides;
    std::vector<std::string> same_units;

    void declare(Arguments& arguments);
    /// For a command that changes the lists of a plant that has run.
    void declare_same_units(Arguments& arguments);
    [[nodiscard]] Plant load() const;
};

/// On the standard error, so that it spoils no output that a program reads.
void name_ignored_columns(const Plant& plant);

/// PLANT [SCENARIO] [--record DIR] [--settle SECONDS] [--seed N] [--json] [--set radio.KEY=VALUE]...
struct RunOptions {
    PlantOptions plant;
    std::optional<std::filesystem::path> scenario_file;
    std::optional<std::filesystem::path> record;
    std::optional<std::uint64_t> seed;
    double settle_s = 0;
    bool json = false;

    enum class Record : bool { no, yes };
    void declare(Arguments& arguments, Record with_record = Record::yes);
    /// The file's scenario, or the default one, with `--seed` and `--settle` applied.
    [[nodiscard]] Scenario load_scenario(const Plant& loaded) const;
};

void declare_settle(Arguments& arguments, double& settle_s);
void declare_json(Arguments& arguments, bool& json);

}  // namespace punctual::cli
