#include "punctual/live/bench/plain_device.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/host/log_line.hpp"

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

void PlainDevice::open_flows(const client::DeviceSetup& before) {
    std::vector<PayloadFormat> readings;
    std::map<FlowId, ValueRange> ranges = ranges_by_flow({.ranges = device_->setup().ranges});
    for (const FlowEntry& flow : device_->setup().flows) {
        const PayloadFormat& format = device_->format(flow.spec.id);
        const Instrument old = before.instruments.of(flow.spec.id);
        if (std::ranges::count(before.flows, flow) == 0 || old.watchdog != format.instrument().watchdog ||
            old.variables != format.variables())
            device_->open(flow.spec.id);
        if (flow.spec.direction == Direction::up)
            readings.emplace_back(flow.spec, format.instrument(), ranges[flow.spec.id]);
    }
    sensors_.set(readings);
}

void PlainDevice::on_fail_safe(Instant /*now*/, FlowId flow, const Payload& payload) {
    const auto entry =
        std::ranges::find(device_->setup().flows, flow, [](const FlowEntry& each) { return each.spec.id; });
    const PayloadFormat& format = device_->format(flow);
    host::log_line(fmt::format("{} has had no command for {} ms, and goes to {}", entry->name, to_ms(format.watchdog()),
                               format.text(format.unpack(payload).numbers)));
}

void PlainDevice::follow_setup() {
    if (!device_) return;
    if (std::error_code failure; !exists(setup_file_, failure) && !failure) {
        sensors_.set({});
        device_->set_flows({});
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
        device_->set_flows({});
        device_.reset();
        boot_counter_.emplace(host::boot_counter_path(setup_file_.parent_path(), setup.device.address));
        return start();
    }
    if (!setup.is_same_transmitter(device_->setup())) {
        device_->set_flows(setup.flows);  // Its removed valves fail safe.
        return start();
    }
    const client::DeviceSetup before = device_->setup();
    if (setup.flows == before.flows && setup.instruments == before.instruments && setup.ranges == before.ranges) return;
    device_->set_setup(setup);
    open_flows(before);
}

}  // namespace punctual::live
