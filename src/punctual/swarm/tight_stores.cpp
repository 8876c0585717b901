#include "punctual/swarm/tight_stores.hpp"

#include <algorithm>

#include "punctual/sim/disk.hpp"

namespace punctual::swarm {
namespace {

// A row with an entry to itself takes less, besides its payload.
constexpr std::uint64_t most_row_bytes = 96;
// The open segment is not packed.
constexpr std::uint64_t open_segment_bytes = 300 << 10;

bool keeps_every_disk(const Trial& trial) {
    const auto spoils_one = [](const Event& event) {
        const auto* off = std::get_if<event::PowerOff>(&event.what);
        return off != nullptr && off->disk != event::PowerOff::Disk::kept;
    };
    return trial.folder_faults.empty() && trial.relistings.empty() &&
           std::ranges::none_of(trial.scenario.events, spoils_one);
}

}  // namespace

void draw_tight_stores(Dice& dice, Trial& trial) {
    std::uint64_t bytes = 0;
    for (const auto& [name, loop, spec] : trial.plant.directory.flows) {
        // A command has a receipt too, and mending may store a reading twice.
        const auto rows = static_cast<std::uint64_t>(2 * trial.scenario.duration / spec.min_period);
        bytes += rows * (most_row_bytes + spec.payload_bytes);
    }
    trial.options.gateway.retention.bytes = open_segment_bytes + bytes / sim::Disk::packing_ratio;
    if (!keeps_every_disk(trial)) return;

    const Duration at = dice.between(25s, trial.scenario.duration - closing_calm - 5s);
    const Duration lasts = dice.between(1s, 4s);
    for (const std::size_t gateway : trial.gateways()) {
        if (dice.chance(0.7)) trial.mishaps.push_back({Mishap::Kind::failing_reads, at, lasts, gateway});
    }
    for (int query = 1; query < 4; ++query) trial.history_queries.push_back(at + lasts * query / 4);
}

}  // namespace punctual::swarm
