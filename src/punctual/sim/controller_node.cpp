#include "punctual/sim/controller_node.hpp"

#include "punctual/air/mixing.hpp"
#include "punctual/core/check.hpp"

namespace punctual::sim {
namespace {

DriftingClock clock_of(const World& world, const std::string& name) {
    return {world.seed, name, world.plant.radio.hardware.clock_ppm, world.options.clock_start};
}

Peer identity_of(const ControllerConfig& config) {
    const bool commands = config.role != ControllerRole::observer;
    return {.name = config.name, .may_read = true, .permit = commands ? Permit::full() : Permit{}};
}

}  // namespace

ControllerNode::ControllerNode(World& world, ControllerConfig config, MakeControlProgram make_program)
    : Process(world.agenda, clock_of(world, config.name), config.name),
      world_(world),
      config_(std::move(config)),
      make_program_(std::move(make_program)),
      random_(mix(mix(world.seed, "controller"), name())),
      port_(world.network.add_port(*this, identity_of(config_))) {}

void ControllerNode::act(const std::function<void(ControlPort&)>& action) {
    check(running(), "only a running controller acts");
    call([&](Instant now) {
        controller_->on_wakeup(now);
        action(*controller_);
    });
}

void ControllerNode::start() {
    config_.instance = random_.bits();
    config_.time_of_day = time_of_day(clock(), now());
    controller_.emplace(now(), config_, *world_.controllers_directory, port_, world_.drops);
    controller_->recall(stores_seen_);
    program_ = make_program_(now(), world_.setting(clock()), *controller_);
    port_.open(*controller_);
}

void ControllerNode::stop() {
    port_.shut(true);
    controller_.reset();
    program_.reset();
}

void ControllerNode::on_paused(bool paused) {
    if (!paused) port_.resume();
}

void ControllerNode::wake(Instant now) {
    if (abs(now - seen_kept_at_) >= 1s) {
        seen_kept_at_ = now;
        stores_seen_ = controller_->stores_seen();
    }
    controller_->on_wakeup(now);
    if (program_->next_wakeup() <= now) program_->on_wakeup(now);
}

Instant ControllerNode::next_wakeup() const { return std::min(program_->next_wakeup(), controller_->next_wakeup()); }

}  // namespace punctual::sim
