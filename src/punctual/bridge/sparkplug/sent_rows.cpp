#include "punctual/bridge/sparkplug/sent_rows.hpp"

#include <utility>

namespace punctual::bridge::sparkplug {

bool SentRows::add(const Bookmark::Series& series, Serial serial) {
    NumberSet& sent = now_.beyond[series];
    if (sent.contains(serial)) return false;
    sent.add(serial);
    added_[series].add(serial);
    return true;
}

bool SentRows::has(const HistoryRow& row) const {
    const auto sent = now_.beyond.find(series_of(row));
    return sent != now_.beyond.end() && sent->second.contains(row.serial);
}

void SentRows::remove(const std::map<Bookmark::Series, NumberSet>& rows) {
    for (const auto& [series, serials] : rows) {
        const auto sent = now_.beyond.find(series);
        if (sent == now_.beyond.end()) continue;
        sent->second.remove(serials);
        if (sent->second.empty()) now_.beyond.erase(sent);
    }
}

void SentRows::confirm(Instant now) {
    added_.clear();
    std::map<Bookmark::Series, NumberSet> behind;
    for (HistoryPage& page : std::exchange(passed_, {})) {
        for (const HistoryRow& row : page.rows) behind[series_of(row)].add(row.serial);
        now_.cursor = std::move(page.cursor);
    }
    remove(behind);
    if (memory_ > 0s && earlier_.back().first <= now - 1s) earlier_.emplace_back(now, now_);
    while (earlier_.size() > 1 && earlier_[1].first <= now - memory_) earlier_.pop_front();
}

void SentRows::take_back() {
    remove(std::exchange(added_, {}));
    passed_.clear();
}

void SentRows::rewind(Bookmark to) {
    take_back();
    now_ = std::move(to);
    earlier_ = {{Instant::min(), now_}};
}

}  // namespace punctual::bridge::sparkplug
