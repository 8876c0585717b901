#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "punctual/core/bytes.hpp"
#include "punctual/gateway/store.hpp"
#include "punctual/gateway/stored_messages.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/store/copy_page.hpp"
#include "punctual/store/pack.hpp"

// A gateway's disk as a SQLite database in a folder of its own. Every call here blocks.
namespace punctual {

/// The one connection that writes and checkpoints. Throws, with the file's name, if the store can't be opened, is in
/// use or is of another format. A damaged one is set aside, and the gateway starts empty and is repaired.
class DiskWriter {
public:
    /// Reads that fail count as damage once they have done so for `patience`, on a disk that takes writes.
    explicit DiskWriter(const std::filesystem::path& folder, Duration patience = 10s);
    ~DiskWriter();

    StoreContents contents();
    /// The notes of segments that say other sizes than the file holds, put right. 0.4.0 left such after failed reads.
    [[nodiscard]] Notes recount() const;
    /// Durable when it returns, unless it returns an error.
    std::optional<std::string> write(const StoreWrite& write);
    /// The same, and the pack replaces its entries. False if it has changed nothing, as when those have been trimmed.
    bool write_with_pack(const StoreWrite& write, const Pack& pack);
    /// As in `Store`, after the last write.
    [[nodiscard]] bool short_of_room() const;
    [[nodiscard]] bool has_room_to_spare() const;
    [[nodiscard]] LogPosition emptied_to() const;

    /// Whether damage is in the way of new entries or notes. Every write then fails until `replace` has worked.
    [[nodiscard]] bool spoilt() const { return spoilt_.has_value(); }
    /// Sets a spoilt store aside, and goes on in a new one with its notes and none of its entries. This process must
    /// have no reader open. If it throws, it may be called again.
    void replace();
    /// Where a damaged store was last moved to.
    [[nodiscard]] const std::optional<std::filesystem::path>& set_aside() const { return set_aside_; }

private:
    struct Connection;

    /// Call it each time that a failed read is in the way.
    bool has_lasted();

    std::filesystem::path folder_;
    Duration patience_;
    std::optional<net::MachineTime> unreadable_since_;
    net::Descriptor lock_;
    std::unique_ptr<Connection> connection_;
    std::optional<StoreContents> spoilt_;  ///< What the next store starts with.
    bool moved_ = false;                   ///< The spoilt one is out of the way.
    std::optional<std::filesystem::path> set_aside_;
};

/// Reads a store, in any process, without holding up its writer.
class DiskReader {
public:
    explicit DiskReader(const std::filesystem::path& folder);
    ~DiskReader();

    /// Leaves out what can't be read.
    std::vector<StoreEntry> read(const StoreRead& read);
    /// Packs come as they are. Nothing if a part can't be read.
    std::optional<std::vector<StoreEntry>> read_as_stored(LogPosition from, LogPosition to);
    /// The visits may take any time. False if it had to leave out something that can't be read.
    bool for_each_entry(const std::function<void(ByteView)>& visit);
    /// Nothing if it is absent or among damaged pages.
    std::optional<std::vector<std::uint8_t>> note(const std::string& name);
    /// Leaves out the entries that can't be read, as a restored gateway would find them. It does not throw.
    CopyPage read_page(CopyPage::Place from);
    /// Makes a store in the folder `to`, in place of any that is there, as this one is at one instant.
    void copy_to(const std::filesystem::path& to);

private:
    struct Connection;
    std::unique_ptr<Connection> connection_;
};

/// Makes a store of another's pages, in place of any that the folder has. It is whole once the last page has been
/// added, and is not synced. Every call throws if the disk fails.
class DiskCopy {
public:
    explicit DiskCopy(const std::filesystem::path& folder);
    ~DiskCopy();

    void add(const CopyPage& page);

private:
    struct Connection;
    std::unique_ptr<Connection> connection_;
};

/// Throws if the folder has a store that can't be read, or is of another format.
void check_store(const std::filesystem::path& folder);

/// What a writer would find there, without changing the store. Throws likewise.
StoreContents read_contents(const std::filesystem::path& folder);

/// Visits every reading and receipt in a store, some more than once. A folder without a store has none.
/// False if it had to pass over damage that has not been mended.
bool read_back(const std::filesystem::path& folder, const std::function<void(FlowId, Serial, const Payload&)>& visit);

/// The names of the flows that its gateway has ever known, as far as the store has them.
FlowNames stored_flow_names(const std::filesystem::path& folder);

/// A backup of a running gateway's store. If `from` has none, `to` is left with none.
void copy_disk(const std::filesystem::path& from, const std::filesystem::path& to);

/// Removes the store of a gateway that is not running, and nothing else in its folder.
void erase_disk(const std::filesystem::path& folder);

}  // namespace punctual
