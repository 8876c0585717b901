// The wired side of a whole complex in virtual time: real gateways and controllers, each on a core of its own.
// There is no TLS, kernel or SQLite, and the mesh is a model. Run it on an idle core, since it times its own calls.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "complex_load/modelled_gateway.hpp"
#include "complex_load/room.hpp"

namespace punctual::complex_load {
namespace {

struct Settings {
    std::size_t areas = 10;
    std::size_t rooms = 5;
    bool standby = true;
    bool historian = true;
    int seconds = 20;
    std::optional<int> alarm;
    std::optional<int> apply;
    std::uint64_t seed = 1;
};

void print_seconds(World& world, int seconds) {
    fmt::print(
        "  s  readings  missed  commands  failed  marks  admitted  longest wait, ms: gateway  client  wire MB\n");
    std::int64_t admitted = 0;
    for (int i = 0; i < seconds; ++i) {
        const Second& each = world.seconds[i];
        admitted += each.admissions - each.marks;
        fmt::print("{:3} {:9} {:7} {:9} {:7} {:6} {:9} {:26.1f} {:7.1f} {:8.1f}\n", i, each.readings,
                   each.readings - each.handed_over, each.commands, each.commands - each.confirmed, each.marks,
                   admitted, to_ms(each.gateway_wait), to_ms(each.client_wait),
                   static_cast<double>(each.wire_bytes) / 1e6);
    }
}

void print_received(const char* who, const Machine& machine) {
    fmt::print("\n{} from gateways\n  no.  messages        MB  processor ms\n", who);
    for (const auto& [kind, sum] : machine.received()) {
        fmt::print("{:5} {:9} {:9.2f} {:13}\n", kind, sum.messages, static_cast<double>(sum.bytes) / 1e6,
                   sum.took / 1ms);
    }
}

void run(const Settings& settings) {
    World world{.random = Random(settings.seed), .directory = directory_of(settings.areas), .seed = settings.seed};
    if (settings.alarm) world.alarm.at = 1s * *settings.alarm;
    std::deque<ModelledGateway> gateways;
    std::deque<Room> clients;
    const auto dial_all = [&](Machine& machine, Duration within) {
        for (ModelledGateway& gateway : gateways) {
            if (&gateway == &machine) continue;
            world.at(world.now() + world.random.between(0s, within), [&] { machine.connect(gateway); });
        }
    };
    const auto lists = std::make_shared<const Directory>(world.directory);
    for (std::size_t i = 0; i < settings.areas * gateways_per_area; ++i)
        dial_all(gateways.emplace_back(world, i, lists), 100ms);
    world.agenda.run_until(TrueTime{500ms});

    const auto add = [&](const std::string& name, ControllerRole role, const std::function<bool(std::size_t)>& areas) {
        dial_all(clients.emplace_back(world, name, role, areas), 20ms);
    };
    if (settings.historian) add("historian", ControllerRole::observer, [](std::size_t /*area*/) { return true; });
    for (std::size_t room = 0; room < settings.rooms; ++room) {
        const auto areas = [&settings, room](std::size_t area) {
            return area * settings.rooms / settings.areas == room;
        };
        add(fmt::format("primary-{}", room), ControllerRole::primary, areas);
        if (settings.standby) add(fmt::format("standby-{}", room), ControllerRole::standby, areas);
    }
    if (settings.apply) {
        world.at(World::start + 1s * *settings.apply, [&] {
            const auto next = std::make_shared<const Directory>(with_one_more_sensor(world.directory));
            for (ModelledGateway& gateway : gateways) gateway.follow(next);
        });
    }
    // The last second's messages have time to arrive.
    world.agenda.run_until(TrueTime{1s * (settings.seconds + 1)});

    fmt::print("{} gateways, {} flows, {} clients\n", gateways.size(), world.directory.flows.size(), clients.size());
    print_seconds(world, settings.seconds);
    print_received("The first gateway", gateways.front());
    print_received("The last controller", clients.back());
}

}  // namespace
}  // namespace punctual::complex_load

int main(int count, char** words) {
    punctual::complex_load::Settings settings;
    CLI::App app("Time the wired side of a whole complex");
    app.option_defaults()->always_capture_default();
    app.add_option("--areas", settings.areas, "Each has 6 gateways and 2,580 flows")->check(CLI::Range(1, 20));
    app.add_option("--rooms", settings.rooms, "Control rooms, which share the areas out")->check(CLI::Range(1, 20));
    app.add_option("--standby", settings.standby, "Whether each room has one");
    app.add_option("--historian", settings.historian, "Whether an observer opens every flow");
    app.add_option("--seconds", settings.seconds)->check(CLI::PositiveNumber);
    app.add_option("--alarm", settings.alarm, "When 500 sensors of each area begin to burst");
    app.add_option("--apply", settings.apply, "When a sensor is added to the lists");
    app.add_option("--seed", settings.seed);
    CLI11_PARSE(app, count, words);
    punctual::complex_load::run(settings);
}
