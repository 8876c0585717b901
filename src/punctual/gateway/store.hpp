#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

// The boundary between a gateway and its disk: a log of opaque entries, and a few small named notes.
namespace punctual {

/// An entry's place in the log. The first is 0, and each is one more than the last.
using LogPosition = std::uint64_t;

struct StoreEntry {
    LogPosition position = 0;
    std::vector<std::uint8_t> bytes;
};

using Notes = std::map<std::string, std::vector<std::uint8_t>>;

/// One sync. If power goes before it is answered, the entry may be absent, whole, cut short or garbled, and each
/// note may be old or new.
struct StoreWrite {
    std::vector<std::uint8_t> entry;  ///< Goes to the end of the log, unless it is empty.
    Notes notes;                      ///< Each replaces the note of its name; an empty one removes it.
    LogPosition trim_from = 0;        ///< Entries from here to just before `trim_to` are no longer wanted.
    LogPosition trim_to = 0;
    /// The room that the store should hold for later entries, so that no other program can take it.
    std::uint64_t reserve = 0;
    /// Unless empty, a few bytes to keep outside the store, where putting an older store back leaves them. They are not
    /// synced, and a store may ignore them.
    std::vector<std::uint8_t> witness;
};

struct StoreRead {
    LogPosition from = 0;
    LogPosition to = 0;  ///< Not included.
    /// A hint: other flows' rows may be left out, and this one's may come in batches whose ids mean nothing. A count
    /// then can't show that an entry was lost, so the store says so with a last entry that has no bytes.
    std::optional<FlowId> flow;
};

struct StoreContents {
    LogPosition end = 0;  ///< Where the next entry goes.
    Notes notes;
    std::vector<std::uint8_t> witness;  ///< That of some earlier write, or anything after a power cut.
};

/// A closed segment that the store has tried to pack. Its entries read as they did.
struct PackedSegment {
    LogPosition from = 0;
    std::optional<std::uint64_t> bytes;  ///< Nothing if it stays as it was.
};

/// One write and one read may be under way at a time. Neither is answered before the call returns.
class Store {
public:
    virtual ~Store() = default;
    /// These two block, and are called only while a gateway starts.
    virtual StoreContents contents() = 0;
    virtual std::vector<StoreEntry> read_now(const StoreRead& read) = 0;

    virtual void write(StoreWrite write) = 0;
    virtual void read(const StoreRead& read) = 0;

    /// It should not grow, and has little room left within itself, so the oldest entries have to go.
    [[nodiscard]] virtual bool short_of_room() const { return false; }
    /// It is so far from that, that what went for room may come back: it may grow, or has half of its reserve.
    [[nodiscard]] virtual bool has_room_to_spare() const { return !short_of_room(); }
    /// Damage has made it give up every entry before this position, but not its notes. This rises only with a write
    /// that fails, and outlasts a restart.
    [[nodiscard]] virtual LogPosition emptied_to() const { return 0; }
    /// Whether it tries to pack each segment whose note does not say that it is packed. A pack goes with a write.
    [[nodiscard]] virtual bool packs() const { return false; }
    /// Those that it has tried since the last call.
    virtual std::vector<PackedSegment> take_packed() { return {}; }
};

class StoreHost {
public:
    virtual ~StoreHost() = default;
    /// The write is durable; or, given an error such as a full disk, it changed nothing.
    virtual void on_written(Instant now, const std::optional<std::string>& error) = 0;
    /// The entries of the range that are there and can be read, in order.
    virtual void on_read(Instant now, const std::vector<StoreEntry>& entries) = 0;
};

}  // namespace punctual
