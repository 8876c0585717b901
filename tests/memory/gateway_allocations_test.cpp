// Every gateway takes every flow's checkpoints, all at once when a plant is admitted or marked.
// So their cost decides how many flows a gateway's processor can bear (journal/checkpoints-once.md).
#include <gtest/gtest.h>

#include "memory/heap.hpp"
#include "punctual/gateway/checkpoint_store.hpp"

namespace punctual {
namespace {

constexpr std::uint16_t flows = 5000;

struct ForgetfulStore final : Store {
    StoreContents contents() override { return {}; }
    std::vector<StoreEntry> read_now(const StoreRead& /*read*/) override { return {}; }
    void write(StoreWrite /*write*/) override {}
    void read(const StoreRead& /*read*/) override {}
};

TEST(GatewayAllocations, SavingCheckpointsTakesNoneForEachFlow) {
    ForgetfulStore disk;
    GatewayCounters counters;
    Notes notes;
    BatchLog log(disk, Retention{}, counters, notes, nullptr);
    CheckpointStore store(notes, log);
    wire::Checkpoint news{.state = Buffer(80)};
    const auto save_all_flows = [&] {
        ++news.next_serial;
        for (std::uint16_t flow = 0; flow < flows; ++flow) {
            news.flow = FlowId{flow};
            ASSERT_TRUE(store.keep(news));
        }
        store.tick();
        store.advance();
        log.flush(Instant{});
        log.on_written(Instant{}, {});
        store.advance();
        ASSERT_TRUE(store.has_synced(store.mark()));
    };
    save_all_flows();

    const std::size_t before = heap_allocations();
    save_all_flows();
    EXPECT_LT(heap_allocations() - before, flows / 20);
}

}  // namespace
}  // namespace punctual
