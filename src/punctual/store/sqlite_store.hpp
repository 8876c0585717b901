#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>

#include "punctual/gateway/store.hpp"
#include "punctual/store/copy_page.hpp"

namespace punctual {

class DiskWriter;

/// A live gateway's store. One thread writes and another reads, so that neither holds up the other or the gateway.
/// See sqlite_disk.hpp for what opening may throw.
class SqliteStore final : public Store {
public:
    /// An answer for the gateway. The driver runs it on the gateway's thread, with the time then.
    using Answer = std::function<void(Instant now, StoreHost& host)>;

    /// Sees the store before all else, and may throw. Returns notes that are to go with the first write that succeeds.
    using Opening = std::function<Notes(DiskWriter&)>;

    /// `post` is called on the store's own threads, until the destructor returns. The latest write's witness goes to
    /// `witness_file`, if one is given, on a third thread.
    SqliteStore(const std::filesystem::path& folder, std::function<void(Answer)> post, const Opening& opening = {},
                const std::filesystem::path& witness_file = {});
    ~SqliteStore() override;

    StoreContents contents() override;
    std::vector<StoreEntry> read_now(const StoreRead& read) override;
    void write(StoreWrite write) override;
    void read(const StoreRead& read) override;
    [[nodiscard]] bool short_of_room() const override;
    [[nodiscard]] bool has_room_to_spare() const override;
    [[nodiscard]] LogPosition emptied_to() const override;
    [[nodiscard]] bool packs() const override { return true; }
    std::vector<PackedSegment> take_packed() override;

    /// For a backup: `answer` gets the page, encoded, and where the next begins. It comes as an `Answer` does.
    void read_page(CopyPage::Place from, std::function<void(Buffer, std::optional<CopyPage::Place>)> answer);

    /// Ready when every read and write so far has ended, and true unless the last write failed. Not after `close`.
    [[nodiscard]] std::future<bool> probe();
    /// Closes the store and frees its folder, on a thread of its own. Later writes and reads are never answered.
    [[nodiscard]] std::future<void> close();

    /// For a scenario's slow disk: each later write takes at least this long.
    void set_sync_delay(Duration least);
    /// Where a damaged store was moved to since the last call.
    [[nodiscard]] std::optional<std::filesystem::path> take_set_aside();

private:
    struct Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual
