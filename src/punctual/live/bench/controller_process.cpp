#include "punctual/live/bench/controller_process.hpp"

#include "punctual/client/link_watch.hpp"
#include "punctual/live/process/simulated_crystal.hpp"
#include "punctual/live/process/supervisor_link.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/record/journal.hpp"
#include "punctual/scenario/controller_application.hpp"

namespace punctual::live {

void play_controller(const StateFolder& state, const Plant& plant, const Scenario& scenario) {
    const Directory directory = load_numbering(state.root / numbering_file).directory;
    const client::Access access = client::read_access(state.client(operator_client));
    net::Loop loop;
    SupervisorLink supervisor(loop);
    const auto start = supervisor.await_start();
    if (!start) throw BadInput("only `punctual run` starts this; see `punctual controller --help`");

    const SimulatedCrystal clock(*start, "controller", plant.radio.hardware.clock_ppm);
    Journal journal(state.journals(), "controller");
    client::ControllerClient controller(loop, access, {.directory = directory, .clock = &clock, .drops = &supervisor});
    ControllerApplication application(clock.now(), {directory, scenario, scenario.seed, clock.crystal(), journal},
                                      controller);
    host::Waker waker(loop, clock,
                      {[&] { return application.next_wakeup(); },
                       [&](Instant /*now*/) { controller.at_once([&](Instant now) { application.on_wakeup(now); }); }});
    waker.settle();
    const client::LinkWatch links(loop, controller, [&](const wire::NodeLinks& node) {
        journal.add_links(clock.crystal().when(clock.now()), node);
    });

    const auto take_census = [&](Tally& /*tally*/) {
        Census census{std::vector<std::uint32_t>(number(FlowState::closed) + 1)};
        for (const FlowEntry& flow : directory.flows) ++census.flows[number(controller.status(flow.spec.id).state)];
        supervisor.tell(census);
    };
    supervisor.serve({.count = take_census, .tally_period = 2s});
    application.end();
    controller.finish();
}

}  // namespace punctual::live
