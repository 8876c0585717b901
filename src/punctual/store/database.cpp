#include "punctual/store/database.hpp"

#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>

#include <cerrno>
#include <vector>

#include "punctual/store/mapped_index.hpp"

namespace punctual::sql {
namespace {

constexpr int busy_timeout_ms = 2000;

std::string describe(sqlite3* connection) {
    const char* file = sqlite3_db_filename(connection, "main");
    return file != nullptr ? fmt::format("{}: {}", file, sqlite3_errmsg(connection)) : sqlite3_errmsg(connection);
}

/// A statement reports EIO as SQLITE_CORRUPT. Each file remembers its last error.
bool has_met_io_error(sqlite3* connection) {
    for (const int which : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
        sqlite3_file* file = nullptr;
        int error = 0;
        sqlite3_file_control(connection, "main", which, static_cast<void*>(&file));
        if (file != nullptr && file->pMethods != nullptr)
            file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &error);
        if (error == EIO) return true;
    }
    return false;
}

bool is_unreadable(sqlite3* connection) { return sqlite3_extended_errcode(connection) == SQLITE_IOERR_CORRUPTFS; }

bool has_file(std::filesystem::path file, const char* ending) { return access(file.concat(ending).c_str(), F_OK) == 0; }

/// A file that no program has open, in a folder where SQLite can't make the index of its log.
bool is_frozen(const std::filesystem::path& file) {
    return !has_file(file, "-shm") && access(file.parent_path().c_str(), W_OK) != 0;
}

/// Every byte of the name is escaped, so none is taken for the URI's own.
std::string as_immutable(const std::filesystem::path& file) {
    return fmt::format("file:%{:02x}?immutable=1",
                       fmt::join(std::vector<std::uint8_t>(file.native().begin(), file.native().end()), "%"));
}

}  // namespace

Error::Error(sqlite3* connection)
    : std::runtime_error(describe(connection)),
      damage_(sqlite3_errcode(connection) == SQLITE_CORRUPT || sqlite3_errcode(connection) == SQLITE_NOTADB ||
              is_unreadable(connection)),
      may_pass_(is_unreadable(connection) || has_met_io_error(connection)) {}

Database::Database(const std::filesystem::path& file, Access access) : connection_(nullptr, sqlite3_close_v2) {
    const int flags = access == Access::read ? SQLITE_OPEN_READONLY : SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
    sqlite3* opened = nullptr;
    // An absolute path can't be taken for a URI.
    const std::filesystem::path path = absolute(file);
    const bool frozen = access == Access::read && is_frozen(path);
    const std::string name = frozen && !has_file(path, "-wal") ? as_immutable(path) : path.string();
    const int status = sqlite3_open_v2(name.c_str(), &opened, flags | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_URI,
                                       frozen ? "unix-none" : nullptr);
    connection_.reset(opened);
    if (status != SQLITE_OK && is_unreadable(opened)) throw Error(opened);
    if (status != SQLITE_OK) throw std::runtime_error(fmt::format("{}: {}", file.string(), sqlite3_errstr(status)));
    sqlite3_busy_timeout(opened, busy_timeout_ms);
    if (frozen) {
        // SQLite then keeps the index in its own memory.
        execute("PRAGMA locking_mode = EXCLUSIVE");
        return;
    }
    sqlite3_file* main_file = nullptr;
    sqlite3_file_control(opened, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&main_file));
    guard_mapped_index(*main_file);
}

void Database::execute(const std::string& statements) {
    if (sqlite3_exec(handle(), statements.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) throw Error(handle());
}

void Database::roll_back() noexcept {
    if (sqlite3_get_autocommit(handle()) == 0) sqlite3_exec(handle(), "ROLLBACK", nullptr, nullptr, nullptr);
}

bool Database::allot(File file, std::uint64_t bytes, int step) {
    sqlite3_file* opened = nullptr;
    const int which = file == File::database ? SQLITE_FCNTL_FILE_POINTER : SQLITE_FCNTL_JOURNAL_POINTER;
    sqlite3_file_control(handle(), "main", which, static_cast<void*>(&opened));
    if (opened == nullptr || opened->pMethods == nullptr) return false;
    // The hint is ignored without a chunk size.
    auto size = static_cast<sqlite3_int64>(bytes);
    return opened->pMethods->xFileControl(opened, SQLITE_FCNTL_CHUNK_SIZE, &step) == SQLITE_OK &&
           opened->pMethods->xFileControl(opened, SQLITE_FCNTL_SIZE_HINT, &size) == SQLITE_OK;
}

void Database::never_shrink() {
    sqlite3_file* opened = nullptr;
    sqlite3_file_control(handle(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&opened));
    // SQLite has no setting for this, so the file gets a copy of its methods that lacks the one.
    static const sqlite3_io_methods methods = [&] {
        sqlite3_io_methods copy = *opened->pMethods;
        copy.xTruncate = [](sqlite3_file* /*file*/, sqlite3_int64 /*size*/) { return SQLITE_OK; };
        return copy;
    }();
    opened->pMethods = &methods;
}

void Database::checkpoint() noexcept { sqlite3_wal_checkpoint(handle(), nullptr); }

void Database::after_commits(std::function<void(std::uint64_t log_pages)> hook) {
    after_commit_ = std::move(hook);
    const auto call = [](void* database, sqlite3* /*connection*/, const char* /*name*/, int log_pages) {
        static_cast<Database*>(database)->after_commit_(static_cast<std::uint64_t>(log_pages));
        return SQLITE_OK;
    };
    sqlite3_wal_hook(handle(), call, this);
}

void Database::copy_to(Database& to) const {
    sqlite3_backup* backup = sqlite3_backup_init(to.handle(), "main", handle(), "main");
    if (backup == nullptr) throw Error(to.handle());
    const int status = sqlite3_backup_step(backup, -1);
    if (sqlite3_backup_finish(backup) != SQLITE_OK || status != SQLITE_DONE) throw Error(to.handle());
}

Statement::Statement(const Database& database, const char* text) : statement_(nullptr, sqlite3_finalize) {
    sqlite3_stmt* prepared = nullptr;
    if (sqlite3_prepare_v2(database.handle(), text, -1, &prepared, nullptr) != SQLITE_OK) {
        throw Error(database.handle());
    }
    statement_.reset(prepared);
}

Statement::Reset::~Reset() {
    sqlite3_reset(statement.statement_.get());
    sqlite3_clear_bindings(statement.statement_.get());
}

void Statement::bind(int place, std::uint64_t value) {
    expect_ok(sqlite3_bind_int64(statement_.get(), place, static_cast<sqlite3_int64>(value)));
}

void Statement::bind(int place, ByteView value) {
    expect_ok(sqlite3_bind_blob64(statement_.get(), place, value.data(), value.size(), SQLITE_STATIC));
}

void Statement::bind(int place, const std::string& value) {
    expect_ok(sqlite3_bind_text64(statement_.get(), place, value.data(), value.size(), SQLITE_STATIC, SQLITE_UTF8));
}

void Statement::expect_ok(int status) const {
    if (status != SQLITE_OK) throw Error(sqlite3_db_handle(statement_.get()));
}

bool Statement::step() {
    const int status = sqlite3_step(statement_.get());
    if (status != SQLITE_ROW && status != SQLITE_DONE) expect_ok(status);
    return status == SQLITE_ROW;
}

std::uint64_t Statement::number_at(int column) const {
    return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

ByteView Statement::bytes_at(int column) const {
    // In this order, since the first call may convert the value.
    const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column));
    return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

}  // namespace punctual::sql
