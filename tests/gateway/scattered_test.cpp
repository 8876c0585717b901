// Repair from a gateway that has long stood in for slow disks, a batch here and a batch there.
#include "gateway/lost_disks.hpp"
#include "punctual/gateway/segment_index.hpp"

namespace punctual::testing {
namespace {

constexpr StreamId stream{Address{0}, 77};

Holdings every_other(std::uint64_t count) {
    Holdings batches;
    for (std::uint64_t number = 0; number < count; ++number) batches.add(BatchId{stream, 2 * number});
    return batches;
}

/// Stops the gateway, and puts a first segment on its disk.
void add_segment(Cluster& cluster, std::size_t gateway, const Holdings& listed, Buffer entry) {
    cluster.stop(gateway);
    DiskImage& disk = cluster[gateway].disk;
    Segment segment{disk.end, disk.end + 1};
    segment.add({stream, 0}, {cluster.utc(), cluster.utc()}, cluster.utc());
    segment.batches = listed;
    seal_record(entry);
    disk.apply({entry, {{"segment/0000000000000000", to_note(segment)}}});
}

TEST(ScatteredBatches, AreOfferedInMessagesThatFitTheWire) {
    constexpr std::uint64_t count = 1'800'000;
    Cluster cluster(4);
    Holdings::Stream all{stream};
    all.numbers.add({0, 2 * count});
    Holdings whole;
    whole.add(all);
    for (std::size_t gateway = 0; gateway < 4; ++gateway) {
        add_segment(cluster, gateway, gateway < 3 ? whole : every_other(count), blank_record());
        cluster[gateway].read_time = 1h;  // The segment only lists them.
    }
    for (std::size_t gateway = 0; gateway < 4; ++gateway) cluster.start(gateway);
    cluster.run_for(1s);
    for (std::size_t gateway = 0; gateway < 4; ++gateway) EXPECT_TRUE(cluster[gateway].counters().caught_up);
}

TEST(ScatteredBatches, AreAllFetchedFromACoarseOfferAndNoOthersAreAwaited) {
    constexpr std::uint64_t count = 25'000;
    Cluster cluster(2);
    Buffer entry = blank_record();
    for (std::uint64_t number = 0; number < count; ++number)
        encode(entry, wire::Batch{{stream, 2 * number}, {cluster.utc(), cluster.utc()}});
    add_segment(cluster, 1, every_other(count), entry);
    replace_machine(cluster, 0, Provisioned::later);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    EXPECT_EQ(cluster[0].counters().repaired_batches, count);
    for (const std::size_t gateway : {0, 1}) EXPECT_TRUE(cluster[gateway].counters().caught_up);
}

}  // namespace
}  // namespace punctual::testing
