#include "punctual/live/provisioning/device_files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "punctual/host/setup_file.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::live {

namespace fs = std::filesystem;

namespace {

/// Syncing the whole disk waits for other programs' writes too, so it pays only for many files.
constexpr std::size_t files_for_one_sync = 200;

/// Replaces each of these files of one folder in one step, and durably.
void write_together(const std::map<Path, std::string>& texts) {
    if (texts.size() < files_for_one_sync) {
        for (const auto& [file, text] : texts) net::write_private_file(file, text);
        return;
    }
    const auto draft_of = [](const Path& file) { return Path(file) += ".draft"; };
    for (const auto& [file, text] : texts) net::write_private_file(draft_of(file), text, net::Sync::no);
    const Path& first = texts.begin()->first;
    net::require_success(syncfs(net::open_file(draft_of(first), O_RDONLY).number()) == 0, first.native());
    for (const auto& [file, text] : texts) fs::rename(draft_of(file), file);
    net::sync_folder_of(first);
}

}  // namespace

void write_device_files(const StateFolder& state, const Directory& directory, const Hardware& hardware,
                        const StateKeys& keys) {
    std::map<Address, std::vector<FlowEntry>> flows;
    for (const FlowEntry& flow : directory.flows) flows[flow.spec.device].push_back(flow);
    std::map<Address, Instruments> instruments;
    std::map<Address, std::vector<FlowRange>> ranges;
    for (const auto& [flow, format] : formats_of(directory)) {
        if (format.range() != ValueRange{}) ranges[format.flow().device].push_back({flow, format.range()});
        Instruments& own = instruments[format.flow().device];
        own.add(format.instrument());
        std::ranges::copy(revisions_of(directory.instruments, flow), std::back_inserter(own.revisions));
    }
    std::set<Path> stale{fs::directory_iterator(state.devices()), {}};
    std::map<Path, std::string> changed;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway) continue;
        client::DeviceSetup setup{device, {}, hardware, {}, flows[device.address]};
        setup.instruments = instruments[device.address];
        setup.ranges = ranges[device.address];
        keys.give_to(setup, directory);
        const Path file = state.device(device.name);
        const std::string text = host::setup_text(setup);
        if (stale.erase(file) == 0 || net::read_file(file) != text) changed[file] = text;
    }
    write_together(changed);
    for (const Path& file : stale) {
        if ((file.extension() == ".device" || file.extension() == ".draft") && fs::remove(file))
            net::sync_folder_of(file);
    }
}

bool devices_lack_keys(const StateFolder& state, const Directory& directory) {
    const StateKeys keys(state);
    return keys.renewed.version > 0 && std::ranges::any_of(directory.devices, [&](const DeviceEntry& device) {
               if (!exists(state.device(device.name))) return false;
               try {
                   const client::DeviceSetup written = client::read_device_setup(state.device(device.name));
                   client::DeviceSetup wanted = written;
                   keys.give_to(wanted, directory);
                   return wanted.keys.device != written.keys.device || wanted.former.key != written.former.key;
               } catch (const std::runtime_error&) {
                   return true;  // It is damaged.
               }
           });
}

}  // namespace punctual::live
