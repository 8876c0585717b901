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
    for (std::vector<std::int64_t>* list : {&positions_, &own_}) {
        if (!list->empty() && list->front() < oldest)
            list->erase(list->begin(), std::ranges::lower_bound(*list, oldest));
        if (misses == 0) continue;
        list->insert(list->end(), std::min(misses, window_messages), position_);
        if (std::ssize(*list) > window_messages) list->erase(list->begin(), list->end() - window_messages);
    }
}

void MissWindow::refund(std::int64_t position, std::int64_t misses) {
    for (std::vector<std::int64_t>* list : {&positions_, &own_}) {
        const auto [first, end] = std::equal_range(list->begin(), list->end(), position);
        list->erase(first, first + std::min<std::int64_t>(misses, end - first));
    }
}

MissWindow MissWindow::own_on_top_of(const MissWindow& inherited) const {
    MissWindow both = *this;
    both.positions_ = own_;
    for (const std::uint16_t age : inherited.ages()) both.positions_.push_back(position_ - age);
    std::ranges::sort(both.positions_);
    return both;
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
