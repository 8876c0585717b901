#include "punctual/sim/device_node.hpp"

#include <algorithm>
#include "punctual/core/fillings.hpp"

#include "punctual/core/lineage.hpp"

namespace punctual::sim {

DeviceNode::DeviceNode(World& world, std::size_t index)
    : Station(world, index), values_from_(world.options.devices_lists) {
    label_wakeups(world.place_in_air(index));
    boot_counter().write(world.options.boot_count);
}

void DeviceNode::start() {
    const Directory& lists = world().options.devices_lists ? *world().options.devices_lists : world().plant.directory;
    program_ = world().options.device_program(now(), world().setting(clock(), lists), entry().address);
    DeviceConfig config{next_config(), derive_keys(world().plant_key, entry().address, entry().hardware)};
    config.keys.device = own_keys().sealing;
    config.former_key = own_keys().other;
    config.flow_name = [this](FlowId id) {
        const std::vector<FlowEntry>& flows = world().directory->flows;
        const auto found = std::ranges::find(flows, id, [](const FlowEntry& flow) { return flow.spec.id; });
        return found != flows.end() ? found->name : "";
    };
    meanings_.clear();
    config.meaning = [this](FlowId flow) { return meaning(flow); };
    device_.emplace(now(), config, *start_radios().front(), boot_counter(), *program_, world().drops);
}

Meaning DeviceNode::meaning(FlowId flow) {
    Meaning& known = meanings_[flow];
    if (known == Meaning::unstated)
        known = original_meaning((values_from_ ? values_from_ : world().directory)->instruments, flow);
    return known;
}

void DeviceNode::give_values(std::shared_ptr<const Directory> lists) {
    values_from_ = std::move(lists);
    meanings_.clear();
}

KeyPair DeviceNode::own_keys() {
    return keys_.of_devices(world().plant_key)
        .of_device(entry().address, entry().hardware, name_in_key(*world().directory, entry()));
}

void DeviceNode::give_keys(const PlantKeys& keys) {
    keys_ = keys;
    if (running()) call([this](Instant now) { device_->set_keys(now, own_keys()); });
}

void DeviceNode::stop() {
    Station::stop();
    device_.reset();
    program_.reset();
}

void DeviceNode::warm_up() {
    if (!device_) return;
    __builtin_prefetch(program_.get());
    warmer_.warm_up(agenda().now(), *device_);
}

void DeviceNode::wake(Instant now) {
    warm_up();
    if (program_->next_wakeup() <= now) program_->on_wakeup(now, *device_);
    if (device_->next_wakeup() <= now) device_->on_wakeup(now);
}

Instant DeviceNode::next_wakeup() const { return std::min(program_->next_wakeup(), device_->next_wakeup()); }

}  // namespace punctual::sim
