// A metering skid: a flow meter with three values, and an on/off valve that shuts when its commands stop.
#include <iostream>
#include <punctual/client/access.hpp>
#include <punctual/client/device_client.hpp>

using namespace punctual;

struct Skid : DeviceListener {
    // The fail-safe value of flows.csv comes here too. A command that is no boolean never does.
    void on_command(Instant /*now*/, FlowId flow, const Payload& payload) override {
        const bool wanted = device->format(flow).unpack(payload).numbers[0] == 1;
        if (wanted != open) std::cout << (wanted ? "open" : "shut") << std::endl;
        open = wanted;
    }

    void on_watchdog(Instant /*now*/, FlowId /*flow*/) override { std::cerr << "no commands\n"; }

    const client::DeviceClient* device = nullptr;
    bool open = false;
};

int main(int count, char** arguments) try {
    if (count != 2) throw std::invalid_argument("usage: instrument_skid STATE/devices");
    const std::filesystem::path folder = arguments[1];
    net::Loop loop;
    Skid skid;
    client::DeviceClient device(loop, folder / "SKID.device", client::air_connector(loop, client::read_access(folder)),
                                skid);
    skid.device = &device;
    const FlowId meter = device.flow("FT.PV");
    device.open(meter);
    device.open(device.flow("XV.OUT"));
    double total = 0;
    const net::Ticker sample(loop, device.format(meter).flow().period, [&] {
        total += skid.open ? 1 : 0;
        // The meter can't measure in an empty pipe, and its status says so.
        device.send(
            meter, device.format(meter).pack({skid.open ? 5.0 : 0.0, total, skid.open ? 0.0 : 1.0}, skid.open ? 0 : 1));
    });
    loop.run();
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
}
