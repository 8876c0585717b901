#include "punctual/client/device_client.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "punctual/client/background_write.hpp"
#include "punctual/client/valve_guard.hpp"
#include "punctual/core/cache_warmer.hpp"
#include "punctual/core/fillings.hpp"
#include "punctual/core/names.hpp"
#include "punctual/host/bequest_file.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/ignored_drops.hpp"
#include "punctual/host/remote_radios.hpp"
#include "punctual/host/setup_file.hpp"

namespace punctual::client {
namespace {

/// A gateway has to guess which of a frame's messages have the new key, so devices take theirs at different times.
constexpr Duration key_check_period = 4s;

std::invalid_argument no_such_flow(const DeviceSetup& setup) {
    return std::invalid_argument(setup.device.name + " has no such flow");
}

template <class Test>
const FlowEntry& flow_where(const DeviceSetup& setup, const Test& test) {
    const auto found = std::ranges::find_if(setup.flows, test);
    if (found == setup.flows.end()) throw no_such_flow(setup);
    return *found;
}

const FlowEntry& entry_of(const DeviceSetup& setup, FlowId flow) {
    return flow_where(setup, [flow](const FlowEntry& entry) { return entry.spec.id == flow; });
}

const FlowSpec& spec_of(const DeviceSetup& setup, FlowId flow) { return entry_of(setup, flow).spec; }

std::map<FlowId, PayloadFormat> formats_in(const DeviceSetup& setup) {
    // Only the lists in force say which readings are faults.
    std::vector<FlowRange> ranges = setup.ranges;
    std::erase_if(ranges, [&](const FlowRange& range) {
        return std::ranges::none_of(setup.flows, [&](const FlowEntry& flow) {
            return flow.spec.id == range.flow && flow.spec.direction == Direction::down;
        });
    });
    return formats_of({.flows = setup.flows, .ranges = std::move(ranges), .instruments = setup.instruments});
}

}  // namespace

DeviceSetup read_device_setup(const std::filesystem::path& file) { return host::read_setup<DeviceSetup>(file); }

struct DeviceClient::Parts {
    Parts(net::Loop& loop, const std::filesystem::path& setup_file, net::Connector radio, DeviceListener& listener,
          const DeviceOptions& options)
        : setup(read_device_setup(setup_file)),
          formats(formats_in(setup)),
          guard(formats, listener),
          boot_counter(options.boot_counter != nullptr ? *options.boot_counter
                                                       : boot_file.emplace(host::boot_counter_path(
                                                             setup_file.parent_path(), setup.device.address))),
          bequest_file(setup_file.parent_path(), setup.device.address),
          inherited(bequest_file.take()),
          waker(loop, *options.clock,
                {[this] { return device.next_wakeup(); }, [this](Instant now) { device.on_wakeup(now); },
                 [this](Instant now) { warmer.warm_up(now, device); }}),
          radios(waker, std::move(radio), setup.device.address, 1, setup.hardware),
          device(options.clock->now(),
                 {{setup.device.address, setup.hardware, host::random_value<std::uint64_t>()},
                  setup.keys,
                  options.clock->fresh(),
                  [this](FlowId flow) { return entry_of(setup, flow).name; },
                  setup.former.key,
                  [this](FlowId flow) { return original_meaning(setup.instruments, flow); },
                  std::move(inherited.bequest),
                  inherited.age},
                 *radios.radios().front(), boot_counter, options.opaque_commands ? listener : guard,
                 host::or_ignored(options.drops)),
          key_check(loop, [this, file = absolute(setup_file)] { check_keys(file); }) {
        key_check.set_after(key_check_period * host::random_value<std::uint8_t>() / 256);
        radios.serve(device);
        waker.settle();
    }

    void check_keys(const std::filesystem::path& file) {
        key_check.set_after(key_check_period);
        if (auto* kept = dynamic_cast<host::BootCounterFile*>(&boot_counter)) kept->clear_stale_note();
        DeviceSetup newer;
        try {
            newer = read_device_setup(file);
        } catch (const std::runtime_error&) {
            return;  // Someone is still copying it here.
        }
        set_keys(newer);
        follow_limits(newer);
        // `renew` retires the former key once the new one is heard, and the copy that brought it may be only in memory.
        if (!setup.former.key || std::exchange(synced_key, setup.keys.device) == setup.keys.device) return;
        BackgroundWrite().start([file] {
            net::require_success(fsync(net::open_file(file, O_RDONLY).number()) == 0, file.native());
            net::sync_folder_of(file);
        });
    }

    void set_keys(const DeviceSetup& newer) {
        if (!setup.is_same_transmitter(newer)) return;
        if (newer.keys.device == setup.keys.device && newer.former.key == setup.former.key) return;
        setup.keys = newer.keys;
        setup.former = newer.former;
        waker.enter([this](Instant now) { device.set_keys(now, {setup.keys.device, setup.former.key}); });
    }

    /// New limits need nothing of the application, unless they come with other values.
    void follow_limits(const DeviceSetup& newer) {
        if (!setup.is_same_transmitter(newer) || std::exchange(ranges_in_file, newer.ranges) == newer.ranges) return;
        for (const auto& [flow, listed] : formats_in(newer)) {
            const auto own = formats.find(flow);
            if (own == formats.end() || !own->second.reads(listed.label().meaning)) continue;
            const PayloadFormat& format = own->second;
            own->second = {format.flow(), format.instrument(), listed.range(), revisions_of(setup.instruments, flow)};
            if (listed.flow().direction != Direction::down) continue;
            std::erase_if(setup.ranges, [id = flow](const FlowRange& range) { return range.flow == id; });
            if (listed.range() != ValueRange{}) setup.ranges.push_back({flow, listed.range()});
        }
    }

    void set_rows(std::vector<FlowEntry> flows, Instruments instruments) {
        // The valves go first, so that the application can still look them up when it is given their fail-safe values.
        for (const FlowEntry& old : std::vector(setup.flows)) {
            const auto same = [&](const FlowEntry& flow) {
                return flow.spec.id == old.spec.id && folded(flow.name) == folded(old.name);
            };
            if (std::ranges::none_of(flows, same)) waker.enter([&](Instant now) { device.remove(now, old.spec.id); });
        }
        setup.flows = std::move(flows);
        setup.instruments = std::move(instruments);
        for (auto& [flow, format] : formats_in(setup)) formats[flow] = std::move(format);
    }

    DeviceSetup setup;
    std::map<FlowId, PayloadFormat> formats;  ///< With those of removed flows, which may be owed a fail-safe value.
    ValveGuard guard;
    std::optional<host::BootCounterFile> boot_file;
    BootCounter& boot_counter;
    host::BequestFile bequest_file;
    host::BequestFile::Found inherited;
    CacheWarmer<Instant> warmer;
    host::Waker waker;
    host::RemoteRadios radios;
    Device device;
    net::Timer key_check;
    Key synced_key{};
    std::vector<FlowRange> ranges_in_file = setup.ranges;
};

DeviceClient::DeviceClient(net::Loop& loop, const std::filesystem::path& setup_file, net::Connector radio,
                           DeviceListener& listener, const DeviceOptions& options)
    : parts_(std::make_unique<Parts>(loop, setup_file, std::move(radio), listener, options)) {}

DeviceClient::~DeviceClient() { parts_->bequest_file.leave(parts_->device.bequest(parts_->waker.clock().now())); }

const DeviceSetup& DeviceClient::setup() const { return parts_->setup; }

FlowId DeviceClient::flow(std::string_view name) const {
    return flow_where(setup(), [name](const FlowEntry& entry) { return entry.name == name; }).spec.id;
}

void DeviceClient::set_flows(std::vector<FlowEntry> flows) { parts_->set_rows(std::move(flows), setup().instruments); }

void DeviceClient::set_setup(const DeviceSetup& newer) {
    if (!setup().is_same_transmitter(newer)) {
        throw std::invalid_argument(
            fmt::format("that setup of {} is for a new transmitter, with another key: restart the device with it",
                        newer.device.name));
    }
    parts_->setup.ranges = newer.ranges;
    parts_->set_rows(newer.flows, newer.instruments);
}

const PayloadFormat& DeviceClient::format(FlowId flow) const {
    const auto found = parts_->formats.find(flow);
    if (found == parts_->formats.end()) throw no_such_flow(setup());
    return found->second;
}

void DeviceClient::open(FlowId flow) {
    at_once([&](Instant now, Device& device) { device.open(now, spec_of(setup(), flow)); });
}

void DeviceClient::close(FlowId flow) {
    at_once([&](Instant now, Device& device) { device.close(now, spec_of(setup(), flow).id); });
}

void DeviceClient::send(FlowId flow, const Payload& payload) {
    const FlowSpec& spec = spec_of(setup(), flow);
    if (spec.direction != Direction::up || payload.size() != spec.payload_bytes) {
        throw std::invalid_argument(
            fmt::format("a reading needs a flow that goes up, and {} bytes", spec.payload_bytes));
    }
    const Payload labelled(payload, label_to_send(payload.label, format(flow).label(), setup().instruments, flow));
    at_once([&](Instant now, Device& device) { device.send(now, flow, labelled); });
}

void DeviceClient::at_once(const std::function<void(Instant, Device&)>& work) {
    parts_->waker.enter([&](Instant now) { work(now, parts_->device); });
}

std::string DeviceClient::trouble() const { return parts_->radios.trouble(); }
host::Delays DeviceClient::take_radio_delays() { return parts_->radios.take_delays(); }

}  // namespace punctual::client
