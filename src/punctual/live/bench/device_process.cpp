#include "punctual/live/bench/device_process.hpp"

#include <deque>
#include <list>

#include "punctual/client/device_client.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/live/bench/device_cues.hpp"
#include "punctual/live/bench/plain_device.hpp"
#include "punctual/live/process/simulated_crystal.hpp"
#include "punctual/live/process/supervisor_link.hpp"
#include "punctual/net/local_socket.hpp"
#include "punctual/net/trunk.hpp"
#include "punctual/record/journal.hpp"
#include "punctual/scenario/device_application.hpp"

namespace punctual::live {
namespace {

/// A thousand processes that each reported every second would be a load of their own.
constexpr Duration tally_period = 5s;

/// A device that plays its part in a scenario, and writes its rows of the record.
class ScriptedDevice {
public:
    ScriptedDevice(net::Loop& loop, const Start& start, const client::DeviceSetup& setup, const std::vector<Cue>& cues,
                   const net::Connector& air, const DriftingClock& crystal, RowSink& rows,
                   const client::DeviceOptions& options)
        : directory_{.devices = {setup.device}, .flows = setup.flows},
          scenario_(scenario_from(cues, start.duration.value())),

          application_(options.clock->now(), {directory_, scenario_, start.seed, crystal, rows}, setup.device.address),
          device_(loop, StateFolder{start.state}.device(setup.device.name), air, application_, options),
          waker_(loop, *options.clock,
                 {[this] { return application_.next_wakeup(); }, [this](Instant /*now*/) { wake(); }}) {
        waker_.settle();
    }

    client::DeviceClient& device() { return device_; }

private:
    void wake() {
        device_.at_once([this](Instant now, Device& device) { application_.on_wakeup(now, device); });
    }

    Directory directory_;
    Scenario scenario_;

    DeviceApplication application_;
    client::DeviceClient device_;
    host::Waker waker_;
};

void follow_setups(std::list<PlainDevice>& devices) {
    for (PlainDevice& device : devices) device.follow_setup();
    devices.remove_if([](PlainDevice& device) { return device.device() == nullptr; });
}

}  // namespace

void run_supervised_devices(const StateFolder& state, const std::vector<std::string>& names) {
    net::Loop loop;
    SupervisorLink supervisor(loop);
    // Before power comes: a thousand new files at once would make the sensors miss their first messages.
    std::vector<client::DeviceSetup> setups;
    std::vector<host::BootCounterFile> boot_counters;
    std::deque<Journal> journals;
    for (const std::string& name : names) {
        setups.push_back(client::read_device_setup(state.device(name)));
        boot_counters.emplace_back(host::boot_counter_path(state.devices(), setups.back().device.address));
        if (exists(state.scenario_mark()))
            journals.emplace_back(state.journals(), std::to_string(number(setups.back().device.address)));
    }
    const Start start = supervisor.await_start().value();
    const net::Connector air = net::trunk_connector(loop, net::local_connector(loop, state.air() / air_socket_file));

    std::list<SimulatedCrystal> clocks;
    std::list<PlainDevice> plain;
    std::list<ScriptedDevice> scripted;
    for (std::size_t i = 0; i < names.size(); ++i) {
        const SimulatedCrystal& clock = clocks.emplace_back(start, names[i], setups[i].hardware.clock_ppm);
        const client::DeviceOptions options{&clock, &supervisor, &boot_counters[i], start.duration.has_value()};
        if (start.duration) {
            scripted.emplace_back(loop, start, setups[i], start.cues.at(i), air, clock.crystal(), journals.at(i),
                                  options);
        } else {
            plain.emplace_back(loop, state.device(names[i]), air, options, std::move(boot_counters[i]));
        }
    }
    const auto count = [&](Tally& tally) {
        for (ScriptedDevice& each : scripted) tally.host_delays += each.device().take_radio_delays();
        for (PlainDevice& each : plain) tally.host_delays += each.device()->take_radio_delays();
    };
    supervisor.serve({.on_reload = [&] { follow_setups(plain); }, .count = count, .tally_period = tally_period});
}

}  // namespace punctual::live
