#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/complex_options.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/live/backup/unfinished_restore.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/founding.hpp"
#include "punctual/live/provisioning/held_back.hpp"
#include "punctual/live/provisioning/left_stores.hpp"
#include "punctual/live/provisioning/origin.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/started_settings.hpp"

namespace punctual::cli {
namespace {

class ProvisionCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        options_.plant.declare(arguments);
        options_.plant.declare_same_units(arguments);
        arguments
            .add("--addresses", addresses_,
                 "A TOML file that says where the air and each gateway listen. For a complex, a folder of AREA.toml")
            .required()
            .called("FILE");
        arguments.add("--state", state_, "The folder to write").called("DIR");
        arguments.flag("--recover", recover_, "Go on though too few of a plant's gateways are left to ask");
        arguments.add("--never-ran", never_ran_, "Gateways that have never been started, so they have lost no disk")
            .called("GATEWAY");
        arguments.footer("Run it again after editing the plant or the addresses: keys, numbers and disks are kept.");
    }

    ExitStatus run() override {
        const bool has_areas = is_complex(options_.plant.folder);
        const ExitStatus status = has_areas ? provision_areas() : provision_plant(options_.plant.load());
        if (status != ExitStatus::ok) return status;
        fmt::print(
            "  air/                for `punctual air PLANT --folder`\n"
            "  gateways/NAME/      for `punctual gateway`\n"
            "  devices/            for `punctual devices`\n"
            "  clients/operator/   for the --access of `watch`, `send`, `history` and `controller`\n"
            "Copy each to the machine that runs that part. The rest can make any key: keep it here.\n");
        return status;
    }

private:
    ExitStatus provision_areas() {
        const ComplexOptions areas(options_);
        const auto addresses = addresses_of_areas(areas.complex, addresses_);
        const auto never_ran = areas.devices(never_ran_);
        if (recover_)
            throw BadInput(
                "--recover is for one area: provision that area's folder by itself, with DIR/AREA for --state DIR");
        const auto states = state_ ? areas.states(*state_) : std::vector<live::Path>();
        const auto provision_area = [&](std::size_t area) {
            options_ = areas.runs[area].options;
            addresses_ = addresses[area];
            never_ran_ = never_ran[area];
            if (state_) state_ = states[area];
            return provision_plant(areas.runs[area].plant);
        };
        return areas.on_each(provision_area).run();
    }

    ExitStatus provision_plant(Plant plant) {
        client::Addresses addresses = client::read_addresses(addresses_);
        const auto state = state_ ? live::StateFolder{*state_} : live::usual_state_folder(options_.plant.folder);
        if (recover_ && !exists(state.root / live::numbering_file)) {
            throw BadInput(fmt::format("--recover: {} holds no plant. Name the plant's own state folder with --state",
                                       state.root.string()));
        }
        const live::StateLease lease(state);
        const net::Descriptor lock = live::lock_for_change(lease.folder());
        live::refuse_unfinished_restore(lease.folder().root);
        const auto asked_at = std::filesystem::file_time_type::clock::now();
        const live::Running running =
            live::consult_gateways(lease.folder(), {.loaded = plant, .addresses = addresses, .recover = recover_});
        for (const std::string& held : live::hold_back(lease.folder(), running, plant, addresses, recover_))
            fmt::print(stderr, "{}\n", held);
        std::optional<Busy> busy(std::in_place, "Writing the folders of " + plant.name, plant);
        live::provision(lease.folder(), plant, addresses,
                        recover_ && running.gateways.empty() ? live::Stores::lost : live::Stores::kept, never_ran_);
        busy.reset();
        live::set_left_stores_aside(lease.folder(), plant.directory, {running.gateways, asked_at});
        if (recover_) live::doubt_left_stores(lease.folder(), plant.directory, {running.gateways, asked_at});
        live::note_stores_left(lease.folder(), gateway_names(plant.directory));
        name_unseen_founders(lease.folder(), plant.directory);
        if (running.gateways.empty()) live::close_trial(lease.folder());
        live::note_origin(lease.folder(), options_.plant.folder);
        live::note_settings(lease.folder(), options_.plant.folder, options_.plant.overrides, running.for_so_long);
        live::keep_revoked_copy(lease.folder());
        fmt::print("{}\n", lease.folder().root.string());
        return ExitStatus::ok;
    }

    void name_unseen_founders(const live::StateFolder& state, const Directory& lists) const {
        std::vector<std::string> unseen = live::unseen_founders(state, lists);
        std::erase_if(unseen, [&](const std::string& name) { return std::ranges::count(never_ran_, name) > 0; });
        if (unseen.empty()) return;
        fmt::print(stderr,
                   "The plant has run, but this state folder has not heard from {}. A blank disk there will count as "
                   "lost. For any that has never been started, run this again with --never-ran NAME, and copy that "
                   "folder.\n",
                   fmt::join(unseen, ", "));
    }

    RunOptions options_;
    live::Path addresses_;
    std::optional<live::Path> state_;
    bool recover_ = false;
    std::vector<std::string> never_ran_;
};

const Registration<ProvisionCommand> provision_command{"provision",
                                                       "Make the keys and folders to spread a plant over machines"};

}  // namespace
}  // namespace punctual::cli
