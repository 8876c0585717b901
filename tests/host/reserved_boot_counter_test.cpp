#include "punctual/host/reserved_boot_counter.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <mutex>

#include "punctual/net/loop.hpp"

namespace punctual::host {
namespace {

struct Disk final : BootCounter {
    [[nodiscard]] std::uint64_t read() const override { return value; }
    void write(std::uint64_t written) override {
        const std::scoped_lock wait(hang);
        ++tries;
        if (failing) throw std::runtime_error("Input/output error");
        value = written;
    }

    std::atomic<std::uint64_t> value = 7;
    std::atomic<bool> failing = false;
    std::atomic<int> tries = 0;
    std::mutex hang;
};

class ReservedCount : public testing::Test {
protected:
    bool eventually(const std::function<bool()>& done) {
        const net::Ticker renewals(loop, 1ms, [this] { counter.renew(); });
        return loop.run_until(done, 30s);
    }

    net::Loop loop;
    Disk disk;
    ReservedBootCounter counter{disk};
};

TEST_F(ReservedCount, IsStoredAheadOfUse) {
    counter.write(8);
    EXPECT_TRUE(eventually([&] { return disk.value == 8 + ReservedBootCounter::reserve; }));
    EXPECT_EQ(counter.read(), 8);
}

TEST_F(ReservedCount, WaitsForNoDiskAndCatchesUpAfterwards) {
    {
        const std::scoped_lock hanging(disk.hang);
        for (std::uint64_t block = 8; block <= 200; ++block) counter.write(block);
        EXPECT_EQ(counter.read(), 200);
    }
    EXPECT_TRUE(eventually([&] { return disk.value > 200; }));
}

TEST_F(ReservedCount, OutlivesAFailingDisk) {
    disk.failing = true;
    counter.write(8);
    ASSERT_TRUE(eventually([&] { return disk.tries > 2; }));
    counter.write(9);
    disk.failing = false;
    EXPECT_TRUE(eventually([&] { return disk.value > 9; }));
}

TEST_F(ReservedCount, LeavesTheDiskToTheNextStartOnceItIsGivenBack) {
    counter.write(8);
    disk.failing = true;
    ASSERT_TRUE(eventually([&] { return counter.give_back() || disk.tries > 3; }));
    EXPECT_FALSE(counter.give_back());
    disk.failing = false;
    ASSERT_TRUE(eventually([&] { return counter.give_back(); }));
    EXPECT_EQ(disk.value, 9);
    EXPECT_EQ(counter.read(), 9);
    counter.write(9);
    const int tries = disk.tries;
    counter.write(10);
    counter.renew();
    EXPECT_EQ(counter.read(), 10);
    EXPECT_TRUE(counter.is_unstored());
    EXPECT_EQ(disk.tries, tries);
    EXPECT_EQ(disk.value, 9);
}

TEST_F(ReservedCount, HasItsReserveAgainOnceItIsTakenBack) {
    counter.write(8);
    ASSERT_TRUE(eventually([&] { return counter.give_back(); }));
    counter.take_back();
    counter.write(10);
    EXPECT_TRUE(eventually([&] { return disk.value == 10 + ReservedBootCounter::reserve; }));
}

}  // namespace
}  // namespace punctual::host
