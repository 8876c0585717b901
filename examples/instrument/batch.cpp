// Holds the skid's valve open until the meter has counted 10 kg, or has stopped counting, and then shuts it.
#include <iostream>
#include <punctual/client/controller_client.hpp>
#include <punctual/values/payload_format.hpp>

using namespace punctual;

// The meter reports a fault until the pipe has filled, so the valve has to be open for a moment without its word.
constexpr Duration filling_time = 2s;
constexpr Duration counting_time = 1s;

struct Batch : ControlListener {
    void on_reading(const Reading& reading) override {
        is_heard = true;
        const Values values = meter.unpack(reading.payload);
        if (!values.fault.empty() || total >= 10 || values.numbers[meter.place_of("total")] <= total) return;
        std::cout << meter.text(values.numbers) << '\n';
        total = values.numbers[meter.place_of("total")];
        give_up = reading.handed_over + counting_time;
    }
    void on_directory(const Directory& directory) override { meter = format_of(directory, meter.flow().id); }

    PayloadFormat meter;
    bool is_heard = false;
    double total = 0;
    /// A meter that is faulty, stuck or silent counts nothing, and commands would keep the watchdog from firing.
    Instant give_up;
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
    const auto is_ready = [&] { return batch.is_heard && plant.status(valve).can_command(); };
    loop.run_until(is_ready, 60s);
    if (is_ready()) {
        const auto move = [&](double open) { plant.send(valve, format_of(plant.directory(), valve).command({open})); };
        batch.give_up = plant.now() + filling_time;
        const auto is_over = [&] { return batch.total >= 10 || plant.now() >= batch.give_up; };
        while (!is_over()) {
            move(1);
            loop.run_until(is_over, 250ms);
        }
        // If this command is lost, the watchdog shuts the valve.
        move(0);
    }
    plant.finish();
    if (batch.total < 10) std::cerr << "the batch was given up at " << batch.total << " kg\n";
    return batch.total < 10 ? 1 : 0;
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
}
