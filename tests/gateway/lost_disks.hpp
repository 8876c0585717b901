#pragma once

#include <gtest/gtest.h>

#include "gateway/cluster.hpp"
#include "punctual/gateway/stored_format.hpp"

// Ways for a gateway to lose its past, and what a controller then makes of the answers.
namespace punctual::testing {

/// All of a gateway's folder, after a clean stop.
struct Backup {
    DiskImage disk;
    std::uint64_t boots = 0;
};

inline Backup back_up(Cluster& cluster, std::size_t gateway) {
    cluster.stop(gateway);
    Backup backup{cluster[gateway].disk, cluster[gateway].boots};
    cluster.start(gateway);
    cluster.run_for(1s);
    return backup;
}

/// The folder shows no sign of being a copy, as when a snapshot is rolled back.
inline void restore(Cluster& cluster, std::size_t gateway, const Backup& backup) {
    cluster.power_off(gateway);
    cluster[gateway].disk = backup.disk;
    cluster[gateway].boots = backup.boots;
}

/// Whether a folder is from before the plant's first start.
enum class Provisioned : bool { for_founding, later };

inline void replace_machine(Cluster& cluster, std::size_t gateway, Provisioned folder = Provisioned::for_founding) {
    cluster[gateway].plant_has_run = folder == Provisioned::later;
    restore(cluster, gateway, {});
    cluster[gateway].life = 0;
}

/// As if 0.2.0 had written it.
inline void make_released(DiskImage& disk) {
    for (const char* name : {"stores", "starts", "witnessed", "note-syncs"}) disk.notes.erase(name);
    for (auto& [name, note] : disk.notes) {
        note.resize(open_record(note).value().size() + 1);
        note[0] = 2;
        seal_record(note);
    }
}

/// As by `punctual restart`.
inline void restart(Cluster& cluster, std::size_t gateway) {
    PlantClock::Reckoning plant_time = cluster[gateway].side->plant_time();
    cluster.stop(gateway);
    // The cluster gives each start another monotonic clock, which a planned restart does not.
    plant_time.offset += cluster[gateway].clock_offset;
    cluster.start(gateway);
    plant_time.offset -= cluster[gateway].clock_offset;
    cluster.act(gateway, [&](WiredSide& logic, Instant at) {
        logic.resume(at, true, plant_time);
        logic.take_over();
    });
}

inline wire::HistoryReply reply_of(Cluster& cluster, std::size_t gateway) {
    if (!cluster[gateway].side) return {.gap = "absent"};
    try {
        return cluster.history(gateway);
    } catch (const std::runtime_error&) {
        return {.gap = "a copied folder serves no client until it knows who is revoked"};
    }
}

/// What the gateway says against the second that begins then.
inline std::string loss_told_by(Cluster& cluster, std::size_t gateway, UtcTime at) {
    return cluster.ask(gateway, {1, sensor, wire::RowKind::arrival, at, at + 1s, 0, 10}).loss;
}

struct Answer {
    std::set<Serial> serials;
    bool whole = false;
};

/// By the rule of a controller: no loss, and at most one gateway that is absent or has a gap, and is no sole holder.
inline Answer ask_all(Cluster& cluster) {
    Answer answer{.whole = true};
    std::set<Address> unsure;
    std::set<Address> needed;
    for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) {
        if (!cluster.is_listed(gateway)) continue;
        const wire::HistoryReply reply = reply_of(cluster, gateway);
        if (!reply.loss.empty()) answer.whole = false;
        if (!reply.gap.empty()) unsure.insert(static_cast<Address>(gateway));
        for (const wire::SoleHolder& holder : reply.sole_holders) needed.insert(holder.gateway);
        for (const wire::HistoryRow& row : reply.rows) answer.serials.insert(row.serial);
    }
    if (unsure.size() > 1 || (unsure.size() == 1 && needed.contains(*unsure.begin()))) answer.whole = false;
    return answer;
}

inline bool called_whole(Cluster& cluster) { return ask_all(cluster).whole; }

inline void expect_a_loss_on_record(Cluster& cluster) {
    for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) {
        if (!cluster.is_listed(gateway)) continue;
        EXPECT_TRUE(cluster[gateway].counters().caught_up);
        EXPECT_EQ(cluster[gateway].counters().possible_losses, 1);
    }
    EXPECT_FALSE(called_whole(cluster));
}

}  // namespace punctual::testing
