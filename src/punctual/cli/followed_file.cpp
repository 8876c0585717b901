#include "punctual/cli/followed_file.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "punctual/cli/history_writer.hpp"
#include "punctual/cli/time_text.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/record/file.hpp"

namespace punctual::cli {
namespace {

/// Well over the rows between two cursors.
constexpr std::uint64_t longest_tail = std::uint64_t{128} << 20;
constexpr std::size_t time_letters = std::string_view("2027-01-05T11:25:00.000000Z").size();

/// The lines of FILE.cursor.
struct KeptPlace {
    std::string subject;
    std::string last_written;
    HistoryCursors cursors;
    std::string after;
    std::string first_page;  ///< Empty, unless the file's first rows were being written.
};

std::optional<KeptPlace> kept_place(const std::filesystem::path& path) {
    if (!exists(path)) return std::nullopt;
    std::istringstream lines(net::read_file(path));
    KeptPlace kept;
    std::string cursor;
    for (std::string* line : {&cursor, &kept.last_written, &kept.subject, &kept.after, &kept.first_page})
        std::getline(lines, *line);
    auto cursors = parse_cursors(cursor);
    if (!cursors) throw BadInput(fmt::format("{}: is damaged, or no file of `history --append`", path.string()));
    kept.cursors = std::move(*cursors);
    return kept;
}

std::string read_part(const File& file, std::uint64_t offset, std::size_t bytes) {
    Buffer buffer(bytes);
    const ByteView read = file.read_at(offset, buffer);
    return {read.begin(), read.end()};
}

struct CursorLine {
    std::string line;
    std::uint64_t end = 0;
};

std::optional<CursorLine> last_cursor_in(const File& file, std::uint64_t size, const HistoryLayout& layout) {
    for (std::uint64_t length = 1 << 16; length <= longest_tail; length *= 2) {
        const std::uint64_t offset = size - std::min(size, length);
        const std::string text = read_part(file, offset, size - offset);
        for (std::string_view rest = text; rest.rfind('\n') != std::string_view::npos;) {
            rest = rest.substr(0, rest.rfind('\n'));
            const std::string_view line = rest.substr(rest.rfind('\n') + 1);
            if (parse_cursors(layout.cursor_in(line))) return CursorLine{std::string(line), offset + rest.size() + 1};
        }
        if (offset == 0) break;
    }
    return std::nullopt;
}

std::size_t commas_between_cells(std::string_view line) {
    bool is_quoted = false;
    return std::ranges::count_if(line, [&](char letter) {
        is_quoted ^= letter == '"';
        return letter == ',' && !is_quoted;
    });
}

}  // namespace

FollowedFile::FollowedFile(std::filesystem::path path, const HistoryLayout& layout, std::string subject,
                           std::string after)
    : path_(std::move(path)),
      cursor_path_(path_.string() + ".cursor"),
      layout_(layout),
      subject_(std::move(subject)),
      after_(std::move(after)) {
    try {
        open();
    } catch (const std::system_error& error) {
        throw BadInput(fmt::format("{}: {}", path_.string(), error.code().message()));
    }
}

void FollowedFile::open() {
    file_ = net::Descriptor();
    file_ = net::open_file(path_, O_RDWR | O_CREAT | O_APPEND);
    if (!net::try_lock(file_)) throw BadInput(fmt::format("{}: another process is appending to it", path_.string()));
    net::sync_folder_of(path_);
    const File reader(path_, O_RDONLY);
    const std::uint64_t size = file_size(path_);
    std::optional<KeptPlace> kept = kept_place(cursor_path_);
    if (kept && kept->subject != subject_) kept.reset();

    const std::string heading = layout_.heading();
    const std::string start = layout_.json ? R"({"time":")" : heading;
    const std::string found_start = read_part(reader, 0, start.size());
    const std::optional<CursorLine> last = last_cursor_in(reader, size, layout_);
    // A file that is emptied just before a write gets no heading.
    const bool has_columns =
        start.starts_with(found_start) || (last && !layout_.json && !found_start.starts_with("time,") &&
                                           commas_between_cells(last->line) == commas_between_cells(heading));
    // Without a cursor, JSON may be an export's.
    const bool may_be_torn = !layout_.json || (kept && !kept->first_page.empty());
    const bool is_own = last || size == 0 || (size < longest_tail && may_be_torn);
    if (!has_columns || !is_own) {
        throw BadInput(
            fmt::format("{}: has no cursor of `history --follow` with these columns; name a new file", path_.string()));
    }

    if (kept && after_.empty()) after_ = kept->after;
    if (last) {
        last_written_ = layout_.cursor_in(last->line);
        cursors_ = kept && kept->last_written == last_written_ ? kept->cursors : parse_cursors(last_written_).value();
    } else if (kept && kept->after == after_) {
        cursors_ = kept->cursors;
    } else if (size >= heading.size() + time_letters) {
        first_cut_off_ = parse_time(read_part(reader, heading.size(), time_letters), net::utc_now());
    }
    size_ = last ? last->end : 0;
    if (size_ < size) resize_file(path_, size_);
}

bool FollowedFile::is_as_left() const {
    struct stat opened {};
    struct stat named {};
    return fstat(file_.number(), &opened) == 0 && stat(path_.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
           opened.st_ino == named.st_ino && std::cmp_equal(opened.st_size, size_);
}

void FollowedFile::append(std::string_view lines, const HistoryCursors& cursors) {
    if (!is_as_left()) {
        const std::string reached = to_text(cursors_);
        open();
        if (to_text(cursors_) != reached)
            throw BadInput(fmt::format("{}: another program has changed it. Start again to go on from its last cursor",
                                       path_.string()));
    }
    if (size_ == 0 && !lines.empty()) keep_place(true);
    const std::string heading = size_ == 0 ? layout_.heading() : "";
    for (const std::string_view text : {std::string_view(heading), lines}) {
        write_out(text, file_.number());
        size_ += text.size();
    }
    // FILE.cursor must never be ahead of the rows, whenever the power fails.
    net::require_success(fdatasync(file_.number()) == 0, path_.string());
    cursors_ = cursors;
    if (!lines.empty()) last_written_ = to_text(cursors);
    keep_place(false);
}

void FollowedFile::keep_place(bool begins_first_page) const {
    net::write_private_file(cursor_path_, fmt::format("{}\n{}\n{}\n{}\n{}\n", to_text(cursors_), last_written_,
                                                      subject_, after_, begins_first_page ? "first page" : ""));
}

}  // namespace punctual::cli
