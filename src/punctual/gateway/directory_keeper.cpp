#include "punctual/gateway/directory_keeper.hpp"

#include <algorithm>
#include <set>

#include "punctual/gateway/stored_messages.hpp"

namespace punctual {
namespace {

constexpr const char* directory_note = "directory";

wire::DirectoryStamp stamp_of(const Directory& directory) {
    // The first version comes from each gateway's own files, and is never sent.
    return {directory.version, directory.version > 1 ? checksum(encoded(directory)) : 0};
}

/// What the gateways and the mesh rely on. The plant's loader checks much more, and says what is wrong.
bool makes_sense(const Directory& directory) {
    std::set<Address> addresses;
    std::set<FlowId> flows;
    const auto new_device = [&](const DeviceEntry& device) {
        return device.address != broadcast && addresses.insert(device.address).second;
    };
    const auto sound_flow = [&](const FlowEntry& flow) {
        const FlowSpec& spec = flow.spec;
        return flows.insert(spec.id).second && addresses.contains(spec.device) && spec.min_period > 0us &&
               spec.period >= spec.min_period && spec.deadline > 0us && spec.q > 0 && spec.q < 1 &&
               spec.payload_bytes >= min_payload_bytes && spec.payload_bytes <= max_payload_bytes;
    };
    const auto is_gateway = [](const DeviceEntry& device) { return device.role == Role::gateway; };
    return std::count_if(directory.devices.begin(), directory.devices.end(), is_gateway) >= 2 &&
           std::all_of(directory.devices.begin(), directory.devices.end(), new_device) &&
           std::all_of(directory.flows.begin(), directory.flows.end(), sound_flow);
}

}  // namespace

DirectoryKeeper::DirectoryKeeper(std::shared_ptr<const Directory> given, const Notes& notes, BatchLog& log)
    : log_(log) {
    if (const auto names = notes.find(flow_names_note); names != notes.end()) names_ = names->second;
    keep_names(*given);
    std::optional<Directory> kept = find_note<Directory>(notes, directory_note);
    put_in_force(kept && kept->version > given->version ? std::make_shared<const Directory>(std::move(*kept))
                                                        : std::move(given));
    saved_ = directory_;
}

bool DirectoryKeeper::adopt(const Directory& directory) {
    if (stamp_of(directory) <= stamp_ || !makes_sense(directory)) return false;
    put_in_force(std::make_shared<const Directory>(directory));
    log_.set_note(directory_note, to_note(directory));
    return true;
}

bool DirectoryKeeper::note_saving() {
    if (saved_ == directory_ || !log_.has_saved(directory_note)) return false;
    saved_ = directory_;
    return true;
}

void DirectoryKeeper::keep_names(const Directory& directory) {
    FlowNames names = flow_names_in(names_);
    const std::size_t known = names.size();
    for (const FlowEntry& flow : directory.flows) names.emplace(flow.spec.id, flow.name);
    if (names.size() == known) return;
    names_ = to_flow_names_note(names);
    log_.set_note(flow_names_note, names_);
}

void DirectoryKeeper::put_in_force(std::shared_ptr<const Directory> directory) {
    directory_ = std::move(directory);
    keep_names(*directory_);
    stamp_ = stamp_of(*directory_);
    specs_.clear();
    for (const FlowEntry& flow : directory_->flows) {
        specs_.resize(std::max(specs_.size(), std::size_t{number(flow.spec.id)} + 1));
        specs_[number(flow.spec.id)] = &flow.spec;
    }
}

}  // namespace punctual
