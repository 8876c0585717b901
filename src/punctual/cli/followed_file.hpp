#pragma once

#include "punctual/cli/history_cursors.hpp"
#include "punctual/cli/history_table.hpp"
#include "punctual/net/files.hpp"

namespace punctual::cli {

/// The file of `--append`. Its last cursor says how far it has come. FILE.cursor beside it knows that too, for when the
/// file has no row yet or has been rotated, and for the time since its last row.
class FollowedFile {
public:
    /// Opens and locks it, and cuts off any rows after its last cursor, which will come again. `subject` stands for the
    /// options that choose the rows. Throws BadInput, having changed nothing, if the file has other contents or another
    /// process is writing it. `after` is the option's cursor, or empty. FILE.cursor gives way to one that it has not
    /// seen.
    FollowedFile(std::filesystem::path path, const HistoryLayout& layout, std::string subject, std::string after);

    /// Where to go on from. None if nothing has been followed into it.
    [[nodiscard]] const HistoryCursors& cursors() const { return cursors_; }
    /// The time of the first row that was cut off, if no cursor was before it.
    [[nodiscard]] std::optional<UtcTime> first_cut_off() const { return first_cut_off_; }
    /// The last of the `lines`, if there are any, has those cursors. They go to the file that has the name now.
    void append(std::string_view lines, const HistoryCursors& cursors);

private:
    void open();
    [[nodiscard]] bool is_as_left() const;
    void keep_place(bool begins_first_page) const;

    std::filesystem::path path_;
    std::filesystem::path cursor_path_;
    HistoryLayout layout_;
    std::string subject_;
    std::string after_;
    net::Descriptor file_;
    std::uint64_t size_ = 0;
    std::string last_written_;  ///< The cursor of the last row, whichever file has that now.
    HistoryCursors cursors_;
    std::optional<UtcTime> first_cut_off_;
};

}  // namespace punctual::cli
