#include "punctual/store/sqlite_disk.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <limits>
#include <thread>
#include <utility>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/gateway/stored_messages.hpp"
#include "punctual/store/flow_index.hpp"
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
constexpr const char* file_name = "store.sqlite";
constexpr const char* probe_name = "probe";
constexpr const char* emptied_note = "emptied-to";
// The log first: one that was left beside a different database would be played into it.
constexpr std::array file_endings{"-wal", "-shm", "-journal", ""};

// Positions only grow, so each insert touches the last leaf alone.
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

struct Failure {
    std::string text;
    bool damage = false;
    bool may_pass = false;
};

}  // namespace

struct DiskWriter::Connection {
    enum class Chores : std::uint8_t { none, trim, trim_and_index };

    explicit Connection(const fs::path& folder)
        : database(open_for_writing(folder)), room(database, file_in(folder), blocks) {}

    /// One transaction. The chores are the trim and the index, which touch old pages.
    std::optional<Failure> attempt(const StoreWrite& write, Chores chores) {
        const LogPosition new_end = end + (write.entry.empty() ? 0 : 1);
        try {
            begin.run();
            // With the first change, so that an earlier release never meets what it can't read.
            if (!stamped) database.execute(version_stamp());
            if (chores != Chores::none && write.trim_from < write.trim_to && new_end > 0) {
                // The last entry stays, since it is what tells the next start where the log ends.
                trim.run(write.trim_from, std::min(write.trim_to, new_end - 1));
                if (chores == Chores::trim_and_index) index.trim(write.trim_from, std::min(write.trim_to, new_end));
            }
            if (!write.entry.empty()) append.run(end, view(write.entry));
            for (const auto& [name, bytes] : write.notes) {
                if (bytes.empty()) {
                    remove_note.run(name);
                } else {
                    put_note.run(name, view(bytes));
                }
            }
            if (chores == Chores::trim_and_index) index.write_some();
            room.secure(write.reserve);
            commit.run();
        } catch (const std::runtime_error& error) {
            database.roll_back();
            index.abandon();
            const auto* of_sqlite = dynamic_cast<const sql::Error*>(&error);
            if (of_sqlite == nullptr) return Failure{error.what()};
            return Failure{error.what(), of_sqlite->is_damage(), of_sqlite->may_pass()};
        }
        stamped = true;
        if (!write.entry.empty()) index.add(end, write.entry);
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

    net::Descriptor blocks;
    sql::Database database;
    Room room;
    sql::Statement begin{database, "BEGIN IMMEDIATE"};
    sql::Statement commit{database, "COMMIT"};
    sql::Statement append{database, "INSERT OR REPLACE INTO entries VALUES (?, ?)"};
    sql::Statement trim{database, "DELETE FROM entries WHERE position >= ? AND position < ?"};
    sql::Statement put_note{database, "INSERT INTO notes VALUES (?1, ?2) ON CONFLICT DO UPDATE SET bytes = ?2"};
    sql::Statement remove_note{database, "DELETE FROM notes WHERE name = ?"};
    FlowIndexWriter index{database};
    LogPosition end = end_of(database);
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

std::optional<std::string> DiskWriter::write(const StoreWrite& write) {
    if (spoilt_) return "its store is damaged, and has yet to be replaced";
    using Chores = Connection::Chores;
    std::optional<Failure> failure = connection_->attempt(write, Chores::trim_and_index);
    if (failure && !failure->damage) {
        // The write-ahead log may have had no room to grow.
        connection_->database.checkpoint();
        failure = connection_->attempt(write, Chores::trim_and_index);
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
    // An entry that holds nothing marks where the log ends.
    Buffer mark = blank_record();
    seal_record(mark);
    fresh->end = std::max<LogPosition>(kept.end, 1) - 1;
    const auto failure =
        fresh->attempt({kept.end > 0 ? mark : Buffer{}, kept.notes}, Connection::Chores::trim_and_index);
    if (failure) throw std::runtime_error(failure->text);
    connection_ = std::move(fresh);
    spoilt_.reset();
    moved_ = false;
}

struct DiskReader::Connection {
    explicit Connection(const fs::path& folder) : database(file_in(folder), sql::Database::Access::read) {}

    /// Visits every entry of the range that can be read, until `visit` returns false. False if it had to pass over
    /// damage.
    bool scan(LogPosition from, LogPosition to, const std::function<bool(LogPosition, ByteView)>& visit) {
        const auto take = [&](const sql::Statement& row) {
            from = std::max(from, row.number_at(0)) + 1;
            return visit(row.number_at(0), row.bytes_at(1));
        };
        for (bool whole = true;; whole = false) {
            try {
                if (from < to) select.for_each_while(take, from, to);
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
            select.run(position, position + 1);
            return true;
        } catch (const sql::Error&) {
            return false;
        }
    }

    /// A damaged index is as good as none.
    std::optional<std::vector<LogPosition>> find(LogPosition position, FlowId flow) {
        try {
            return index.find(position, flow);
        } catch (const sql::Error&) {
            return std::nullopt;
        }
    }

    sql::Database database;
    sql::Statement select{database,
                          "SELECT position, bytes FROM entries WHERE position >= ? AND position < ? ORDER BY 1"};
    FlowIndexReader index{database};
};

DiskReader::DiskReader(const fs::path& folder) : connection_(std::make_unique<Connection>(folder)) {}

DiskReader::~DiskReader() = default;

std::vector<StoreEntry> DiskReader::read(const StoreRead& read) {
    std::vector<StoreEntry> entries;
    const auto take = [&](LogPosition position, ByteView bytes) {
        entries.push_back({position, {bytes.begin(), bytes.end()}});
        return true;
    };
    bool whole = true;
    for (LogPosition from = read.from, to = 0; from < read.to; from = to) {
        to = std::min(read.to, from - from % index_block_entries + index_block_entries);
        const auto positions = read.flow ? connection_->find(from, *read.flow) : std::nullopt;
        if (!positions) {
            const std::size_t before = entries.size();
            connection_->scan(from, to, take);
            whole &= entries.size() - before == to - from;
            continue;
        }
        for (const LogPosition position : *positions) {
            if (position < from || position >= to) continue;
            const std::size_t before = entries.size();
            connection_->scan(position, position + 1, take);
            whole &= entries.size() > before;
        }
    }
    // With a flow, the gateway can't tell by counting that something is missing. An entry with no bytes tells it.
    if (!whole && read.flow) entries.push_back({read.to - 1, {}});
    return entries;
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
        for (const Buffer& entry : page) visit(entry);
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
    const auto take = [&](std::vector<CopyPage::Row>& rows, std::uint64_t& next, std::uint64_t key, ByteView bytes) {
        rows.push_back({key, {bytes.begin(), bytes.end()}});
        next = std::max(next, key) + 1;
        page_bytes += sizeof(key) + bytes.size();
        return page_bytes < copy_page_bytes;
    };
    connection_->scan(from.entry, connection_->end(),
                      std::bind_front(take, std::ref(page.entries), std::ref(from.entry)));
    try {
        const auto take_index = [&](const sql::Statement& row) {
            return take(page.index, from.index_key, row.number_at(0), row.bytes_at(1));
        };
        if (page_bytes < copy_page_bytes) {
            sql::Statement(database, "SELECT key, offsets FROM flow_index WHERE key >= ? ORDER BY 1")
                .for_each_while(take_index, std::uint64_t{from.index_key});
        }
    } catch (const sql::Error& error) {
        // A damaged index is as good as none.
        if (!error.is_damage()) throw;
    }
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
};

DiskCopy::DiskCopy(const fs::path& folder) {
    net::make_private_folder(folder);
    erase_disk(folder);
    connection_ = std::make_unique<Connection>(Connection{{file_in(folder), sql::Database::Access::write}});
    connection_->database.execute(
        fmt::format("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN; {}", schema));
}

DiskCopy::~DiskCopy() = default;

void DiskCopy::add(const CopyPage& page) {
    sql::Database& database = connection_->database;
    for (const auto& [table, rows] : {std::pair{"entries", &page.entries}, {"flow_index", &page.index}}) {
        sql::Statement insert(database,
                              fmt::format("INSERT OR REPLACE INTO {} VALUES (?, coalesce(?, x''))", table).c_str());
        for (const CopyPage::Row& row : *rows) insert.run(row.key, view(row.bytes));
    }
    if (page.next) return;
    sql::Statement insert(database, "INSERT INTO notes VALUES (?, coalesce(?, x''))");
    for (const CopyPage::Note& note : page.notes) insert.run(note.name, view(note.bytes));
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
