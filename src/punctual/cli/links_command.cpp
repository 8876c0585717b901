#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/air/survey.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/live_areas.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/cli/survey_sources.hpp"
#include "punctual/client/flow_choice.hpp"
#include "punctual/links/json.hpp"
#include "punctual/links/text.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/report/summary.hpp"

namespace punctual::cli {
namespace {

namespace fs = std::filesystem;

bool is_there(const fs::path& path) {
    std::error_code unreadable;
    return exists(path, unreadable);
}

class LinksCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        live_.declare(arguments, "NAME",
                      "Devices, flows or loops whose links to show in full. Default: a line for every device. A "
                      "record's folder may come first");
        live_.declare_access(arguments);
        arguments.flag("--live", is_live_, "Show that plant as it runs, though its folder is the only argument");
        arguments.add("--at", at_s_, "The moment of a record. Default: its end").between(0, 1e9).called("SECONDS");
        arguments.flag("--channels", all_channels_, "Give each channel's figures for every link, not only the ways up");
        arguments.flag("--json", json_, "Print JSON");
        arguments.add("--set", model_.overrides, "For the model: override a key of plant.toml; may be repeated")
            .called("KEY=VALUE");
        arguments
            .add("--least-dbm", least_dbm_,
                 "For the model: the weakest mean to list. Default: the lock level, noise_dbm + lock_db")
            .between(-200, 50);
        arguments.flag("--radios", each_radio_,
                       "For the model: list each radio of a gateway, not only its first, in two more columns");
        arguments.footer("With a plant's folder alone, it lists every audible link of the radio model as CSV instead.");
    }

    ExitStatus run() override {
        std::vector<std::string> names = live_.words();
        const fs::path first = live_.plant().value_or(names.empty() ? "" : names.front());
        const bool is_record = !first.empty() && is_there(first / "sent.csv");
        // No device's name has a slash, so a mistyped folder is reported as one.
        const bool is_folder_alone =
            live_.plant() ? names.empty() : names.size() == 1 && (first.has_parent_path() || is_there(first));
        const bool wants_survey =
            is_record || is_live_ || json_ || all_channels_ || live_.has_options() || is_complex(first);
        if (at_s_ && !is_record) throw BadInput("--at needs a record's folder");
        if (is_folder_alone && !wants_survey) {
            model_.folder = first;
            list_model(model_.load());
        } else if (!model_.overrides.empty() || least_dbm_ || each_radio_) {
            throw BadInput("--set, --least-dbm and --radios are for the radio model: give them a plant's folder alone");
        } else if (is_record) {
            names.erase(names.begin());
            show(recorded_survey(first, at_s_), names);
        } else if (live_.complex()) {
            return show_areas();
        } else {
            show(live_survey(live_.access(LivePlantOptions::Use::reading)), names);
        }
        return ExitStatus::ok;
    }

private:
    ExitStatus show_areas() {
        const std::vector<LiveArea> areas = chosen_areas(live_, LivePlantOptions::Use::reading);
        const auto show_one = [this](const LiveArea& area) {
            const SurveyedPlant plant = live_survey(area.plant.access(LivePlantOptions::Use::reading));
            if (!json_) fmt::print("Area {}\n", area.name);
            show(plant, area.plant.words(), area.name);
            if (!json_) fmt::print("\n");
            return ExitStatus::ok;
        };
        return on_each(areas, show_one).run();
    }

    void list_model(const Plant& plant) const {
        std::vector<std::string> names;
        for (const DeviceEntry& device : plant.directory.devices) names.push_back(csv_field(device.name));

        fmt::print("from,to,channel,rssi_dbm{}\n", each_radio_ ? ",from_radio,to_radio" : "");
        survey_links(plant, least_dbm_.value_or(plant.radio.hardware.sensitivity_dbm), [&](const SurveyedLink& link) {
            if (!each_radio_ && (link.from.radio > 0 || link.to.radio > 0)) return;
            fmt::print("{},{},{},{:.2f}{}\n", names[link.from.device], names[link.to.device], link.channel,
                       link.rssi_dbm, each_radio_ ? fmt::format(",{},{}", link.from.radio, link.to.radio) : "");
        });
    }

    void show(const SurveyedPlant& plant, const std::vector<std::string>& wanted, std::string_view area = {}) const {
        const Names names(plant.directory);
        const std::vector<links::Device> devices =
            wanted.empty() ? worst_first(plant.directory, plant.diagnosis) : chosen(plant, wanted);
        if (json_) {
            const auto detail =
                wanted.empty() && !all_channels_ ? links::Detail::parent_link : links::Detail::all_links;
            for (const links::Device& device : devices) {
                auto line = to_json(all_channels_ ? plant.diagnosis.device(device.address) : device, names, detail);
                if (!area.empty()) line["area"] = area;
                fmt::print("{}\n", report::json_text(line));
            }
        } else if (wanted.empty()) {
            fmt::print("{}", overview(devices, names));
        } else {
            for (const links::Device& device : devices)
                fmt::print("{}{}", &device == devices.data() ? "" : "\n", details(device, names, all_channels_));
        }
    }

    static std::vector<links::Device> chosen(const SurveyedPlant& plant, const std::vector<std::string>& wanted) {
        const client::FlowChoice choice(plant.directory, wanted);
        std::set<Address> with_flows;
        for (const FlowEntry& flow : plant.directory.flows) {
            if (choice.has(flow)) with_flows.insert(flow.spec.device);
        }
        std::vector<links::Device> devices;
        for (const DeviceEntry& device : plant.directory.devices) {
            if (choice.has(device) || with_flows.contains(device.address))
                devices.push_back(plant.diagnosis.device(device.address));
        }
        return devices;
    }

    LivePlantOptions live_;
    bool is_live_ = false;
    std::optional<double> at_s_;
    bool all_channels_ = false;
    bool json_ = false;
    PlantOptions model_;
    std::optional<double> least_dbm_;
    bool each_radio_ = false;
};

const Registration<LinksCommand> links_command{"links", "Show each device's links, in a running plant or a record"};

}  // namespace
}  // namespace punctual::cli
