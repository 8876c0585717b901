#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/store/sqlite_disk.hpp"

namespace punctual::cli {
namespace {

class StoredCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.hide();
        arguments.add("FOLDER", folder_, "The gateway's folder").required();
        arguments.add("--disk", disk_, "Its store, if that is not in FOLDER/disk").called("DIR");
        arguments.footer("The output is a record's stored/GATEWAY.csv, for a gateway that ran on another machine.");
    }

    ExitStatus run() override {
        const auto setup = host::read_setup<live::GatewaySetup>(folder_ / live::gateway_setup_file);
        const live::Path disk = disk_.value_or(folder_ / live::disk_folder);
        if (!is_directory(disk))
            throw BadInput(fmt::format("{}: no such folder; name the store's with --disk", disk.string()));
        FlowNames names = stored_flow_names(disk);
        for (const FlowEntry& flow : setup.directory.flows) names[flow.spec.id] = flow.name;
        for (auto& [flow, name] : names) name = csv_field(name);
        fmt::print("flow,payload\n");
        const bool whole = read_back(disk, [&](FlowId flow, Serial /*serial*/, const Payload& payload) {
            if (!names.contains(flow)) {
                names[flow] = fmt::format("#{}", number(flow));
                fmt::print(stderr, "Flow {} has been removed. The state folder's {} has its name.\n", names[flow],
                           live::numbering_file);
            }
            fmt::print("{},{:02x}\n", names.at(flow), fmt::join(payload, ""));
        });
        if (whole) return ExitStatus::ok;
        fmt::print(stderr, "Part of the store in {} is damaged. The rest is listed.\n", disk.string());
        return ExitStatus::broken;
    }

private:
    live::Path folder_;
    std::optional<live::Path> disk_;
};

const Registration<StoredCommand> stored_command{"stored", "List what is on one gateway's disk, as CSV"};

}  // namespace
}  // namespace punctual::cli
