#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "punctual/core/bytes.hpp"

struct sqlite3;
struct sqlite3_stmt;

// Ownership and errors for the little of SQLite that the store uses.
namespace punctual::sql {

class Error : public std::runtime_error {
public:
    explicit Error(sqlite3* connection);
    /// The file is not a sound database, as opposed to being out of reach or out of room.
    [[nodiscard]] bool is_damage() const { return damage_; }
    /// It may only seem so, since the disk has failed a read or a write.
    [[nodiscard]] bool may_pass() const { return may_pass_; }

private:
    bool damage_;
    bool may_pass_;
};

/// For one thread at a time. Every failure throws an Error.
class Database {
public:
    enum class Access : std::uint8_t { read, write };
    enum class File : std::uint8_t { database, write_ahead_log };

    Database(const std::filesystem::path& file, Access access);
    void execute(const std::string& statements);
    /// Ends a transaction without its changes, if SQLite has not done so already.
    void roll_back() noexcept;
    /// Has the file system allot that many bytes to the file now, in steps of `step`. False if it won't.
    [[nodiscard]] bool allot(File file, std::uint64_t bytes, int step);
    /// From now on no checkpoint cuts the database's file, which would free the blocks reserved beyond its end.
    void never_shrink();
    /// Copies the write-ahead log into the database, so that the next transaction writes it from its start.
    void checkpoint() noexcept;
    /// In place of SQLite's own checkpoints, calls this with the log's length. The database must not move afterwards.
    void after_commits(std::function<void(std::uint64_t log_pages)> hook);
    /// Replaces all of `to` with the pages of one instant. Unlike VACUUM, it is not stopped by damage in them.
    void copy_to(Database& to) const;
    [[nodiscard]] sqlite3* handle() const { return connection_.get(); }

private:
    std::function<void(std::uint64_t)> after_commit_;
    std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
};

class Statement {
public:
    Statement(const Database& database, const char* text);

    /// Calls `visit` for each row of the result, which it reads with the accessors below, until it returns false.
    void for_each_while(auto&& visit, const auto&... parameters) {
        const Reset reset{*this};
        [[maybe_unused]] int place = 0;
        (bind(++place, parameters), ...);
        while (step() && visit(*this)) continue;
    }
    void for_each(auto&& visit, const auto&... parameters) {
        const auto visit_all = [&](const Statement& row) {
            visit(row);
            return true;
        };
        for_each_while(visit_all, parameters...);
    }
    void run(const auto&... parameters) {
        for_each([](const Statement& /*row*/) {}, parameters...);
    }
    /// The first column of the last row, or 0.
    std::uint64_t number(const auto&... parameters) {
        std::uint64_t result = 0;
        for_each([&](const Statement& row) { result = row.number_at(0); }, parameters...);
        return result;
    }

    [[nodiscard]] std::uint64_t number_at(int column) const;
    [[nodiscard]] ByteView bytes_at(int column) const;

private:
    struct Reset {
        Statement& statement;
        ~Reset();
    };

    void bind(int place, std::uint64_t value);
    void bind(int place, ByteView value);
    void bind(int place, const std::string& value);
    void expect_ok(int status) const;
    bool step();

    std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

}  // namespace punctual::sql
