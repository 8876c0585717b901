// Gateways alone: a process for each, with TLS and SQLite but no radio, and the real controller library.
//
//     gateway_load [GATEWAYS [READINGS_PER_S [STEADY_SECONDS]]]
//
// The stores go under TMPDIR. The exit status is 1 if a reading that was handed over is on fewer than two disks.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <thread>

#include "gateway_load/fed_gateway.hpp"
#include "gateway_load/stall_watch.hpp"
#include "gateway_load/tally.hpp"
#include "punctual/client/controller_client.hpp"
#include "punctual/live/process/process_settings.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::load {
namespace {

/// Nothing has threads yet, so the child needs no new program.
pid_t fork_to(const std::function<void()>& work) {
    const pid_t child = ::fork();
    net::require_success(child >= 0, "fork");
    if (child != 0) return child;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    // Linux shares the cores between sessions first, and a gateway that runs as a service has its own.
    ::setsid();
    work();
    ::_exit(1);
}

double processor_seconds(const rusage& usage) {
    return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
           1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

void time_history(net::Loop& loop, ControlPort& controller, const FlowEntry& flow) {
    const net::MachineTime asked = net::machine_now();
    bool done = false;
    controller.history({flow.spec.id}, [&](const History& history) {
        fmt::print("history gave {} rows of {} in {:.2f} s {}\n", history.rows.size(), flow.name,
                   to_seconds(net::machine_now() - asked), history.incomplete);
        done = true;
    });
    check(loop.run_until([&] { return done; }, 1h), "history answers");
}

int run(const Settings& settings) {
    live::prepare_for_real_time();
    const ScratchFolder scratch;
    const Directory directory = directory_for(settings);
    const net::Credential authority = net::make_authority();
    std::list<net::PortReservation> ports;
    client::Addresses addresses;
    for (std::size_t i = 0; i < settings.gateways; ++i) {
        addresses.gateways[directory.devices[i].name] = ports.emplace_back().endpoint();
    }

    const net::MachineTime start = net::machine_now() + 2s;
    std::vector<pid_t> gateways;
    std::vector<std::filesystem::path> stores;
    for (std::size_t i = 0; i < settings.gateways; ++i) {
        const DeviceEntry& gateway = directory.devices[i];
        const client::Access access{addresses, issue(authority, {gateway.name, net::Rights::gateway, gateway.address})};
        stores.push_back(scratch.path() / gateway.name);
        const std::filesystem::path first_store = i == victim ? scratch.path() / "lost" : stores[i];
        gateways.push_back(fork_to([&] { run_fed_gateway(settings, i, access, first_store, start); }));
        if (i != victim) continue;
        gateways.push_back(fork_to([&] {
            std::this_thread::sleep_for(start + settings.back_at() - net::machine_now());
            run_fed_gateway(settings, i, access, stores[i], start);
        }));
    }

    Tally tally(settings, host::machine_clock().at(start));
    net::Loop loop;
    client::ControllerClient controller(loop, {addresses, issue(authority, {"load", net::Rights::commander})});
    controller.connect();
    controller.subscribe(tally);
    for (const FlowEntry& flow : directory.flows) controller.open(flow.spec.id);
    const StallWatch stalls(loop, settings, start);
    net::Timer killer(loop, [&] { ::kill(gateways[victim], SIGKILL); });
    killer.set(start + settings.kill_at());
    loop.run_until([] { return false; }, start + settings.end() + 200ms - net::machine_now());

    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    const double controller_cores = processor_seconds(usage) / to_seconds(settings.end());
    tally.finish();
    time_history(loop, controller, directory.flows[1]);
    time_history(loop, controller, directory.flows.back());
    double most_cores = 0;
    for (const pid_t gateway : gateways) ::kill(gateway, SIGKILL);
    for (const pid_t gateway : gateways) {
        ::wait4(gateway, nullptr, 0, &usage);
        most_cores = std::max(most_cores, processor_seconds(usage) / to_seconds(settings.end()));
    }

    fmt::print("{} gateways, {} flows; the busiest gateway took {:.2f} cores and the controller {:.2f}\n",
               settings.gateways, settings.flows, most_cores, controller_cores);
    ::getrusage(RUSAGE_CHILDREN, &usage);
    const double readings = settings.readings_per_s * to_seconds(settings.end());
    fmt::print("a reading cost all gateways {:.0f} us and {:.0f} bytes written\n",
               1e6 * processor_seconds(usage) / readings, 512 * static_cast<double>(usage.ru_oublock) / readings);
    fmt::print("the controller's {}\n", stalls.summary());
    tally.print_seconds();
    const Duration turn = settings.kill_at() - 200ms;
    tally.print_delays("steady", settings.warm_up, turn, Tally::Flows::all);
    tally.print_delays("one killed", turn, settings.back_at(), Tally::Flows::all);
    tally.print_delays("  other cells", turn, settings.back_at(), Tally::Flows::unmoved);
    tally.print_delays("refilling", settings.back_at(), settings.end(), Tally::Flows::all);
    const std::size_t unsafe = tally.under_replicated(stores);
    fmt::print("{} readings were handed over and are on fewer than two disks\n", unsafe);
    return unsafe == 0 ? 0 : 1;
}

}  // namespace
}  // namespace punctual::load

int main(int count, char** words) try {
    punctual::load::Settings settings;
    if (count > 1) settings.gateways = std::stoul(words[1]);
    if (count > 2) settings.readings_per_s = std::stod(words[2]);
    if (count > 3) settings.steady = std::chrono::seconds{std::stoul(words[3])};
    if (settings.gateways < 3 || settings.gateways > 64 || settings.readings_per_s < 100 ||
        settings.readings_per_s > 1e7 || settings.steady == punctual::Duration{}) {
        throw std::invalid_argument("it takes 3 to 64 gateways, 100 to 10,000,000 readings/s and at least a second");
    }
    // Five readings/s for each flow, as in Marrowind's alarm, and some flows for each corner of each cell.
    settings.flows =
        std::clamp<std::size_t>(settings.readings_per_s / 5, 2 * settings.gateways * settings.gateways, 60'000);
    return punctual::load::run(settings);
} catch (const std::exception& error) {
    fmt::print(stderr, "gateway_load [GATEWAYS [READINGS_PER_S [STEADY_SECONDS]]]: {}\n", error.what());
    return 2;
}
