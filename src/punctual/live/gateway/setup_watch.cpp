#include "punctual/live/gateway/setup_watch.hpp"

#include "punctual/host/setup_file.hpp"

namespace punctual::live {
namespace {

std::set<Address> gateways_of(const Directory& directory) {
    std::set<Address> gateways;
    for (const DeviceEntry& node : directory.devices) {
        if (node.role == Role::gateway) gateways.insert(node.address);
    }
    return gateways;
}

}  // namespace

SetupWatch::SetupWatch(const Path& folder, const GatewaySetup& started)
    : file_(folder / gateway_setup_file),
      plant_key_(started.plant_key),
      gateways_(gateways_of(started.directory)),
      steps_(started.directory.membership.steps) {}

std::optional<Directory> SetupWatch::look() {
    std::error_code missing;
    const auto written = std::filesystem::last_write_time(file_, missing);
    if (missing || std::exchange(seen_, written) == written) return std::nullopt;
    try {
        auto setup = host::read_setup<GatewaySetup>(file_);
        trouble_.clear();
        // `apply` writes a stage only once it is safe.
        if (setup.plant_key == plant_key_ && setup.directory.membership.steps > steps_) {
            steps_ = setup.directory.membership.steps;
            gateways_ = gateways_of(setup.directory);
        }
        if (setup.plant_key == plant_key_ && gateways_of(setup.directory) == gateways_)
            return std::move(setup.directory);
        trouble_ = "its folder now has other gateways or another plant's key, and it takes those only at a restart";
    } catch (const std::runtime_error& error) {
        seen_ = {};  // Someone may still be copying it here.
        trouble_ = std::string("it keeps the lists that it has: ") + error.what();
    }
    return std::nullopt;
}

}  // namespace punctual::live
