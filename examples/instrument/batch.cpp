// Holds the skid's valve open until the meter has counted 10 kg, and then leaves the valve to its fail-safe value.
#include <iostream>
#include <punctual/client/controller_client.hpp>
#include <punctual/values/payload_format.hpp>

using namespace punctual;

struct Batch : ControlListener {
    void on_reading(const Reading& reading) override {
        const Values values = meter.unpack(reading.payload);
        if (!values.fault.empty() || done) return;
        std::cout << meter.text(values.numbers) << '\n';
        done = values.numbers[meter.place_of("total")] >= 10;
    }
    void on_directory(const Directory& directory) override { meter = format_of(directory, meter.flow().id); }

    PayloadFormat meter;
    bool done = false;
};

int main(int count, char** arguments) try {
    if (count != 2) throw std::invalid_argument("usage: instrument_batch STATE/clients/operator");
    net::Loop loop;
    Batch batch;
    client::ControllerClient plant(loop, client::read_access(arguments[1]));
    plant.connect();
    batch.meter = format_of(plant.directory(), plant.flow("FT.PV"));
    const FlowId valve = plant.flow("XV.OUT");
    plant.subscribe(batch);
    plant.open(batch.meter.flow().id);
    plant.open(valve);
    const net::Ticker command(loop, 250ms,
                              [&] { plant.send(valve, format_of(plant.directory(), valve).command({1})); });
    loop.run_until([&] { return batch.done; }, 60s);
    plant.finish();
    return batch.done ? 0 : 1;
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
}
