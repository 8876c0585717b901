#include "punctual/gateway/checkpoint_store.hpp"

#include <gtest/gtest.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

/// A checkpoint store on a disk whose writes end when the test says so.
struct Journal : ::testing::Test, Store {
    Journal() { start(); }

    StoreContents contents() override { return {0, disk.notes}; }
    std::vector<StoreEntry> read_now(const StoreRead& /*read*/) override { return {}; }
    void write(StoreWrite write) override { writing = std::move(write); }
    void read(const StoreRead& /*read*/) override {}

    void start() {
        Notes notes;
        log.emplace(*this, Retention{}, counters, notes, nullptr);
        store.emplace(notes, *log);
    }
    void end_event() {
        store->advance();
        log->flush(Instant{});
    }
    void end_write(const std::optional<std::string>& error = {}) {
        if (!writing) return;
        if (!error) disk.apply(*writing);
        writing.reset();
        log->on_written(Instant{}, error);
        end_event();
    }
    /// Each note of the write under way is old or new.
    void lose_power() {
        if (writing) {
            std::erase_if(writing->notes, [this](const auto& /*note*/) { return random.chance(0.5); });
            disk.apply(*std::exchange(writing, std::nullopt));
        }
        start();
    }
    [[nodiscard]] Serial serial_of(FlowId flow) const {
        const wire::Checkpoint* kept = store->kept().find(flow);
        return kept != nullptr ? kept->next_serial : 0;
    }

    Random random{5};
    GatewayCounters counters;
    DiskImage disk;
    std::optional<StoreWrite> writing;
    std::optional<BatchLog> log;
    std::optional<CheckpointStore> store;
};

TEST_F(Journal, LosesNothingThatWasSyncedWheneverPowerGoes) {
    std::map<FlowId, Serial> synced;
    std::deque<std::pair<CheckpointStore::Mark, wire::Checkpoint>> unsynced;
    for (Serial serial = 1; serial < 20'000; ++serial) {
        const wire::Checkpoint news{FlowId(random.below(16) * 128 + random.below(30)), serial, {1}};
        store->keep(news);
        unsynced.emplace_back(store->mark(), news);
        if (random.chance(0.1)) store->tick();
        end_event();
        if (random.chance(0.3)) end_write();
        for (; !unsynced.empty() && store->has_synced(unsynced.front().first); unsynced.pop_front())
            synced[unsynced.front().second.flow] = unsynced.front().second.next_serial;
        if (!random.chance(0.005)) continue;
        lose_power();
        unsynced.clear();
        for (const auto& [flow, least] : synced) ASSERT_GE(serial_of(flow), least) << serial;
    }
    EXPECT_EQ(synced.size(), 16 * 30);
    // Four ticks write all sixteen groups, and take some twelve syncs.
    EXPECT_LT(disk.notes.size(), 16 + 60);
}

TEST_F(Journal, SyncsOnlyTheChange) {
    for (std::uint16_t flow = 0; flow < 128; ++flow) store->keep({FlowId{flow}, 1, Buffer(100)});
    end_event();
    end_write();
    store->keep({FlowId{7}, 2, Buffer(100)});
    end_event();
    Notes notes = writing.value().notes;
    notes.erase("note-syncs");  // The log's own count.
    ASSERT_EQ(notes.size(), 1);
    EXPECT_LT(notes.begin()->second.size(), 200);
}

TEST_F(Journal, DoesNotCountAWriteThatFailed) {
    store->keep({sensor, 1, {1}});
    end_event();
    end_write("the disk is full");
    EXPECT_FALSE(store->has_synced(store->mark()));
}

TEST_F(Journal, ThatIsDamagedSaysSo) {
    store->keep({sensor, 1, {1}});
    end_event();
    end_write();
    start();
    EXPECT_FALSE(store->was_damaged());
    disk.notes.at("checkpoint-journal/0000000000000000").back() ^= 1;
    start();
    EXPECT_TRUE(store->was_damaged());
}

}  // namespace
}  // namespace punctual::testing
