#include <fmt/format.h>
#include <sys/stat.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/complex_options.hpp"
#include "punctual/live/backup/restore.hpp"
#include "punctual/live/provisioning/complex_folder.hpp"

namespace punctual::cli {
namespace {

class RestoreCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("BACKUP", settings_.backup, "A folder from `punctual backup`").required();
        arguments.add("PLANT", settings_.plant_folder, "The plant's folder. A new one gets the backup's files")
            .required();
        arguments.add("--state", settings_.state, "The state folder to make, or the plant's own if it has survived")
            .called("DIR");
        arguments.add("--addresses", addresses_, "Where the air and the gateways are to listen. Default: as before")
            .called("FILE");
        arguments.flag("--drill", settings_.is_drill,
                       "Make a copy to try out, which the real plant takes no notice of");
        arguments.footer("A complex's areas are restored each by itself, and --addresses is a folder of AREA.toml.");
    }

    ExitStatus run() override {
        umask(S_IRWXG | S_IRWXO);
        if (is_complex(settings_.backup)) return restore_areas();
        refuse_complex(settings_.plant_folder);
        return restore_plant();
    }

private:
    ExitStatus restore_areas() {
        const Complex saved = read_complex(settings_.backup);
        const auto addresses = addresses_ ? addresses_of_areas(saved, *addresses_) : std::vector<live::Path>();
        if (!is_complex(settings_.plant_folder)) {
            live::require_new_folder(settings_.plant_folder);
            live::list_areas(settings_.plant_folder, saved);
        }
        if (settings_.state) live::list_areas(*settings_.state, saved);
        const auto restore_area = [&](std::size_t place) {
            const Area& area = saved.areas[place];
            settings_.backup = area.folder;
            settings_.plant_folder = folder_of_area(settings_.plant_folder, area.name);
            if (settings_.state) settings_.state = folder_of_area(*settings_.state, area.name);
            if (addresses_) addresses_ = addresses[place];
            return restore_plant();
        };
        const std::vector<std::string_view> names = saved.area_names();
        return SideBySide{{names.begin(), names.end()}, restore_area}.run();
    }

    ExitStatus restore_plant() {
        if (addresses_) settings_.addresses = client::read_addresses(*addresses_);
        const live::Restored restored = live::restore(settings_);
        const std::string state = restored.state.root.string();
        const std::string begun = to_the_second(restored.manifest.begun);
        fmt::print("{} has {} as of {}.\n", state, settings_.is_drill ? "a drill of the plant" : "the plant", begun);
        for (const auto& [gateway, why] : restored.manifest.missing)
            fmt::print("The backup lacks the store of {}: {}\n", gateway, why);
        for (const std::string& gateway : restored.unused_stores)
            fmt::print("The plant no longer has {}, whose rows are on the other stores too.\n", gateway);
        if (!restored.edits.empty())
            fmt::print("The plant's files differ from its last lists:\n  {}\n", fmt::join(restored.edits, "\n  "));
        fmt::print(
            "Misses since then are unknown, so each flow is carried but refused until its budget has refilled.\n");
        if (!settings_.is_drill) {
            fmt::print(
                "Later revocations and renewals count only if they were made on this machine. Repeat any others.\n");
        }
        if (!restored.new_device_files.empty()) {
            fmt::print(
                "Copy these from devices/ to any such device that has survived, and check your Modbus map, since rows "
                "that are newer than the backup may have new numbers:\n  {}\n",
                fmt::join(restored.new_device_files, "\n  "));
        }
        if (restored.is_on_one_machine) {
            fmt::print("Start it with: punctual run {:?} --state {:?}\n", settings_.plant_folder.string(), state);
        } else {
            fmt::print(
                "Copy each of gateways/NAME/ to an empty folder on its machine, and start it. Other parts that have "
                "survived\nneed addresses.toml if the addresses have changed.\n");
        }
        return ExitStatus::ok;
    }

    live::RestoreSettings settings_;
    std::optional<live::Path> addresses_;
};

const Registration<RestoreCommand> restore_command{"restore", "Bring a plant back from a backup, or rehearse that"};

}  // namespace
}  // namespace punctual::cli
