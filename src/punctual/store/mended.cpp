#include "punctual/store/mended.hpp"

#include "punctual/gateway/store_tracker.hpp"
#include "punctual/store/database.hpp"
#include "punctual/store/sqlite_disk.hpp"

namespace punctual {
namespace {

/// Enough for a log to start on, and so to say what it would take itself to hold.
struct StoreAtRest final : Store {
    explicit StoreAtRest(const std::filesystem::path& folder) : found(read_contents(folder)), reader(folder) {}

    StoreContents contents() override { return found; }
    std::vector<StoreEntry> read_now(const StoreRead& read) override { return reader.read(read); }
    void write(StoreWrite /*write*/) override {}
    void read(const StoreRead& /*read*/) override {}

    StoreContents found;
    DiskReader reader;
};

}  // namespace

bool is_mended(const std::filesystem::path& folder) {
    try {
        StoreAtRest store(folder);
        GatewayCounters counters;
        Notes notes;
        const BatchLog log(store, {}, counters, notes, {});
        if (log.flawed() || log.ended_torn() || StoreTracker::is_catching_up(notes)) return false;
        Holdings readable;
        store.reader.for_each_entry(
            [&](ByteView entry) { for_each_batch(entry, [&](const wire::Batch& batch) { readable.add(batch.id); }); });
        Holdings lacked = log.holdings();
        lacked.add(log.damaged());
        lacked.remove(readable);
        return lacked.empty();
    } catch (const sql::Error&) {
        return false;
    }
}

}  // namespace punctual
