#include "punctual/sim/simulation.hpp"

#include "punctual/air/mixing.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/gateway/stored_messages.hpp"
#include "punctual/report/findings.hpp"
#include "punctual/sim/fan_out.hpp"
#include "punctual/sim/faults.hpp"
#include "punctual/sim/link_counter.hpp"
#include "punctual/sim/link_recorder.hpp"
#include "punctual/sim/shared_air.hpp"

namespace punctual::sim {
namespace {

/// Nothing leaves a simulation, so its key need not be secret, and a run must repeat.
Key key_from(std::uint64_t seed) {
    Random random(mix(seed, "plant key"));
    Key key;
    for (std::uint8_t& byte : key) byte = static_cast<std::uint8_t>(random.below(256));
    return key;
}

std::shared_ptr<const Directory> first_lists(const Plant& plant, const Options& options) {
    auto first = std::make_shared<Directory>(plant.directory);
    for (const std::size_t spare : options.spare_gateways) std::erase(first->devices, plant.directory.devices[spare]);
    return first;
}

std::shared_ptr<SharedAir> own_air(const Plant& plant, const Scenario& scenario, const Options& options) {
    return std::make_shared<SharedAir>(plant, AirOptions{.seed = scenario.seed, .clock_start = options.clock_start});
}

bool lists(const Directory& directory, Address address) {
    return std::ranges::count(directory.devices, address, &DeviceEntry::address) > 0;
}

}  // namespace

class Simulation::Parts {
public:
    Parts(Plant given_plant, Scenario given_scenario, Options given_options, std::shared_ptr<SharedAir> given_air,
          std::size_t given_area)
        : plant(std::move(given_plant)),
          scenario(std::move(given_scenario)),
          options(std::move(given_options)),
          air(given_air ? std::move(given_air) : own_air(plant, scenario, options)),
          area(given_area) {
        sinks.row_sinks = options.row_sinks;
        sinks.row_sinks.push_back(&recorder);
        sinks.drop_sinks = options.drop_sinks;
        sinks.drop_sinks.push_back(&recorder);
        if (options.record) options.taps.push_back(&links);
        network.set_tap([this](const Peer& from, const Peer& to, std::vector<std::uint8_t>& message) {
            for (Tap* tap : options.taps) tap->on_wire_message(agenda.now(), from, to, message);
        });
        for (std::size_t index = 0; index < plant.directory.devices.size(); ++index) {
            if (plant.directory.devices[index].role == Role::gateway) {
                gateways.push_back(index);
                stations.push_back(std::make_unique<GatewayNode>(world, index));
            } else {
                stations.push_back(std::make_unique<DeviceNode>(world, index));
            }
            air->attach(*stations.back(), options.taps);
        }
        controllers.push_back(std::make_unique<ControllerNode>(world, options.controller, options.control_program));
        if (!options.record) return;
        std::vector<const GatewayNode*> nodes;
        nodes.reserve(gateways.size());
        for (const std::size_t index : gateways) nodes.push_back(dynamic_cast<GatewayNode*>(stations[index].get()));
        link_recorder.emplace(agenda, std::move(nodes), recorder);
    }

    [[nodiscard]] const AirCounters& counters() const { return air->air().counters(area); }

    std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
    Plant plant;
    Scenario scenario;
    std::vector<std::vector<Event>> former_events;  ///< The faults that are scheduled refer to them.
    Options options;
    Recorder recorder{plant, scenario, options.record};
    FanOut sinks;
    LinkCounter links{plant, scenario};
    std::shared_ptr<SharedAir> air;
    std::size_t area;
    Agenda& agenda = air->agenda();
    std::uint64_t seed = air->site().areas().at(area).own_seed(scenario.seed);
    Network network{agenda, Random(mix(seed, "network"))};
    World world{plant, scenario, options, agenda, air->air(),     air->site().areas()[area],
                seed,  network,  sinks,   sinks,  key_from(seed), first_lists(plant, options)};
    std::vector<std::unique_ptr<Station>> stations;
    DeviceIndexes gateways;
    std::vector<std::unique_ptr<ControllerNode>> controllers;
    std::optional<LinkRecorder> link_recorder;
    AirCounters before_scoring;
    AirCounters scored;
};

Simulation::Simulation(Plant plant, Scenario scenario, Options options)
    : Simulation(std::move(plant), std::move(scenario), std::move(options), nullptr, 0) {}

Simulation::Simulation(Plant plant, Scenario scenario, Options options, std::shared_ptr<SharedAir> air,
                       std::size_t area)
    : parts_(std::make_unique<Parts>(std::move(plant), std::move(scenario), std::move(options), std::move(air), area)) {
    // A gateway that is added gets a new folder of a plant that has run.
    for (const std::size_t spare : parts_->options.spare_gateways) gateway(spare).replace_machine();
    for (const Event& event : parts_->scenario.events) parts_->air->air().schedule(event, area);
    schedule_faults(*this);
    // After the faults, so that a node that is off from 0 never runs.
    at(TrueTime{}, [this] {
        for (const auto& station : parts_->stations) station->power_on();
        controller().power_on();
    });
    at(TrueTime{parts_->scenario.score_from}, [this] { parts_->before_scoring = parts_->counters(); });
    at(TrueTime{std::min(parts_->scenario.score_until, parts_->scenario.duration)},
       [this] { parts_->scored = parts_->counters() - parts_->before_scoring; });
}

Simulation::~Simulation() = default;

const Plant& Simulation::plant() const { return parts_->plant; }
const Scenario& Simulation::scenario() const { return parts_->scenario; }
TrueTime Simulation::now() const { return parts_->agenda.now(); }

void Simulation::run_until(TrueTime time) { parts_->air->run_until(time); }

Report Simulation::finish() {
    run_until(TrueTime{scenario().duration});
    for (const std::size_t index : gateways()) {
        const Address address = plant().directory.devices[index].address;
        const std::function add = [&](FlowId flow, Serial /*serial*/, const Payload& payload) {
            parts_->sinks.add(StoredRow{address, flow, view(payload)});
        };
        gateway(index).disk().for_each_entry([&](ByteView entry) { for_each_stored_message(entry, add); });
    }
    // Other areas may go on, but this one's record is complete.
    std::erase(parts_->sinks.row_sinks, &parts_->recorder);
    std::erase(parts_->sinks.drop_sinks, &parts_->recorder);
    parts_->link_recorder.reset();
    const double wall_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - parts_->began).count();
    const double run_s = in_seconds(now());
    return parts_->recorder.finish({
        .driver = "sim",
        .seed = scenario().seed,
        .wall_s = wall_s,
        .frames = parts_->counters().frames,
        .air = parts_->scored,
        .groups = {{"wire",
                    {{"messages_per_s", static_cast<double>(network().messages()) / run_s},
                     {"bytes_per_s", static_cast<double>(network().bytes()) / run_s}}}},
        .links = parts_->links.loads(),
    });
}

report::Findings Simulation::findings(Span scored) const { return parts_->recorder.findings(scored); }

void Simulation::go_on_with(Scenario scenario) {
    parts_->former_events.push_back(std::exchange(parts_->scenario, std::move(scenario)).events);
    for (const auto& station : parts_->stations) station->follow_scenario();
    controller().follow_scenario();
}

void Simulation::join_threads() {
    for (const std::size_t index : gateways()) gateway(index).processor().join_threads();
}

void Simulation::at(TrueTime time, std::function<void()> action) { parts_->agenda.at(time, std::move(action)); }

void Simulation::provision(const Directory& directory) {
    parts_->world.directory = std::make_shared<const Directory>(directory);
    parts_->world.devices = directory.devices;
}

void Simulation::list_gateways(const DeviceIndexes& listed) {
    World& world = parts_->world;
    const Directory& before = *world.directory;
    Directory next = before;
    ++next.version;
    next.devices.clear();
    for (std::size_t index = 0; index < world.devices.size(); ++index) {
        const DeviceEntry& device = world.devices[index];
        if (device.role == Role::gateway && std::ranges::count(listed, index) == 0) continue;
        next.devices.push_back(device);
        if (std::ranges::count(parts_->options.spare_gateways, index) > 0 && !next.past.named_from)
            next.past.named_from = device.address;
    }
    replace_revoked_keys(next, before);
    inherit_departures(next, before);
    inherit(next, before);
    world.controllers_directory = world.directory = std::make_shared<const Directory>(std::move(next));
}

DeviceIndexes Simulation::listed_gateways() const {
    DeviceIndexes listed = gateways();
    const World& world = parts_->world;
    std::erase_if(listed, [&](std::size_t index) { return !lists(*world.directory, world.devices[index].address); });
    return listed;
}

ControllerNode& Simulation::add_controller(ControllerConfig config, MakeControlProgram make_program) {
    ControllerNode& node = *parts_->controllers.emplace_back(
        std::make_unique<ControllerNode>(parts_->world, std::move(config), std::move(make_program)));
    node.power_on();
    return node;
}

Station& Simulation::station(std::size_t index) { return *parts_->stations.at(index); }
DeviceNode& Simulation::device(std::size_t index) { return dynamic_cast<DeviceNode&>(station(index)); }
GatewayNode& Simulation::gateway(std::size_t index) { return dynamic_cast<GatewayNode&>(station(index)); }
const DeviceIndexes& Simulation::gateways() const { return parts_->gateways; }
ControllerNode& Simulation::controller() { return *parts_->controllers.front(); }
Network& Simulation::network() { return parts_->network; }

}  // namespace punctual::sim
