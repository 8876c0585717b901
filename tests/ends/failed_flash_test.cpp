#include <gmock/gmock.h>

#include "ends/rig.hpp"

namespace punctual::mesh {
namespace {

struct WearingFlash final : BootCounter {
    [[nodiscard]] std::uint64_t read() const override { return value; }
    void write(std::uint64_t written) override {
        if (fails) throw std::runtime_error("worn out");
        value = written;
    }
    void prepare(std::uint64_t next) override { prepared = next; }
    std::uint64_t value = 0;
    std::uint64_t prepared = 0;
    bool fails = false;
};

class SensorsFlash : public testing::Test, protected Rig {
protected:
    WearingFlash flash;
};

TEST_F(SensorsFlash, ThatFailsAtANewBlockSilencesTheFlowUntilItWorksAgain) {
    device_counter = &flash;
    open(sensor_flow);
    restart_device();
    run_for(5s);
    const std::uint64_t block = flash.value;
    flash.fails = true;
    for (Serial sent = 0; sent < serial_block; ++sent) device->send(now, sensor_flow.id, numbered(sent));
    EXPECT_EQ(flash.prepared, block + 1);
    run_for(5s);
    gateway.arrivals.clear();
    gateway.proofs.clear();
    device->send(now, sensor_flow.id, numbered(1));
    run_for(5s);
    EXPECT_THAT(gateway.arrivals, testing::IsEmpty());
    EXPECT_THAT(gateway.proofs, testing::IsEmpty());

    flash.fails = false;
    for (int count = 0; count < 5; ++count, run_for(1s)) device->send(now, sensor_flow.id, numbered(2));
    EXPECT_EQ(flash.value, block + 1);
    ASSERT_FALSE(gateway.arrivals.empty());
    EXPECT_EQ(gateway.arrivals.back().serial, flash.value * serial_block + 5) << "the dropped reading leaves a gap";
}

}  // namespace
}  // namespace punctual::mesh
