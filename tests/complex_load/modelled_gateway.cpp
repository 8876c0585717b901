#include "complex_load/modelled_gateway.hpp"

namespace punctual::complex_load {
namespace {

constexpr Duration disk_time = 1ms;

}  // namespace

ModelledGateway::ModelledGateway(World& world, std::size_t index, const std::shared_ptr<const Directory>& directory)
    : Machine(world, {static_cast<Address>(index), directory->devices.at(index).name}),
      mesh_(world.now(), *directory,
            {.gateway = index,
             .start = World::start,
             .seed = world.seed,
             .alarm = world.alarm,
             .on_reading = [&world](const Arrival& reading, Instant /*due*/) {
                 ++world.second(reading.sent_after).readings;
             }}) {
    const GatewayConfig config{static_cast<Address>(index), directory, world.random.bits(), true};
    side_ = std::make_unique<WiredSide>(world.now(), config, WiredPorts{mesh_, *this, *this, *this, *this});
}

void ModelledGateway::follow(const std::shared_ptr<const Directory>& directory) {
    call_at(world_.now(), [this, directory](Instant now) { side_->follow(now, *directory); });
}

void ModelledGateway::on_wakeup(Instant now) {
    mesh_.on_wakeup(now, *side_);
    side_->on_wakeup(now);
}

std::vector<StoreEntry> ModelledGateway::read_now(const StoreRead& read) {
    std::vector<StoreEntry> entries;
    for (LogPosition at = read.from; at < std::min<LogPosition>(read.to, log_.size()); ++at)
        entries.push_back({at, log_[at]});
    return entries;
}

void ModelledGateway::write(StoreWrite write) {
    if (!write.entry.empty()) log_.emplace_back(write.entry.begin(), write.entry.end());
    call_at(clock() + disk_time, [this](Instant now) { side_->on_written(now, {}); });
}

void ModelledGateway::read(const StoreRead& read) {
    call_at(clock() + disk_time, [this, read](Instant now) { side_->on_read(now, read_now(read)); });
}

}  // namespace punctual::complex_load
