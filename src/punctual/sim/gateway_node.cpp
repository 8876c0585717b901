#include "punctual/sim/gateway_node.hpp"

#include "punctual/gateway/store_tracker.hpp"

namespace punctual::sim {
namespace {

/// A smaller plant's plans take about a second in all.
constexpr std::size_t devices_for_threads = 200;

}  // namespace

GatewayNode::GatewayNode(World& world, std::size_t index)
    : Station(world, index),
      // Packing matters only under a limit of size that a run can reach.
      disk_(world.agenda, *this, Random(random().bits()), world.options.gateway.retention.bytes < Retention{}.bytes),
      processor_(world.agenda, *this,
                 world.devices.size() >= devices_for_threads ? world.options.spare_cores : nullptr),
      port_(world.network.add_port(*this, {.gateway = entry().address, .name = name()})) {
    disk_.set_tap([&world, index](ByteView entry) {
        for (Tap* tap : world.options.taps) tap->on_synced(world.agenda.now(), index, entry);
    });
}

void GatewayNode::start() {
    GatewayConfig config = world().options.gateway;
    config.directory = own_lists_ ? own_lists_ : world().directory;
    config.folder = folder_;
    config.plant_has_run = is_replacement_;
    config.life = random().bits();
    config.clock_ppm = world().plant.radio.hardware.clock_ppm;
    // A real gateway makes its store before it opens its boot counter, or a first life without a sync would look like a
    // lost disk.
    if (boot_counter().read() == 0 && disk_.contents().notes.empty())
        disk_.write_now({.notes = StoreTracker::first_notes(config.plant_has_run)});
    const GatewayPorts ports{start_radios(), boot_counter(), port_, disk_, processor_, *this, world().drops};
    gateway_.emplace(now(), std::move(config), RootConfig{next_config(), world().plant_key}, ports);
    disk_.attach(*gateway_);
    processor_.attach(*gateway_);
    port_.open(*gateway_);
    if (!place_.empty() && gateway_->resume(now(), place_, true, earlier_place_).obstacle.empty())
        world().network.dial_soon();
}

void GatewayNode::back_up() {
    disk_.back_up();
    backed_up_boots_ = boot_counter().read();
}

void GatewayNode::restore(bool copy) {
    disk_.restore();
    boot_counter().write(backed_up_boots_);
    place_.clear();
    if (copy) folder_ = wire::Folder::copied;
}

void GatewayNode::replace_machine() {
    disk_.wipe();
    boot_counter().write(0);
    place_.clear();
    folder_ = wire::Folder::fresh;
    is_replacement_ = true;
}

void GatewayNode::begin_planned_stop() {
    if (!running()) return;
    leaves_at_ = agenda().now() + stopping_time;
    call([this](Instant now) {
        gateway_->close_disk(now, true);
        parting_ = {now, gateway_->leave(now)};
    });
    agenda().at(leaves_at_ - parting_time, [this, planned = leaves_at_] {
        if (leaves_at_ == planned && !paused()) Station::stop();
    });
}

void GatewayNode::stop() {
    Station::stop();
    const bool planned = agenda().now() >= std::exchange(leaves_at_, end_of_time) && !paused();
    if (planned) {
        place_ = gateway_->leave(now(), parting_.first);
        earlier_place_ = std::move(parting_.second);
    }
    port_.shut(planned);
    disk_.lose_power();
    processor_.lose_power();
    folder_ = gateway_->revoked().folder;
    gateway_.reset();
}

void GatewayNode::on_paused(bool paused) {
    Station::on_paused(paused);
    processor_.on_paused(paused);
    if (paused) return;
    port_.resume();
    disk_.resume();
}

}  // namespace punctual::sim
