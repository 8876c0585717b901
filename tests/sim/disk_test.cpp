#include "punctual/sim/disk.hpp"

#include <gmock/gmock.h>

#include "sim/idle_process.hpp"

namespace punctual::sim {
namespace {

using Entry = std::vector<std::uint8_t>;

Entry entry_for(LogPosition position) { return Entry(1000 + position % 7, static_cast<std::uint8_t>(position)); }

struct DiskTest : testing::Test, StoreHost {
    DiskTest() { disk.attach(*this); }

    void on_written(Instant now, const std::optional<std::string>& error) override {
        written_at = now;
        failed = error.has_value();
    }
    void on_read(Instant /*now*/, const std::vector<StoreEntry>& entries) override { last_read = entries; }

    /// Takes 100 ms, and returns how long the sync took.
    Duration write(StoreWrite write) {
        const Instant began = process.now();
        disk.write(std::move(write));
        agenda.run_until(agenda.now() + 100ms);
        return written_at - began;
    }
    void append(LogPosition count) {
        for (LogPosition i = 0; i < count; ++i) {
            const LogPosition position = disk.contents().end;
            write({entry_for(position), {{"last", entry_for(position)}}});
        }
    }
    void expect_entries(StoreRead read, std::size_t count) {
        const auto entries = disk.read_now(read);
        EXPECT_EQ(entries.size(), count);
        for (const StoreEntry& entry : entries) ASSERT_EQ(entry.bytes, entry_for(entry.position));
    }

    Agenda agenda;
    IdleProcess process{agenda};
    Disk disk{agenda, process, Random(1)};
    Instant written_at;
    bool failed = false;
    std::vector<StoreEntry> last_read;
};

TEST_F(DiskTest, SyncsInAMillisecondAndAHalfAndSometimesStalls) {
    constexpr int syncs = 100'000;
    int stalls = 0;
    Duration total{};
    for (int i = 0; i < syncs; ++i) {
        const Duration took = write({});
        ASSERT_GE(took, 1ms);
        stalls += took == 20ms ? 1 : 0;
        total += took == 20ms ? 0us : took;
    }
    EXPECT_NEAR(stalls, 100, 35);
    EXPECT_NEAR(to_ms(total) / (syncs - stalls), 1.5, 0.01);
}

TEST_F(DiskTest, ReadsAnyRangeOfALogThatHasSpilled) {
    append(500);
    expect_entries({0, 500}, 500);
    expect_entries({130, 470}, 340);
    expect_entries({499, 900}, 1);
    write({.trim_from = 0, .trim_to = 100});
    write({.trim_from = 200, .trim_to = 300});
    write({.trim_from = 250, .trim_to = 310});
    expect_entries({0, 500}, 290);
}

TEST_F(DiskTest, AReadForOneFlowSaysThatAnEntryIsLost) {
    append(10);
    disk.damage(7);
    const auto tells_of_a_loss = [&](LogPosition to) {
        disk.read({0, to, FlowId{1}});
        agenda.run_until(agenda.now() + 100ms);
        return last_read.back().bytes.empty();
    };
    EXPECT_FALSE(tells_of_a_loss(7));
    EXPECT_TRUE(tells_of_a_loss(10));
}

TEST_F(DiskTest, IsPutBackThirtySeconds) {
    append(500);
    write({.trim_from = 0, .trim_to = 100});
    disk.put_back();
    EXPECT_EQ(disk.contents().end, 201);
    EXPECT_EQ(disk.contents().notes["last"], entry_for(200));
    append(100);
    expect_entries({0, 1000}, 301);
}

TEST_F(DiskTest, IsPutBackToBeforeItWasDamaged) {
    append(400);
    disk.damage(150);
    disk.put_back();
    append(100);
    expect_entries({0, 1000}, 200);
}

TEST_F(DiskTest, IsPutBackToBeforeItWasEmptied) {
    append(400);
    disk.wipe();
    EXPECT_EQ(disk.contents().end, 0);
    append(100);
    disk.put_back();
    expect_entries({0, 1000}, 200);
}

TEST_F(DiskTest, DropsTearsOrKeepsTheWriteThatPowerCuts) {
    std::set<std::string> fates;
    for (int i = 0; i < 50; ++i) {
        const LogPosition position = disk.contents().end;
        const Entry entry = entry_for(position);
        disk.write({entry});
        disk.lose_power();
        const auto found = disk.read_now({position, position + 1});
        if (found.empty() || found[0].bytes == entry) {
            fates.insert(found.empty() ? "absent" : "whole");
        } else {
            fates.insert(found[0].bytes.size() < entry.size() ? "cut short" : "garbled");
        }
    }
    EXPECT_EQ(fates.size(), 4);
}

TEST_F(DiskTest, ChangesNothingWhileItIsFull) {
    disk.fill();
    append(1);
    EXPECT_TRUE(failed);
    EXPECT_EQ(disk.contents().end, 0);
    EXPECT_TRUE(disk.contents().notes.empty());
}

TEST_F(DiskTest, TakesAsLongAsTheSlowestSlowness) {
    disk.add_slowness(70ms);
    disk.add_slowness(30ms);
    EXPECT_EQ(write({}), 70ms);
    disk.remove_slowness(70ms);
    EXPECT_EQ(write({}), 30ms);
}

TEST_F(DiskTest, SyncsDuringAPauseAndAnswersAfterIt) {
    disk.write({entry_for(0)});
    process.pause();
    agenda.run_until(TrueTime{1s});
    EXPECT_EQ(disk.contents().end, 1);
    process.resume();
    disk.resume();
    agenda.run_until(TrueTime{1s});
    EXPECT_EQ(written_at, process.now());
}

}  // namespace
}  // namespace punctual::sim
