#pragma once

#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>

#include "punctual/cli/followed_file.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::cli {

/// Some of an area's rows, as text.
struct HistoryLines {
    std::string text;
    std::vector<std::pair<UtcTime, std::size_t>> ends;  ///< Each row's time, and where its line ends.
    std::optional<HistoryCursor> cursor;                ///< After the last row.
    std::vector<HistoryGap> gaps;
};

/// Takes lines from a thread for each area, and writes them to the standard output on the loop's.
/// An export's rows are merged in order of time. A follower's go out as they come, so that no area delays another.
class HistoryWriter {
public:
    /// A follower's `cursors` are where all areas start. Its rows go to the `file`, if there is one.
    HistoryWriter(net::Loop& loop, const HistoryLayout& layout, const std::vector<std::string>& areas,
                  HistoryCursors cursors, FollowedFile* file);

    /// Waits while several of that area's are unwritten.
    void add(std::size_t area, HistoryLines lines);
    /// The loop throws the error, if there is one.
    void end(std::size_t area, const std::exception_ptr& error);
    /// No `add` waits any more.
    void close();

    [[nodiscard]] bool has_ended() const { return has_ended_; }
    [[nodiscard]] bool was_complete() const { return was_complete_; }

private:
    struct Area {
        std::string name;
        std::deque<HistoryLines> waiting;  ///< These two are shared with the area's thread.
        bool has_ended = false;
        HistoryLines writing;
        std::size_t next_row = 0;
        std::set<std::string> told;  ///< The reasons of its gaps. A follower forgets those that have ended.
    };

    /// Moves on to the next lines that wait, if any do.
    bool take_lines(Area& area);
    /// Returns whether the area has a row to write.
    bool has_row(Area& area);
    [[nodiscard]] bool is_over(const Area& area);
    void tell(Area& area, const std::vector<HistoryGap>& gaps);
    void write_as_they_come();
    void write_in_order();
    void write_waiting();

    net::Loop& loop_;
    HistoryLayout layout_;
    HistoryCursors cursors_;
    FollowedFile* file_;
    std::vector<Area> areas_;
    std::mutex mutex_;
    std::condition_variable has_room_;
    bool is_closed_ = false;
    bool has_ended_ = false;
    bool was_complete_ = true;
};

/// In one call of the system where that can be. Throws std::system_error.
void write_out(std::string_view text, int file = STDOUT_FILENO);

}  // namespace punctual::cli
