#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "punctual/change/change.hpp"
#include "punctual/change/last_will.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/client/rights.hpp"
#include "punctual/live/provisioning/started_settings.hpp"

namespace punctual::cli {
namespace {

using Json = nlohmann::ordered_json;

Json to_json(const std::vector<change::Verdict>& verdicts) {
    Json list = Json::array();
    for (const auto& [flow, state, reason] : verdicts)
        list.push_back({{"flow", flow}, {"state", state}, {"reason", reason}});
    return list;
}

using Lines = std::vector<std::string>;

void print_json(const Lines& differences, const change::Outcome& outcome, const Lines& edited) {
    Json json{{"differences", differences}, {"kept", to_json(outcome.kept)}, {"added", to_json(outcome.added)}};
    if (const auto& rollout = outcome.rollout) {
        json.update({{"version", rollout->version},
                     {"told", rollout->gateways.confirmed},
                     {"silent", rollout->gateways.silent}});
    }
    if (!outcome.unfinished.empty()) json["unfinished"] = outcome.unfinished;
    if (!edited.empty()) json["needs_restart"] = edited;
    fmt::print("{}\n", json.dump(-1, ' ', false, Json::error_handler_t::replace));
}

void print_text(const Lines& differences, const change::Outcome& outcome, const Lines& edited) {
    if (const auto& rollout = outcome.rollout) {
        fmt::print("Version {} is in force on {}.\n", rollout->version, fmt::join(rollout->gateways.confirmed, ", "));
        for (const std::string& name : rollout->gateways.silent) {
            fmt::print(
                "{} has not confirmed it: it is off, out of reach, or its disk has failed. It takes the change from "
                "the others.\n",
                name);
        }
    } else if (outcome.limits_replaced) {
        fmt::print("The gateways' folders have the new {}.\n", load_limits_file);
    } else {
        fmt::print("{}\n", differences.empty() && edited.empty() && outcome.unfinished.empty()
                               ? "Nothing has changed."
                               : "Nothing is put in force.");
    }
    if (!outcome.unfinished.empty()) fmt::print("{}.\n", outcome.unfinished);
    for (const std::string& setting : edited)
        fmt::print("Not in force until the plant is provisioned and started again: {}\n", setting);
    for (const change::Verdict& flow : outcome.kept) fmt::print("{} stays as it was: {}\n", flow.flow, flow.reason);
    for (const auto& [flow, state, reason] : outcome.added) {
        fmt::print("{} is {}{}{}\n", flow, state, reason.empty() ? "" : ": ", reason);
    }
}

class ApplyCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("PLANT", files_.folder, "The plant's folder, with its edited lists").required();
        running_.declare_state(arguments);
        running_.declare_access(arguments);
        files_.declare_same_units(arguments);
        arguments.flag("--dry-run", dry_run_, "Show the difference, and change nothing");
        arguments.add("--watch", watch_s_, "How long to watch a flow that asks for more, before the change and after")
            .between(6, 3600)
            .called("SECONDS");
        arguments.add("--addresses", addresses_, "A TOML file that says where each new gateway listens").called("FILE");
        arguments.flag("--files-copied", files_copied_,
                       "Every device has its file with the channels and watchdogs that are in force");
        arguments.add("--wait", wait_s_, "How long to wait for each stage of a change of gateways, channels or hop key")
            .between(1, 86400)
            .called("SECONDS");
        declare_json(arguments, json_);
        arguments.footer(
            "To replace a transmitter, raise its number in the hardware column. To revoke one, delete its rows.\n"
            "Of plant.toml it takes the channels. The rest is read only when the plant starts.\n"
            "Exit status 1 means that a flow, a gateway or a setting stays as it was, or that a new one is not "
            "admitted yet.");
    }

    ExitStatus run() override {
        const Plant plant = files_.load();
        running_.choose_plant(files_.folder);
        const client::Access access = running_.access(LivePlantOptions::Use::commanding);
        require_right(client::Right::configure, access);
        const auto say = [this](const std::string& text) {
            fmt::print(json_ ? stderr : stdout, "{}\n", text);
            std::fflush(stdout);
        };
        const live::StateFolder state = running_.state();
        const change::Options options{dry_run_,
                                      addresses_ ? client::read_addresses(*addresses_) : client::Addresses{},
                                      live::channels_to_apply(state, files_.folder),
                                      files_copied_,
                                      from_seconds(wait_s_),
                                      say};
        const change::LastWill will([&] {
            if (!change::is_unsettled(state)) return;
            net::Loop loop;
            change::Change(loop, state, access.credential, plant, options).settle();
        });
        net::Loop loop;
        change::Change change(loop, state, access.credential, plant, options);
        const Lines edited = live::edited_settings(state, files_.folder, plant, change.running_for());
        // Until it has the lock, whatever is unsettled belongs to another `apply`.
        if (!dry_run_) will.sign();
        Lines differences;
        for (const Difference& difference : change.differences()) differences.push_back(to_text(difference));
        if (!change.changed_channels().empty()) differences.push_back(change.changed_channels());
        if (!json_) {
            for (const std::string& line : differences) fmt::print("{}\n", line);
            for (const Difference& difference : change.differences()) {
                if (difference.changes_meaning)
                    fmt::print("{} gives faults or refuses commands until its device has the new file.\n",
                               difference.name);
            }
            std::fflush(stdout);
        }
        const change::Outcome outcome = dry_run_ ? change::Outcome{} : change.apply(from_seconds(watch_s_));
        json_ ? print_json(differences, outcome, edited) : print_text(differences, outcome, edited);
        const auto admitted = [](const change::Verdict& flow) { return flow.state == name(FlowState::admitted); };
        const bool all_done = edited.empty() && outcome.unfinished.empty() && outcome.kept.empty() &&
                              std::ranges::all_of(outcome.added, admitted);
        return all_done || dry_run_ ? ExitStatus::ok : ExitStatus::broken;
    }

private:
    PlantOptions files_;
    LivePlantOptions running_;
    bool dry_run_ = false;
    bool files_copied_ = false;
    bool json_ = false;
    double watch_s_ = 20;
    double wait_s_ = 600;
    std::optional<std::filesystem::path> addresses_;
};

const Registration<ApplyCommand> apply_command{"apply", "Put a plant's edited lists in force while it runs"};

}  // namespace
}  // namespace punctual::cli
