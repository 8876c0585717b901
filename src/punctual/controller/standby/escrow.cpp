#include "punctual/controller/standby/escrow.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

// An answer to an older checkpoint than these is ignored.
constexpr std::size_t most_under_way = 64;

}  // namespace

void Escrow::Cover::lower_to(const Cover& other) {
    if_cut_off = std::min(if_cut_off, other.if_cut_off);
    if_stopped = std::min(if_stopped, other.if_stopped);
    until = std::min(until, other.until);
}

void Escrow::on_sent(std::uint64_t batch, Unsaved open) {
    saved_ = open;
    missed_when_saved_ = missed_;
    if (under_way_.size() == most_under_way) under_way_.erase(under_way_.begin());
    under_way_.push_back({batch, missed_ + open.if_cut_off, missed_ + open.if_stopped, open.until});
    sure_.lower_to(under_way_.back());
}

void Escrow::on_kept(std::uint64_t batch) {
    const auto kept = std::ranges::find(under_way_, batch, &Cover::batch);
    if (kept == under_way_.end()) return;
    sure_ = *kept;
    under_way_.erase(under_way_.begin(), std::next(kept));
    for (const Cover& later : under_way_) sure_.lower_to(later);
}

void Escrow::lapse() {
    sure_ = {};
    under_way_.clear();
}

}  // namespace punctual::control
