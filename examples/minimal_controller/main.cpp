// Opens a valve in proportion to a pressure: minimal_controller ACCESS_FOLDER SENSOR_FLOW VALVE_FLOW
#include <iostream>
#include <punctual/client/controller_client.hpp>
#include <punctual/client/value.hpp>

using namespace punctual;

struct Relief : ControlListener {
    std::optional<Reading> last;
    void on_reading(const Reading& it) override { last = client::is_sound(it.payload) ? it : last; }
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
    for (const FlowId flow : {plant.flow(argv[2]), valve.id}) plant.open(flow);
    const net::Ticker ticker(loop, valve.period, [&] {
        if (!relief.last || plant.now() - relief.last->sent_after > 1s) return;  // The watchdog takes over.
        const float opening = std::clamp(2 * client::value_of(relief.last->payload), 0.0F, 100.0F);
        plant.send(valve.id, client::value_payload(opening, valve.payload_bytes));
    });
    loop.run();
}
