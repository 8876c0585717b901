#include "punctual/cli/history_writer.hpp"

#include <fmt/format.h>
#include <unistd.h>

namespace punctual::cli {
namespace {

constexpr std::size_t most_waiting = 4;
constexpr std::size_t bytes_at_a_time = std::size_t{1} << 20;

}  // namespace

void write_out(std::string_view text, int file) {
    while (!text.empty()) {
        const ssize_t written = write(file, text.data(), text.size());
        net::require_success(written >= 0 || errno == EINTR, "writing the rows");
        text.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(written, 0)));
    }
}

HistoryWriter::HistoryWriter(net::Loop& loop, const HistoryLayout& layout, const std::vector<std::string>& areas,
                             HistoryCursors cursors, FollowedFile* file)
    : loop_(loop), layout_(layout), cursors_(std::move(cursors)), file_(file) {
    for (const std::string& name : areas) areas_.push_back({name});
}

void HistoryWriter::add(std::size_t area, HistoryLines lines) {
    std::unique_lock lock(mutex_);
    has_room_.wait(lock, [&] { return is_closed_ || areas_[area].waiting.size() < most_waiting; });
    areas_[area].waiting.push_back(std::move(lines));
    loop_.post([this] { write_waiting(); });
}

void HistoryWriter::end(std::size_t area, const std::exception_ptr& error) {
    const std::scoped_lock lock(mutex_);
    areas_[area].has_ended = !error;
    loop_.post([this, error] {
        write_waiting();
        if (error) std::rethrow_exception(error);
    });
}

void HistoryWriter::close() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    has_room_.notify_all();
}

bool HistoryWriter::take_lines(Area& area) {
    std::unique_lock lock(mutex_);
    if (area.waiting.empty()) return false;
    area.writing = std::move(area.waiting.front());
    area.waiting.pop_front();
    area.next_row = 0;
    has_room_.notify_all();
    lock.unlock();
    tell(area, area.writing.gaps);
    return true;
}

bool HistoryWriter::has_row(Area& area) {
    while (area.next_row == area.writing.ends.size()) {
        if (!take_lines(area)) return false;
    }
    return true;
}

bool HistoryWriter::is_over(const Area& area) {
    const std::scoped_lock lock(mutex_);
    return area.has_ended && area.waiting.empty() && area.next_row == area.writing.ends.size();
}

void HistoryWriter::tell(Area& area, const std::vector<HistoryGap>& gaps) {
    const std::string subject = area.name.empty() ? "This" : "Area " + area.name;
    for (const HistoryGap& gap : gaps) {
        was_complete_ = false;
        if (area.told.insert(gap.reason).second) fmt::print(stderr, "{} may be incomplete: {}\n", subject, gap.reason);
    }
    if (!layout_.has_cursor) return;
    const auto has_ended = [&](const std::string& reason) {
        return std::ranges::count(gaps, reason, &HistoryGap::reason) == 0;
    };
    if (std::erase_if(area.told, has_ended) > 0 && gaps.empty())
        fmt::print(stderr, "{} is complete from here on.\n", subject);
}

void HistoryWriter::write_as_they_come() {
    for (Area& area : areas_) {
        // Each `add` brings this call once, so one busy area can't keep it from the others.
        if (!take_lines(area) || !area.writing.cursor) continue;
        cursors_[area.name] = *area.writing.cursor;
        if (!area.writing.text.empty()) layout_.add_cursor(area.writing.text, to_text(cursors_));
        file_ != nullptr ? file_->append(area.writing.text, cursors_) : write_out(area.writing.text);
        area.next_row = area.writing.ends.size();
    }
}

void HistoryWriter::write_in_order() {
    std::string text;
    while (true) {
        Area* first = nullptr;
        bool must_wait = false;
        const auto next_time = [](const Area& area) { return area.writing.ends[area.next_row].first; };
        for (Area& area : areas_) {
            if (!has_row(area)) {
                must_wait |= !is_over(area);
            } else if (first == nullptr || next_time(area) < next_time(*first)) {
                first = &area;
            }
        }
        if (must_wait || first == nullptr) return write_out(text);
        const HistoryLines& lines = first->writing;
        const std::size_t begin = first->next_row == 0 ? 0 : lines.ends[first->next_row - 1].second;
        text.append(lines.text, begin, lines.ends[first->next_row++].second - begin);
        if (text.size() < bytes_at_a_time) continue;
        write_out(text);
        text.clear();
    }
}

void HistoryWriter::write_waiting() {
    layout_.has_cursor ? write_as_they_come() : write_in_order();
    has_ended_ = std::ranges::all_of(areas_, [this](const Area& area) { return is_over(area); });
}

}  // namespace punctual::cli
