// Opens a valve in proportion to a pressure: minimal_controller ACCESS_FOLDER SENSOR_FLOW VALVE_FLOW
#include <algorithm>
#include <iostream>
#include <punctual/client/controller_client.hpp>
#include <punctual/client/value.hpp>

using namespace punctual;

struct Relief : ControlListener {
    std::optional<Reading> latest;
    void on_reading(const Reading& reading) override { latest = reading; }
    void on_command_result(const CommandResult& result) override { std::cout << name(result.outcome) << std::endl; }
};

int main(int argc, char** argv) {
    if (argc != 4) return std::cerr << "usage: minimal_controller ACCESS_FOLDER SENSOR_FLOW VALVE_FLOW\n", 2;
    net::Loop loop;
    Relief relief;
    client::ControllerClient plant(loop, client::read_access(argv[1]));
    plant.connect();
    plant.subscribe(relief);
    const FlowSpec valve = plant.spec(argv[3]);
    plant.open(plant.flow(argv[2]));
    plant.open(valve.id);
    const net::Ticker ticker(loop, valve.period, [&] {
        // Without a fresh and sound reading, the valve's watchdog takes over.
        const std::optional<Reading>& reading = relief.latest;
        if (!reading || plant.now() - reading->sent_after > 1s || !client::is_sound(reading->payload)) return;
        const float opening = std::clamp(2 * client::value_of(reading->payload), 0.0F, 100.0F);
        plant.send(valve.id, client::value_payload(opening, valve.payload_bytes));
    });
    loop.run();
}
