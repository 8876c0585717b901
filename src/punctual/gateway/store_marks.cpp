#include "punctual/gateway/store_marks.hpp"

namespace punctual {
namespace {

constexpr const char* starts_note = "starts";
constexpr const char* witnessed_note = "witnessed";
// A start every night for over 40 years. An older mark proves nothing.
constexpr std::size_t most_starts = 16'384;

}  // namespace

StoreMarks::StoreMarks(std::uint64_t life, const Notes& notes, BatchLog& log)
    : log_(log), starts_(find_note<Starts>(notes, starts_note).value_or(Starts{})) {
    // A torn last entry is a power cut's doing, unless it is known to have been synced.
    const std::uint64_t torn = log.ended_torn() ? 1 : 0;
    fell_short_ = log.end() - torn < std::exchange(starts_.closed_at, 0);
    if (!starts_.list.empty()) starts_.list.back().progress = log.progress() - torn;
    if (starts_.list.size() >= most_starts) {
        starts_.list.erase(starts_.list.begin());
        ++starts_.first;
    }
    starts_.list.push_back({life});
    log_.set_note(starts_note, to_note(starts_));
    const auto seen = find_note<std::vector<wire::StoreMark>>(notes, witnessed_note);
    for (const wire::StoreMark& mark : seen.value_or(std::vector<wire::StoreMark>{})) witnessed_[mark.address] = mark;
}

bool StoreMarks::saved() const { return log_.has_saved(starts_note); }

wire::StoreMark StoreMarks::own(wire::StoreId store, Address address) const {
    return {store, starts_.first + starts_.list.size() - 1, log_.progress(), life(), address};
}

bool StoreMarks::accounts_for(const wire::StoreMark& mark) const {
    if (mark.start < starts_.first || mark.life == life()) return true;
    if (mark.start - starts_.first >= starts_.list.size()) return false;
    const Start& start = starts_.list[mark.start - starts_.first];
    return start.life == mark.life && start.progress >= mark.progress;
}

void StoreMarks::close() {
    starts_.closed_at = log_.end();
    log_.set_note(starts_note, to_note(starts_));
}

void StoreMarks::witness(const wire::StoreMark& mark, const std::optional<wire::StoreMark>& checked) {
    const auto [place, is_first] = witnessed_.try_emplace(mark.address, mark);
    wire::StoreMark& kept = place->second;
    const bool has_moved_on = kept.store != mark.store || kept.progress != mark.progress;
    if (!is_first && !(kept.life == mark.life ? has_moved_on : kept == checked)) return;
    kept = mark;
    std::vector<wire::StoreMark> all;
    all.reserve(witnessed_.size());
    for (const auto& [address, each] : witnessed_) all.push_back(each);
    log_.set_passing_note(witnessed_note, to_note(all));
}

}  // namespace punctual
