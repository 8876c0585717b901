#include "punctual/mesh/link/repeats.hpp"

#include <algorithm>

#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t most_owed_repeats = 8;
/// The first acknowledgement may be lost.
constexpr int tellings_of_a_gap = 2;

}  // namespace

void OwedGaps::add(Instant now, const FrameGap& gap) {
    if (owed_.size() == most_owed_repeats) owed_.erase(owed_.begin());
    // Every device with a flow sends again by then.
    owed_.push_back({gap, now + timing::missed_heartbeat});
}

void OwedGaps::on_told(const FrameGap& gap) {
    for (Owed& owed : owed_) owed.tellings += owed.gap == gap ? 1 : 0;
}

std::optional<FrameGap> OwedGaps::next(Instant now) {
    std::erase_if(owed_, [&](const Owed& owed) { return now > owed.until || owed.tellings >= tellings_of_a_gap; });
    return owed_.empty() ? std::nullopt : std::optional(owed_.back().gap);
}

void SentMessages::add(const Sent& sent) {
    if (sent_.size() == capacity_) sent_.erase(sent_.begin());
    sent_.push_back(sent);
}

void SentMessages::trim(Instant now, std::size_t most) {
    std::erase_if(sent_, [&](const Sent& sent) { return sent.message.expires <= now; });
    sent_.erase(sent_.begin(), sent_.end() - static_cast<std::ptrdiff_t>(std::min(most, sent_.size())));
}

std::vector<SentMessages::Sent> SentMessages::take(Instant now, Address neighbour, const FrameGap& gap) {
    trim(now, sent_.size());
    const auto was_missed = [&](const Sent& sent) { return sent.to == neighbour && gap.contains(sent.frame); };
    std::vector<Sent> missed;
    std::ranges::copy_if(sent_, std::back_inserter(missed), was_missed);
    std::erase_if(sent_, was_missed);
    return missed;
}

}  // namespace punctual::mesh
