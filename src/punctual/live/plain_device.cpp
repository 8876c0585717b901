#include "punctual/live/plain_device.hpp"

#include <algorithm>

namespace punctual::live {

PlainDevice::PlainDevice(net::Loop& loop, Path setup_file, net::Connector air, const client::DeviceOptions& options,
                         host::BootCounterFile boot_counter)
    : loop_(loop),
      setup_file_(std::move(setup_file)),
      air_(std::move(air)),
      options_(options),
      boot_counter_(std::move(boot_counter)),
      sensors_(loop, [this](FlowId flow, const Payload& payload) { device_->send(flow, payload); }) {
    options_.boot_counter = &*boot_counter_;
    start();
}

void PlainDevice::start() {
    device_.emplace(loop_, setup_file_, air_, static_cast<DeviceListener&>(*this), options_);
    open_flows({});
}

void PlainDevice::open_flows(const std::vector<FlowEntry>& open_already) {
    std::vector<FlowSpec> readings;
    for (const FlowEntry& flow : device_->setup().flows) {
        if (std::ranges::find(open_already, flow) == open_already.end()) device_->open(flow.spec.id);
        if (flow.spec.direction == Direction::up) readings.push_back(flow.spec);
    }
    sensors_.set(readings);
}

void PlainDevice::follow_setup() {
    if (!device_) return;
    if (!std::filesystem::exists(setup_file_)) {
        sensors_.set({});
        device_.reset();
        boot_counter_.reset();
        return;
    }
    client::DeviceSetup setup;
    try {
        setup = client::read_device_setup(setup_file_);
    } catch (const std::runtime_error&) {
        return;  // Someone is still copying it here.
    }
    if (setup.device.address != device_->setup().device.address) {
        device_.reset();
        boot_counter_.emplace(host::boot_counter_path(setup_file_.parent_path(), setup.device.address));
        return start();
    }
    if (!setup.is_same_transmitter(device_->setup())) return start();
    const std::vector<FlowEntry> before = device_->setup().flows;
    if (setup.flows == before) return;
    device_->set_flows(setup.flows);
    open_flows(before);
}

}  // namespace punctual::live
