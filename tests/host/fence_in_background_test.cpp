// This program's own fdatasync stands in for a disk that hangs or fails.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "punctual/host/boot_counter_file.hpp"
#include "support/scratch_folder.hpp"

namespace {
std::atomic<bool> disk_hangs = false;
std::atomic<bool> disk_fails = false;
std::atomic<int> syncs = 0;
}  // namespace

extern "C" int fdatasync(int fildes) {
    disk_hangs.wait(true);
    ++syncs;
    return static_cast<int>(syscall(SYS_fdatasync, disk_fails ? -1 : fildes));
}

namespace punctual::host {
namespace {

class FenceInTheBackground : public testing::Test {
protected:
    void finish(FlowId flow, Serial serial) {
        while (!counter.write_fence_soon(flow, serial)) std::this_thread::sleep_for(1ms);
    }

    const ScratchFolder scratch;
    const std::filesystem::path path = scratch.path() / "1.boot";
    BootCounterFile counter{path};
};

TEST_F(FenceInTheBackground, ValvesNotesWaitForADiskThatHangsAndTheLastIsKept) {
    {
        const auto other = scratch.path() / "2.boot";
        BootCounterFile(other).write_valve_note(FlowId{3}, 1);
        BootCounterFile writer(other);
        disk_hangs = true;
        for (const std::uint64_t value : {2, 3, 4}) writer.write_valve_note(FlowId{3}, value);
        disk_hangs = false;
        disk_hangs.notify_all();
    }
    EXPECT_EQ(BootCounterFile(scratch.path() / "2.boot").read_valve_note(FlowId{3}), 4);
}

TEST_F(FenceInTheBackground, HoldsUpNobodyWhileTheDiskHangs) {
    disk_hangs = true;
    EXPECT_FALSE(counter.write_fence_soon(FlowId{3}, 90000));
    EXPECT_FALSE(counter.write_fence_soon(FlowId{3}, 90000));
    EXPECT_FALSE(counter.write_fence_soon(FlowId{4}, 70000));
    disk_hangs = false;
    disk_hangs.notify_all();
    finish(FlowId{4}, 70000);
    finish(FlowId{3}, 90000);
    counter.write(7);
    counter.let_go();
    const BootCounterFile restarted(path);
    EXPECT_EQ(restarted.read(), 7);
    EXPECT_EQ(restarted.read_fence(FlowId{3}), 90000);
    EXPECT_EQ(restarted.read_fence(FlowId{4}), 70000);
}

TEST_F(FenceInTheBackground, OfAllValvesThatWaitGoInOneWrite) {
    disk_hangs = true;
    syncs = 0;
    for (std::uint16_t valve = 0; valve < 8; ++valve)
        EXPECT_FALSE(counter.write_fence_soon(FlowId{valve}, 90000 + valve));
    disk_hangs = false;
    disk_hangs.notify_all();
    for (std::uint16_t valve = 0; valve < 8; ++valve) finish(FlowId{valve}, 90000 + valve);
    EXPECT_EQ(syncs, 2);
    counter.let_go();
    const BootCounterFile restarted(path);
    for (std::uint16_t valve = 0; valve < 8; ++valve) EXPECT_EQ(restarted.read_fence(FlowId{valve}), 90000 + valve);
}

TEST_F(FenceInTheBackground, OfANewValveIsReadWhileTheDiskHangs) {
    disk_hangs = true;
    EXPECT_EQ(counter.read_fence(FlowId{3}), 0);
    EXPECT_EQ(counter.read_fence(FlowId{4}), 0);
    disk_hangs = false;
    disk_hangs.notify_all();
    finish(FlowId{4}, 70000);
    EXPECT_EQ(counter.read_fence(FlowId{4}), 70000);
}

TEST_F(FenceInTheBackground, ThrowsIfItFailsAndCanBeTriedAgain) {
    disk_fails = true;
    EXPECT_THROW(finish(FlowId{3}, 90000), std::runtime_error);
    disk_fails = false;
    finish(FlowId{3}, 90000);
    EXPECT_EQ(counter.read_fence(FlowId{3}), 90000);
}

}  // namespace
}  // namespace punctual::host
