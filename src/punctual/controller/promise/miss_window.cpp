#include "punctual/controller/promise/miss_window.hpp"

#include <algorithm>

#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {

MissWindow::MissWindow(const std::vector<std::uint16_t>& ages, std::int64_t later) {
    for (const std::uint16_t age : ages) positions_.push_back(-age);
    std::ranges::sort(positions_);
    add(later, 0);
}

void MissWindow::add(std::int64_t messages, std::int64_t misses) {
    position_ += messages;
    const std::int64_t oldest = position_ - (window_messages - 2);
    if (!positions_.empty() && positions_.front() < oldest)
        positions_.erase(positions_.begin(), std::ranges::lower_bound(positions_, oldest));
    if (misses == 0) return;
    positions_.insert(positions_.end(), std::min(misses, window_messages), position_);
    if (std::ssize(positions_) > window_messages)
        positions_.erase(positions_.begin(), positions_.end() - window_messages);
}

std::vector<std::uint16_t> MissWindow::ages() const {
    std::vector<std::uint16_t> ages;
    ages.reserve(positions_.size());
    for (const std::int64_t position : positions_) ages.push_back(static_cast<std::uint16_t>(position_ - position));
    return ages;
}

void MissWindow::merge(const MissWindow& other) {
    std::vector<std::uint16_t> more = ages();
    std::vector<std::uint16_t> fewer = other.ages();
    if (more.size() < fewer.size()) more.swap(fewer);
    std::transform(fewer.rbegin(), fewer.rend(), more.rbegin(), more.rbegin(),
                   [](std::uint16_t a, std::uint16_t b) { return std::min(a, b); });
    positions_.clear();
    for (const std::uint16_t age : more) positions_.push_back(position_ - age);
}

}  // namespace punctual::control
