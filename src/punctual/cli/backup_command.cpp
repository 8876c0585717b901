#include <fmt/format.h>
#include <sys/stat.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_areas.hpp"
#include "punctual/live/backup/backup.hpp"
#include "punctual/live/provisioning/complex_folder.hpp"
#include "punctual/live/provisioning/origin.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::cli {
namespace {

constexpr double mebibyte = 1 << 20;

class BackupCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "FOLDER", "A new or empty folder for the backup");
        arguments.add("--mib-per-s", mib_per_s_, "The most to take from each gateway")
            .between(0.01, 1e4)
            .called("RATE");
        arguments.footer(
            "Run it where the state folder is. The plant keeps running. The backup has the plant's keys: guard it.\n"
            "A complex's backup has a folder for each area, which is an ordinary backup.\n"
            "Exit status 1 means that the backup lacks something; standard error says what.");
    }

    ExitStatus run() override {
        const auto words = plant_.words();
        if (words.size() != 1) throw BadInput("give one folder: punctual backup [PLANT] FOLDER");
        umask(S_IRWXG | S_IRWXO);
        const live::Path to = words.front();
        const std::optional<Complex> complex = plant_.complex();
        if (!complex) return save(plant_, to);

        live::require_new_folder(to);
        live::list_areas(to, *complex);
        return on_each(plant_.areas(), [&](const LiveArea& area) { return save(area.plant, to / area.name); }).run();
    }

private:
    [[nodiscard]] ExitStatus save(const LivePlantOptions& plant, const live::Path& to) const {
        const live::StateFolder state = plant.state(LivePlantOptions::Use::reading);
        const live::BackupReport report =
            back_up(state, plant.plant().value_or(origin_of(state)), to, mib_per_s_ * mebibyte);
        fmt::print("{} has the plant's files, its state folder and {} of {} gateways' stores: {:.1f} MiB.\n",
                   to.string(), report.stores, report.stores + report.missing.size(),
                   static_cast<double>(report.bytes) / mebibyte);
        for (const auto& [gateway, why] : report.missing)
            fmt::print(stderr, "It lacks the store of {}: {}\n", gateway, why);
        if (!report.missing.empty()) {
            fmt::print(stderr, "{}\n",
                       report.missing.size() == 1 ? "Every row is on two disks, so one store can be done without."
                                                  : "Its history may be incomplete, and will say so.");
        }
        if (!report.flaw_in_files.empty())
            fmt::print(stderr, "A restore will need the plant's files mended:\n{}\n", report.flaw_in_files);
        return report.missing.empty() && report.flaw_in_files.empty() ? ExitStatus::ok : ExitStatus::broken;
    }

    LivePlantOptions plant_;
    double mib_per_s_ = 32;
};

const Registration<BackupCommand> backup_command{"backup", "Save a plant's keys, files and history while it runs"};

}  // namespace
}  // namespace punctual::cli
