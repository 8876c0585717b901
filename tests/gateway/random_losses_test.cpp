// Random faults of processes, links and disks. History must warn of every lost row, and of nothing else for long.
#include "gateway/lost_disks.hpp"
#include "punctual/gateway/store_tracker.hpp"

namespace punctual::testing {
namespace {

constexpr std::size_t most_gateways = 6;

class RandomLosses : public ::testing::TestWithParam<int> {
protected:
    RandomLosses() {
        for (const std::size_t gateway : all()) replace_machine(cluster, gateway);
        cluster.run_for(10ms);
        cluster.known_lives.clear();
        const std::size_t founders = 2 + random.below(most_gateways - 1);
        std::erase_if(cluster.directory.devices, [&](const DeviceEntry& node) {
            return node.role == Role::gateway && number(node.address) >= founders;
        });
        heal();
        for (const std::size_t gateway : all()) cluster[gateway].plant_has_run = true;
    }

    static std::array<std::size_t, most_gateways> all() { return {0, 1, 2, 3, 4, 5}; }

    std::vector<std::size_t> gateways(bool listed) {
        std::vector<std::size_t> found;
        std::ranges::copy_if(all(), std::back_inserter(found),
                             [&](std::size_t gateway) { return cluster.is_listed(gateway) == listed; });
        return found;
    }

    std::size_t any_of(const std::vector<std::size_t>& some) { return some[random.below(some.size())]; }

    void start(std::size_t gateway) {
        if (cluster[gateway].side || !cluster.is_listed(gateway)) return;
        // As the program does before it counts its first boot.
        if (cluster[gateway].life == 0)
            cluster[gateway].disk.notes = StoreTracker::first_notes(cluster[gateway].plant_has_run);
        cluster.start(gateway);
    }

    /// A fault that loses no synced write.
    void disturb() {
        const std::size_t gateway = any_of(gateways(true));
        switch (random.below(8)) {
            case 0:
                for (const std::size_t each : all()) cluster.power_off(each);
                break;
            case 1:
                cluster.partition({gateway, random.below(most_gateways)});
                break;
            case 2:
                cluster[gateway].sync_time = random.between(1ms, 300ms);
                break;
            case 3:
                cluster.stop(gateway);
                break;
            case 4:
                cluster.power_off(gateway);
                break;
            case 5:
                if (cluster[gateway].side) restart(cluster, gateway);
                break;
            default:
                for (const std::size_t each : all()) {
                    if (random.chance(0.7)) start(each);
                }
        }
        if (random.chance(0.3)) snapshots[gateway] = {cluster[gateway].disk, cluster[gateway].boots};
        run(random.chance(0.3) ? random.between(0ms, 5ms) : random.between(5ms, 1s));
    }

    void run(Duration time) {
        cluster.run_with_readings(time, std::min<Duration>(time + 1us, 20ms));
        for (const std::size_t gateway : all()) {
            if (cluster[gateway].side) cluster[gateway].folder = cluster[gateway].side->revoked().folder;
        }
    }

    void lose_a_store() {
        const std::size_t gateway = any_of(gateways(true));
        const std::uint32_t choice = random.below(6);
        if (choice == 0) return replace_machine(cluster, gateway, Provisioned{random.chance(0.5)});
        if (choice == 1) return restore(cluster, gateway, {{}, cluster[gateway].boots});
        if (choice <= 3) {
            restore(cluster, gateway, snapshots[gateway]);
            if (choice == 3) cluster[gateway].folder = wire::Folder::copied;
            return;
        }
        // It is removed or renamed. A name that comes back may bring its old disk.
        const std::vector<std::size_t> spare = gateways(false);
        const bool renames = !spare.empty() && (choice == 5 || gateways(true).size() == 2);
        if (renames) {
            const std::size_t next = any_of(spare);
            if (random.chance(0.5)) replace_machine(cluster, next, Provisioned::later);
            cluster.directory.devices.push_back(every_device.at(next));
        }
        if (gateways(true).size() <= 2) return;
        if (renames) {
            for (const std::size_t each : all()) cluster.power_off(each);
        }
        cluster.directory.version += 10;  // Gateways take versions of their own when they follow a folder.
        cluster.remove(gateway);
    }

    void heal() {
        cluster.partition({});
        for (const std::size_t gateway : all()) {
            cluster[gateway].sync_time = 1ms;
            start(gateway);
        }
        run(1s);
        cluster.run_for(7s);
        run(100ms);
        for (const std::size_t gateway : gateways(true))
            ASSERT_TRUE(cluster[gateway].counters().caught_up) << cluster[gateway].counters().trouble;
    }

    /// Returns whether the answer was called whole.
    bool expect_all_rows_or_a_warning() {
        const std::size_t due = cluster.handovers.size();
        const Answer answer = ask_all(cluster);
        const auto is_there = [&](const Cluster::Handover& each) {
            return answer.serials.contains(each.arrival.serial);
        };
        EXPECT_TRUE(!answer.whole || std::ranges::all_of(std::span(cluster.handovers).first(due), is_there));
        return answer.whole;
    }

    Random random{static_cast<std::uint64_t>(GetParam())};
    Cluster cluster{most_gateways};
    const std::vector<DeviceEntry> every_device = cluster.directory.devices;
    std::map<std::size_t, Backup> snapshots;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomLosses, ::testing::Range(0, 40));

TEST_P(RandomLosses, OfOneStoreAtATimeLoseNothingAndLeaveNoWarning) {
    for (int round = 0; round < 4; ++round) {
        SCOPED_TRACE(round);
        for (int step = 0; step < 6; ++step) disturb();
        lose_a_store();
        for (int step = 0; step < 6; ++step) disturb();
        if (random.chance(0.3)) cluster.known_lives.clear();
        ASSERT_NO_FATAL_FAILURE(heal());
        ASSERT_TRUE(expect_all_rows_or_a_warning()) << reply_of(cluster, gateways(true).front()).loss;
    }
}

TEST_P(RandomLosses, OfManyStoresAreWarnedOfIfAControllerRuns) {
    for (int round = 0; round < 3 && !HasFailure(); ++round) {
        SCOPED_TRACE(round);
        for (int step = 0; step < 10; ++step) {
            disturb();
            // The controller sees a mark with every pulse.
            cluster.run_for(2 * beat_period);
            if (!random.chance(0.25)) continue;
            cluster.partition({});
            cluster.run_for(4 * beat_period);
            lose_a_store();
        }
        cluster.partition({});
        cluster.run_for(random.between(0ms, 500ms));
        expect_all_rows_or_a_warning();
        ASSERT_NO_FATAL_FAILURE(heal());
        // A warning stays, and would hide any later silence.
        if (!expect_all_rows_or_a_warning()) return;
    }
}

}  // namespace
}  // namespace punctual::testing
