// Gateways on real stores that pack, while reads fail, disks are replaced and clocks step.
#include <gtest/gtest.h>
#include <sqlite3.h>
#include <unistd.h>

#include "gateway/cluster.hpp"
#include "punctual/store/database.hpp"
#include "punctual/store/packer.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::testing::retention_property_test {
namespace {

constexpr Retention limits{.age = 1h, .bytes = 2 << 20};
constexpr std::uint64_t segment = 256 << 10;
constexpr std::size_t gateways = 2;

ssize_t failed_read(int /*file*/, void* /*bytes*/, std::size_t /*size*/, off_t /*at*/) {
    errno = EIO;
    return -1;
}

/// A real store without its threads, so that a seed plays the same way each time.
class SteppedStore final : public Store {
public:
    SteppedStore(std::filesystem::path folder, const Cluster& cluster, const bool& reads_fail)
        : folder_(std::move(folder)), cluster_(cluster), reads_fail_(reads_fail) {}

    StoreContents contents() override { return writer_.contents(); }
    std::vector<StoreEntry> read_now(const StoreRead& read) override {
        std::vector<StoreEntry> entries;
        with_reader([&](DiskReader& reader) { entries = reader.read(read); });
        return entries;
    }
    void read(const StoreRead& /*read*/) override {}
    void write(StoreWrite write) override {
        EXPECT_EQ(packer_.write(writer_, write), std::nullopt);
        if (write.entry.size() > segment / 2) most_bytes = std::max(most_bytes, bytes());
        // Slower than repair.
        if (cluster_.now() < packs_at_ || !packer_.has_work()) return;
        packs_at_ = cluster_.now() + 100ms;
        with_reader([&](DiskReader& reader) { packer_.prepare(reader); });
    }
    [[nodiscard]] bool packs() const override { return true; }
    std::vector<PackedSegment> take_packed() override { return packer_.take_packed(); }

    [[nodiscard]] std::uint64_t bytes() const {
        const sql::Database database(folder_ / "store.sqlite", sql::Database::Access::read);
        return sql::Statement(database, "SELECT sum(length(bytes)) FROM entries").number();
    }
    [[nodiscard]] std::set<Serial> serials() const {
        std::set<Serial> found;
        read_back(folder_, [&](FlowId, Serial serial, const Payload&) { found.insert(serial); });
        return found;
    }

    std::uint64_t most_bytes = 0;

private:
    void with_reader(const std::function<void(DiskReader&)>& use) const {
        DiskReader reader(folder_);
        sqlite3_vfs* files = sqlite3_vfs_find(nullptr);
        for (const char* call : {"pread", "pread64"}) {
            if (reads_fail_) files->xSetSystemCall(files, call, reinterpret_cast<sqlite3_syscall_ptr>(failed_read));
        }
        use(reader);
        files->xSetSystemCall(files, nullptr, nullptr);
    }

    std::filesystem::path folder_;
    const Cluster& cluster_;
    const bool& reads_fail_;
    DiskWriter writer_{folder_};
    Packer packer_{writer_.contents().notes, [this] { return net::MachineTime{cluster_.now().time_since_epoch()}; }};
    Instant packs_at_;
};

class RealStores : public ::testing::TestWithParam<int> {
protected:
    RealStores() {
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) replace_disk(gateway);
    }

    void start_on_new_disk(std::size_t gateway) {
        cluster.stop(gateway);
        stores[gateway] =
            std::make_unique<SteppedStore>(scratch.path() / std::to_string(++disks), cluster, reads_fail[gateway]);
        cluster[gateway].disk = {};
        cluster[gateway].real_store = stores[gateway].get();
        cluster[gateway].sync_time = 20ms;
        cluster.start(gateway);
    }

    void replace_disk(std::size_t gateway) {
        start_on_new_disk(gateway);
        cluster.run_for(10s);
        ASSERT_TRUE(cluster[gateway].counters().caught_up);
    }

    /// A row takes 80 bytes, and 30 in a pack.
    void store_rows(std::size_t rows) {
        for (; rows > 0; --rows, ++stored) {
            Payload payload;
            for (int word = 0; word < 8; ++word) put_uint(payload, word < 3 ? random.bits() : 7, 8);
            cluster.act(random.below(gateways), [&](WiredSide& logic, Instant at) {
                logic.on_arrival(at, {sensor, stored, payload, at});
            });
            if (rows % 100 == 0) cluster.run_for(50ms);
        }
        cluster.run_for(3s);
    }

    void fail_reads(std::initializer_list<std::size_t> failing) {
        for (const std::size_t gateway : failing) reads_fail[gateway] = true;
        for (const std::size_t gateway : failing) cluster.history(gateway);
        store_rows(random.below(4000));
        reads_fail = {};
        cluster.run_for(40s);
    }

    void step_clocks(Duration step) {
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) cluster[gateway].clock_step += step;
        cluster.run_for(5s);
    }

    /// The run is shorter than a row's life, so only size may take one.
    void expect_every_row_that_fits() {
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
            SCOPED_TRACE("gateway " + std::to_string(gateway));
            const SteppedStore& store = *stores[gateway];
            const std::uint64_t bytes = store.bytes();
            EXPECT_LT(bytes - cluster[gateway].counters().stored_bytes, 100) << "a few entries only mark an end";
            EXPECT_LE(bytes, limits.bytes);
            EXPECT_LE(store.most_bytes, limits.bytes + 6 * segment) << "while it was refilled";
            const std::set<Serial> kept = store.serials();
            // The open segment has to fit before it is packed, and a trim takes a whole pack.
            const std::uint64_t fitting = (limits.bytes - 2 * segment) / 32;
            const Serial first = stored - std::min(stored, fitting);
            ASSERT_EQ(std::distance(kept.lower_bound(first), kept.end()), stored - first);
        }
    }

    ScratchFolder scratch;
    Random random{static_cast<std::uint64_t>(GetParam())};
    std::array<bool, gateways> reads_fail{};
    std::array<std::unique_ptr<SteppedStore>, gateways> stores;
    Cluster cluster{gateways, {.retention = limits}};
    int disks = 0;
    Serial stored = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RealStores, ::testing::Values(0, 1, 2, 3, 4, 5, 8));

TEST_P(RealStores, KeepEveryRowWithinTheLimitsAndKeepToThem) {
    for (int round = 0; round < 10 && !HasFailure(); ++round) {
        store_rows(3000 + random.below(8000));
        const std::uint32_t fault = random.below(5);
        SCOPED_TRACE("round " + std::to_string(round) + ", fault " + std::to_string(fault));
        if (fault == 0) fail_reads({0, 1});
        if (fault == 1) fail_reads({random.below(gateways)});
        if (fault == 2) step_clocks(random.chance(0.7) ? limits.age - 30s : 3 * limits.age / 2);
        for (std::size_t gateway = 0; fault >= 2 && gateway < gateways; ++gateway) {
            if (fault < 4 || random.chance(0.5)) replace_disk(gateway);
        }
        cluster.run_for(20s);
        expect_every_row_that_fits();
    }
}

struct OldPackedRows : RealStores {};
INSTANTIATE_TEST_SUITE_P(Seeds, OldPackedRows, ::testing::Values(0));

TEST_P(OldPackedRows, AreRefilledAtTheStatedRateOfStoredBytes) {
    constexpr std::uint64_t rate = 500'000;
    store_rows(30'000);
    cluster.run_for(20min);
    cluster.config().old_repair_bytes_per_s = rate;
    start_on_new_disk(0);
    const Duration due = 1ms * static_cast<std::int64_t>(1000 * stores[1]->bytes() / rate);
    cluster.run_for(due / 2);
    EXPECT_FALSE(cluster[0].counters().caught_up);
    cluster.run_for(due / 2 + 1s);
    EXPECT_TRUE(cluster[0].counters().caught_up);
}

}  // namespace
}  // namespace punctual::testing::retention_property_test
