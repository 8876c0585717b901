#include "punctual/store/sqlite_disk.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <limits>
#include <set>
#include <thread>
#include <utility>

#include "punctual/gateway/segment_index.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "punctual/gateway/stored_messages.hpp"
#include "punctual/store/database.hpp"
#include "punctual/store/mended.hpp"
#include "punctual/store/room.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t listing_page_bytes = 1 << 20;
/// A query of history waits for one such page at most.
constexpr std::size_t copy_page_bytes = 256 << 10;
/// Another store on the same full disk may give up room just after this one has found none.
constexpr int most_opening_misses = 4;
/// As SQLite would do it. A later checkpoint holds readings up for longer.
constexpr std::uint64_t usual_checkpoint_pages = 1000;
/// Only repair writes so much at once. A checkpoint takes three syncs, so it then waits until the log's room is used.
constexpr std::size_t bulk_entry_bytes = 128 << 10;
constexpr std::uint64_t bulk_checkpoint_bytes = 3'500'000;
constexpr const char* file_name = "store.sqlite";
constexpr const char* probe_name = "probe";
constexpr const char* emptied_note = "emptied-to";
// The log first: one that was left beside a different database would be played into it.
constexpr std::array file_endings{"-wal", "-shm", "-journal", ""};

// Each sync writes a few whole pages, so pages of 4 KiB wrote 60% more. It has no effect on a store that has tables.
constexpr const char* page_size = "PRAGMA page_size = 1024;";

// Positions only grow, so each insert touches the last leaf alone. Only versions 1 to 4 have rows in `flow_index`.
constexpr const char* schema = R"(
    CREATE TABLE entries (position INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
    CREATE TABLE notes (name TEXT PRIMARY KEY, bytes BLOB NOT NULL);
    CREATE TABLE flow_index (key INTEGER PRIMARY KEY, offsets BLOB);
)";

fs::path file_in(const fs::path& folder, const char* ending = "") { return (folder / file_name).concat(ending); }

std::uint64_t version_of(const sql::Database& database) {
    return sql::Statement(database, "PRAGMA user_version").number();
}

/// False for a file that has no tables yet. Damage may have zeroed the version, but each record has its own.
bool has_schema(const sql::Database& database, const fs::path& folder) {
    const std::uint64_t version = version_of(database);
    if (version > store_version) {
        throw std::runtime_error(
            fmt::format("{} is in format {}, and this program reads format {}: run the release "
                        "that wrote it",
                        file_in(folder).string(), version, store_version));
    }
    return version != 0 || sql::Statement(database, "SELECT count(*) FROM sqlite_schema").number() > 0;
}

std::string version_stamp() { return fmt::format("PRAGMA user_version = {};", store_version); }

bool has_store(const fs::path& folder) {
    return exists(file_in(folder)) && has_schema({file_in(folder), sql::Database::Access::read}, folder);
}

sql::Database open_for_writing(const fs::path& folder) {
    sql::Database database(file_in(folder), sql::Database::Access::write);
    const bool made = has_schema(database, folder);
    if (!made) database.execute(page_size);
    // With a write-ahead log, FULL syncs at each commit; NORMAL may lose the last ones to a power cut. EXTRA is the
    // same there, and is also durable if SQLite keeps to a rollback journal, which it may do without an error.
    // Debian builds SQLite to overwrite what is deleted, which would double the cost of trimming.
    database.execute("PRAGMA journal_mode = WAL; PRAGMA synchronous = EXTRA; PRAGMA secure_delete = OFF;");
    if (!made) database.execute(fmt::format("BEGIN; {} {} COMMIT;", schema, version_stamp()));
    return database;
}

/// Makes the folder if need be, and keeps a second gateway out of it for as long as the result lives.
net::Descriptor take_folder(const fs::path& folder) {
    create_directories(folder);
    // SQLite syncs the folder, and not the entry that names it.
    net::sync_folder_of(canonical(folder));
    net::Descriptor lock = net::open_file(folder, O_RDONLY | O_DIRECTORY);
    if (!net::try_lock(lock)) throw std::runtime_error(fmt::format("{} is in use by another gateway", folder.string()));
    // A store that has just been copied here may be only in memory, and commits sync nothing but its log.
    if (exists(file_in(folder))) {
        const net::Descriptor store = net::open_file(file_in(folder), O_RDONLY);
        net::require_success(fdatasync(store.number()) == 0, file_in(folder).native());
    }
    return lock;
}

fs::path set_damaged_store_aside(const fs::path& folder) {
    fs::path aside;
    for (int count = 1; !create_directory(aside = folder / fmt::format("damaged-{}", count));) ++count;
    for (const char* ending : file_endings) {
        if (exists(file_in(folder, ending))) rename(file_in(folder, ending), file_in(aside, ending));
    }
    // Cutting the file at its own end frees its reserve, which its successor needs.
    std::error_code absent;
    if (const auto bytes = file_size(file_in(aside), absent); !absent) resize_file(file_in(aside), bytes, absent);
    return aside;
}

Notes notes_in(const sql::Database& database) {
    Notes notes;
    sql::Statement(database, "SELECT name, bytes FROM notes").for_each([&](const sql::Statement& row) {
        const ByteView name = row.bytes_at(0);
        const ByteView bytes = row.bytes_at(1);
        notes[{name.begin(), name.end()}].assign(bytes.begin(), bytes.end());
    });
    return notes;
}

LogPosition end_of(const sql::Database& database) {
    return sql::Statement(database, "SELECT max(position) + 1 FROM entries").number();
}

/// An entry that holds nothing. The last entry is what tells the next start where the log ends.
Buffer end_mark() {
    Buffer mark = blank_record();
    seal_record(mark);
    return mark;
}

struct Failure {
    std::string text;
    bool damage = false;
    bool may_pass = false;
};

}  // namespace

struct DiskWriter::Connection {
    /// The trim touches old pages, and so does emptying the index of an earlier version. A pack needs both to work.
    enum class Chores : std::uint8_t { none, trim, all };

    explicit Connection(const fs::path& folder)
        : database(open_for_writing(folder)), room(database, file_in(folder), blocks) {
        database.after_commits([this](std::uint64_t log_pages) {
            if (log_pages < checkpoint_at) return;
            database.checkpoint();
            checkpoint_at = usual_checkpoint_pages;
        });
    }

    /// One transaction.
    std::optional<Failure> attempt(const StoreWrite& write, Chores chores, const Pack* pack = nullptr) {
        const LogPosition new_end = end + (write.entry.empty() ? 0 : 1);
        try {
            begin.run();
            // With the first change, so that an earlier release never meets what it can't read.
            if (!stamped) database.execute(version_stamp());
            if (chores != Chores::none && write.trim_from < write.trim_to && new_end > 0) {
                trim.run(write.trim_from, write.trim_to);
                if (write.trim_from < new_end && write.trim_to >= new_end) append.run(new_end - 1, view(end_mark()));
                if (chores == Chores::all) trim_old_index(write.trim_from, write.trim_to);
            }
            if (!write.entry.empty()) append.run(end, view(write.entry));
            for (const auto& [name, bytes] : write.notes) {
                if (bytes.empty()) {
                    remove_note.run(name);
                } else {
                    put_note.run(name, view(bytes));
                }
            }
            if (pack != nullptr) put(*pack);
            room.secure(write.reserve);
            if (write.entry.size() >= bulk_entry_bytes) checkpoint_at = bulk_checkpoint_bytes / room.page_bytes();
            commit.run();
        } catch (const std::runtime_error& error) {
            database.roll_back();
            const auto* of_sqlite = dynamic_cast<const sql::Error*>(&error);
            if (of_sqlite == nullptr) return Failure{error.what()};
            return Failure{error.what(), of_sqlite->is_damage(), of_sqlite->may_pass()};
        }
        stamped = true;
        end = new_end;
        for (const auto& [name, bytes] : write.notes) {
            if (bytes.empty()) {
                notes.erase(name);
            } else {
                notes[name] = bytes;
            }
        }
        return std::nullopt;
    }

    /// The entries go first, so that the pack can have their pages.
    void put(const Pack& pack) {
        // An end mark is smaller than any pack.
        if (count.number(pack.from, pack.to, pack.bytes.size()) != pack.to - pack.from)
            throw std::runtime_error("its entries have gone");
        trim.run(pack.from, pack.to);
        append.run(pack.to - 1, view(pack.bytes));
        trim_old_index(pack.from, pack.to);
    }

    /// Deletes the rows of `flow_index` for each block of 16,384 entries that ends in this range.
    void trim_old_index(LogPosition from, LogPosition to) {
        const auto first_key = [](LogPosition position) { return position >> 14 << 17; };
        if (first_key(from) < first_key(to)) trim_index.run(first_key(from), first_key(to));
    }

    net::Descriptor blocks;
    sql::Database database;
    Room room;
    sql::Statement begin{database, "BEGIN IMMEDIATE"};
    sql::Statement commit{database, "COMMIT"};
    sql::Statement append{database, "INSERT OR REPLACE INTO entries VALUES (?, ?)"};
    sql::Statement trim{database, "DELETE FROM entries WHERE position >= ? AND position < ?"};
    sql::Statement put_note{database, "INSERT INTO notes VALUES (?1, ?2) ON CONFLICT DO UPDATE SET bytes = ?2"};
    sql::Statement remove_note{database, "DELETE FROM notes WHERE name = ?"};
    sql::Statement count{
        database, "SELECT count(*) * (sum(length(bytes)) > ?3) FROM entries WHERE position >= ?1 AND position < ?2"};
    sql::Statement trim_index{database, "DELETE FROM flow_index WHERE key >= ? AND key < ?"};
    LogPosition end = end_of(database);
    std::uint64_t checkpoint_at = usual_checkpoint_pages;
    bool stamped = version_of(database) == store_version;
    Notes notes = notes_in(database);  ///< As on the disk, for a store that has to replace this one.
};

DiskWriter::DiskWriter(const fs::path& folder, Duration patience)
    : folder_(folder), patience_(patience), lock_(take_folder(folder)) {
    release_opening_room(folder);
    for (int misses = 0; !connection_;) {
        try {
            connection_ = std::make_unique<Connection>(folder);
        } catch (const sql::Error& error) {
            if (error.is_damage() && error.may_pass() && !set_aside_ && !has_lasted()) {
                if (!unreadable_since_) throw;
                std::this_thread::sleep_for(patience / 20);
            } else if (error.is_damage() && !set_aside_) {
                set_aside_ = set_damaged_store_aside(folder);
            } else if (!give_up_some_room(file_in(folder))) {
                if (++misses == most_opening_misses) throw;
                empty_log(file_in(folder));
            }
        }
    }
    unreadable_since_.reset();
}

bool DiskWriter::has_lasted() {
    try {
        net::write_private_file(folder_ / probe_name, "probe\n");
        remove(folder_ / probe_name);
    } catch (const std::system_error&) {
        // The whole disk is away, and may come back with every byte.
        unreadable_since_.reset();
        return false;
    }
    const net::MachineTime now = net::machine_now();
    if (!unreadable_since_) unreadable_since_ = now;
    return now - *unreadable_since_ >= patience_;
}

DiskWriter::~DiskWriter() {
    const KeptLog kept(file_in(folder_));
    connection_.reset();
}

StoreContents DiskWriter::contents() { return {connection_->end, connection_->notes}; }

Notes DiskWriter::recount() const {
    const sql::Database& database = connection_->database;
    std::map<std::string, Segment> segments;
    std::uint64_t listed = 0;
    for (const auto& [name, note] : connection_->notes) {
        std::optional<Segment> segment = listed_segment(name, note);
        if (!segment) continue;
        listed += segment->bytes;
        if (segment->form.is_packed) segments[name] = std::move(*segment);
    }
    Notes corrected;
    try {
        // Measuring every pack of a large store takes seconds, so it needs a reason.
        const bool is_overstated = listed > connection_->room.used();
        sql::Statement measure(database, "SELECT length(bytes) FROM entries WHERE position = ?");
        for (auto& [name, segment] : segments) {
            if (!is_overstated && segment.bytes > 0) continue;
            const std::uint64_t bytes = measure.number(segment.to - 1);
            if (std::exchange(segment.bytes, bytes) != bytes) corrected[name] = to_note(segment);
        }
    } catch (const sql::Error&) {
        return corrected;  // The next start tries the others again.
    }
    return corrected;
}

std::optional<std::string> DiskWriter::write(const StoreWrite& write) {
    if (spoilt_) return "its store is damaged, and has yet to be replaced";
    using Chores = Connection::Chores;
    std::optional<Failure> failure = connection_->attempt(write, Chores::all);
    if (failure && !failure->damage) {
        // The write-ahead log may have had no room to grow.
        connection_->database.checkpoint();
        failure = connection_->attempt(write, Chores::all);
    }
    // Rows among damaged pages can't be deleted. They are no longer listed, so they only take up their room.
    for (const Chores fewer : {Chores::trim, Chores::none}) {
        if (failure && failure->damage) failure = connection_->attempt(write, fewer);
    }
    if (!failure || !failure->damage) unreadable_since_.reset();
    if (!failure) return std::nullopt;
    if (failure->damage && (!failure->may_pass || has_lasted()))
        spoilt_ = StoreContents{connection_->end, std::move(connection_->notes)};
    return failure->text;
}

bool DiskWriter::write_with_pack(const StoreWrite& write, const Pack& pack) {
    if (spoilt_ || connection_->attempt(write, Connection::Chores::all, &pack)) return false;
    unreadable_since_.reset();
    return true;
}

bool DiskWriter::short_of_room() const { return !spoilt_ && connection_->room.is_short(); }

bool DiskWriter::has_room_to_spare() const { return spoilt_ || connection_->room.has_spare(); }

LogPosition DiskWriter::emptied_to() const {
    return find_note<LogPosition>(spoilt_ ? spoilt_->notes : connection_->notes, emptied_note).value_or(0);
}

void DiskWriter::replace() {
    connection_.reset();
    if (!moved_) set_aside_ = set_damaged_store_aside(folder_);
    moved_ = true;
    StoreContents& kept = spoilt_.value();
    kept.notes[emptied_note] = to_note(kept.end);
    auto fresh = std::make_unique<Connection>(folder_);
    fresh->end = std::max<LogPosition>(kept.end, 1) - 1;
    const auto failure = fresh->attempt({kept.end > 0 ? end_mark() : Buffer{}, kept.notes}, Connection::Chores::all);
    if (failure) throw std::runtime_error(failure->text);
    connection_ = std::move(fresh);
    spoilt_.reset();
    moved_ = false;
}

struct DiskReader::Connection {
    explicit Connection(const fs::path& folder) : database(file_in(folder), sql::Database::Access::read) {}

    /// Visits every row of the range that can be read, until `visit` returns false. If the range's last position has
    /// no row, it visits the next one too, which may be a pack that reaches back. False if it had to pass over damage.
    bool scan(LogPosition from, LogPosition to, const std::function<bool(LogPosition, ByteView)>& visit) {
        const auto take = [&](const sql::Statement& row) {
            from = std::max(from, row.number_at(0)) + 1;
            return visit(row.number_at(0), row.bytes_at(1)) && from < to;
        };
        for (bool whole = true;; whole = false) {
            try {
                if (from < to) select.for_each_while(take, from);
                return whole;
            } catch (const sql::Error&) {
                from = past_damage(from, to);
            }
        }
    }

    [[nodiscard]] LogPosition end() const {
        try {
            return end_of(database);
        } catch (const sql::Error&) {
            return std::numeric_limits<std::int64_t>::max();
        }
    }

    /// The first position after `bad` at which reading can start again, or `to`.
    LogPosition past_damage(LogPosition bad, LogPosition to) {
        LogPosition good = bad + 1;
        for (LogPosition stride = 1; good < to && !readable(good); stride *= 2) {
            bad = std::exchange(good, good + std::min(stride, to - good));
        }
        while (good - bad > 1) {
            const LogPosition middle = bad + (good - bad) / 2;
            (readable(middle) ? good : bad) = middle;
        }
        return good;
    }

    bool readable(LogPosition position) {
        try {
            select.for_each_while([](const sql::Statement& /*row*/) { return false; }, position);
            return true;
        } catch (const sql::Error&) {
            return false;
        }
    }

    sql::Database database;
    sql::Statement select{database, "SELECT position, bytes FROM entries WHERE position >= ? ORDER BY 1"};
};

DiskReader::DiskReader(const fs::path& folder) : connection_(std::make_unique<Connection>(folder)) {}

DiskReader::~DiskReader() = default;

std::vector<StoreEntry> DiskReader::read(const StoreRead& read) {
    std::vector<StoreEntry> entries;
    LogPosition found = 0;  // How many positions.
    connection_->scan(read.from, read.to, [&](LogPosition position, ByteView bytes) {
        const LogPosition to = std::min(position + 1, read.to);
        const LogPosition from = std::max(read.from, is_pack(bytes) ? start_of_pack(bytes).value_or(to) : position);
        if (from >= to) return true;
        if (!is_pack(bytes)) {
            entries.push_back({position, {bytes.begin(), bytes.end()}});
        } else if (read.flow) {
            std::optional<Buffer> entry = unpack_flow(bytes, *read.flow);
            if (!entry) return true;
            if (!entry->empty()) entries.push_back({to - 1, std::move(*entry)});
        } else {
            for (StoreEntry& entry : unpack(bytes).value_or(std::vector<StoreEntry>{})) {
                if (entry.position >= from && entry.position < to) entries.push_back(std::move(entry));
            }
        }
        found += to - from;
        return true;
    });
    // With a flow, the gateway can't tell by counting that something is missing. An entry with no bytes tells it.
    if (read.flow && found != read.to - read.from) entries.push_back({read.to - 1, {}});
    return entries;
}

std::optional<std::vector<StoreEntry>> DiskReader::read_as_stored(LogPosition from, LogPosition to) {
    std::vector<StoreEntry> rows;
    const bool whole = connection_->scan(from, to, [&](LogPosition position, ByteView bytes) {
        if (position < to) rows.push_back({position, {bytes.begin(), bytes.end()}});
        return true;
    });
    // Damage may lie just past the range.
    return whole || rows.size() == to - from ? std::optional(std::move(rows)) : std::nullopt;
}

// No statement is open during a visit. One that was would keep the writer from using its log again.
bool DiskReader::for_each_entry(const std::function<void(ByteView)>& visit) {
    bool whole = true;
    const LogPosition end = connection_->end();
    for (LogPosition from = 0; from < end;) {
        std::vector<Buffer> page;
        std::size_t page_bytes = 0;
        LogPosition next = end;
        whole &= connection_->scan(from, end, [&](LogPosition position, ByteView bytes) {
            page.emplace_back(bytes.begin(), bytes.end());
            page_bytes += bytes.size();
            if (page_bytes >= listing_page_bytes) next = position + 1;
            return next == end;
        });
        for (const Buffer& row : page) {
            if (!is_pack(row)) {
                visit(row);
            } else if (const auto entries = unpack(row)) {
                // The page before may have had some of them, if they were packed in between.
                for (const StoreEntry& entry : *entries) {
                    if (entry.position >= from) visit(entry.bytes);
                }
            } else {
                whole = false;
            }
        }
        from = next;
    }
    return whole;
}

std::optional<Buffer> DiskReader::note(const std::string& name) {
    std::optional<Buffer> found;
    const auto take = [&](const sql::Statement& row) { found.emplace(row.bytes_at(0).begin(), row.bytes_at(0).end()); };
    try {
        sql::Statement(connection_->database, "SELECT bytes FROM notes WHERE name = ?").for_each(take, name);
    } catch (const sql::Error& error) {
        if (!error.is_damage()) throw;
    }
    return found;
}

CopyPage DiskReader::read_page(CopyPage::Place from) try {
    sql::Database& database = connection_->database;
    const std::unique_ptr<sql::Database, void (*)(sql::Database*)> ending(&database,
                                                                          [](auto* open) { open->roll_back(); });
    database.execute("BEGIN");
    CopyPage page;
    std::size_t page_bytes = 0;
    connection_->scan(from.entry, connection_->end(), [&](LogPosition position, ByteView bytes) {
        page.entries.push_back({position, {bytes.begin(), bytes.end()}});
        from.entry = std::max(from.entry, position) + 1;
        page_bytes += sizeof(position) + bytes.size();
        return page_bytes < copy_page_bytes;
    });
    if (page_bytes >= copy_page_bytes) {
        page.next = from;
        return page;
    }
    for (auto& [name, bytes] : notes_in(database)) page.notes.push_back({name, std::move(bytes)});
    page.version = version_of(database);
    return page;
} catch (const std::runtime_error& error) {
    return {.failure = error.what()};
}

struct DiskCopy::Connection {
    sql::Database database;
    std::set<LogPosition> packs;  ///< By their starts.
};

DiskCopy::DiskCopy(const fs::path& folder) {
    net::make_private_folder(folder);
    erase_disk(folder);
    connection_ = std::make_unique<Connection>(Connection{{file_in(folder), sql::Database::Access::write}});
    connection_->database.execute(
        fmt::format("{} PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN; {}", page_size, schema));
}

DiskCopy::~DiskCopy() = default;

void DiskCopy::add(const CopyPage& page) {
    sql::Database& database = connection_->database;
    sql::Statement insert(database, "INSERT OR REPLACE INTO entries VALUES (?, coalesce(?, x''))");
    for (const CopyPage::Row& row : page.entries) {
        if (const auto start = is_pack(row.bytes) ? start_of_pack(row.bytes) : std::nullopt) {
            sql::Statement(database, "DELETE FROM entries WHERE position BETWEEN ? AND ?").run(*start, row.key);
            connection_->packs.insert(*start);
        }
        insert.run(row.key, view(row.bytes));
    }
    if (page.next) return;
    sql::Statement put_note(database, "INSERT INTO notes VALUES (?, coalesce(?, x''))");
    for (const CopyPage::Note& note : page.notes) {
        std::optional<Segment> segment = listed_segment(note.name, note.bytes);
        const bool was_packed_later = segment && segment->form.is_packed && !connection_->packs.contains(segment->from);
        if (was_packed_later) segment->form.is_packed = false;
        put_note.run(note.name, ByteView(was_packed_later ? to_note(*segment) : note.bytes));
    }
    database.execute(fmt::format("PRAGMA user_version = {}; COMMIT;", page.version));
}

void DiskReader::copy_to(const fs::path& to) {
    create_directories(to);
    erase_disk(to);
    sql::Database copy(file_in(to), sql::Database::Access::write);
    connection_->database.copy_to(copy);
}

void check_store(const fs::path& folder) { has_store(folder); }

StoreContents read_contents(const fs::path& folder) {
    if (!has_store(folder)) return {};
    const sql::Database database(file_in(folder), sql::Database::Access::read);
    return {end_of(database), notes_in(database)};
}

bool read_back(const fs::path& folder, const std::function<void(FlowId, Serial, const Payload&)>& visit) {
    if (!has_store(folder)) return true;
    bool sound = true;
    const bool readable =
        DiskReader(folder).for_each_entry([&](ByteView entry) { sound &= for_each_stored_message(entry, visit); });
    return (readable && sound) || is_mended(folder);
}

FlowNames stored_flow_names(const fs::path& folder) {
    const auto note = has_store(folder) ? DiskReader(folder).note(flow_names_note) : std::nullopt;
    return note ? flow_names_in(*note) : FlowNames{};
}

void copy_disk(const fs::path& from, const fs::path& to) {
    if (has_store(from)) {
        DiskReader(from).copy_to(to);
    } else {
        erase_disk(to);
    }
}

void erase_disk(const fs::path& folder) {
    for (const char* ending : file_endings) remove(file_in(folder, ending));
}

}  // namespace punctual
