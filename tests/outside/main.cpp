// The applications of tools/check_promises.py, which starts them. They know Punctual only by its client library.
#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

#include "roles.hpp"

int main(int argc, char** argv) try {
    using namespace outside;
    const std::map<std::string, void (*)(const Orders&, Diary&)> roles{
        {"device", run_device},   {"controller", run_controller}, {"prober", run_prober},  {"sweeper", run_sweeper},
        {"scanner", run_scanner}, {"writer", run_writer},         {"sleeper", run_sleeper}};
    Orders orders;
    std::string role;
    std::string diary_file;
    std::int64_t zero_us = 0;
    double stop_s = 0;
    double alarm_s = 0;
    double alarm_period_ms = 0;
    std::pair<double, double> closed_s;
    std::vector<double> take_over_s;

    CLI::App app("A device, controller, historian or Modbus client that writes down what it sends and gets");
    app.add_option("role", role)->required()->check(CLI::IsMember(roles));
    app.add_option("--access", orders.access, "A client's folder, or the devices'")->required();
    app.add_option("--diary", diary_file, "The file to append to")->required();
    app.add_option("--zero-us", zero_us, "The run's 0 on CLOCK_BOOTTIME")->required();
    app.add_option("--stop-s", stop_s, "When to stop sending")->required();
    app.add_option("--alarm-s", alarm_s, "When the alarm begins")->required();
    app.add_option("--alarm-period-ms", alarm_period_ms)->required()->check(CLI::PositiveNumber);
    app.add_option("--alarm-flow", orders.alarm_flows);
    app.add_option("--device", orders.device);
    app.add_option("--air-socket", orders.air_socket);
    app.add_flag("--follow", orders.follow, "Take changes of the device's flows from its file");
    app.add_option("--seat", orders.seat, "0 for the primary, 1 for the standby");
    app.add_option("--closed-flow", orders.closed_flow, "A flow that a controller closes for a while");
    app.add_option("--closed-s", closed_s, "From when, and until when");
    app.add_option("--take-over-s", take_over_s, "When a controller takes every valve");
    app.add_option("--written-flow", orders.written_flow, "A valve that a controller leaves alone");
    app.add_option("--modbus-port", orders.modbus_port);
    app.add_option("--flow-count", orders.flow_count, "How many flows' registers to read");
    CLI11_PARSE(app, argc, argv);

    const Instant zero{Duration{zero_us}};
    orders.stop_sending = zero + punctual::from_ms(1000 * stop_s);
    orders.alarm_from = zero + punctual::from_ms(1000 * alarm_s);
    orders.alarm_period = punctual::from_ms(alarm_period_ms);
    orders.closed_from = zero + punctual::from_ms(1000 * closed_s.first);
    orders.closed_until = zero + punctual::from_ms(1000 * closed_s.second);
    for (const double at_s : take_over_s) orders.take_over_at.push_back(zero + punctual::from_ms(1000 * at_s));
    Diary diary(diary_file, zero);
    roles.at(role)(orders, diary);
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
}
