#include "punctual/mesh/join/notice_repeater.hpp"

namespace punctual::mesh {
namespace {

/// In cycles. A crowd breaks links for less, and parcels that contend would only add to it.
constexpr int silence = 10;
/// In a larger crowd each announcement breaks further links, until every node has made its own.
constexpr double most_caution_to_announce = 2;
constexpr int cycles_to_tell = 15;
/// In cycles. Earlier calls are from neighbours that have the notice, and want this node's clock.
constexpr int clock_calls_end = 30;

}  // namespace

void NoticeRepeater::on_call(Instant now, Address caller) {
    if (now >= noticed_at_ + clock_calls_end * state_.timing.cycle()) tell(now, caller);
}

void NoticeRepeater::on_notice(Instant now, const Parcel& notice) {
    noticed_at_ = now;
    notice_ = notice;
    epoch_ = state_.last_epoch;
    told_.clear();
    has_announced_ = false;
}

void NoticeRepeater::announce(Instant now) {
    if (std::exchange(has_announced_, true)) return;
    beacons_.announce(now);
    state_.wakeup = now;
}

void NoticeRepeater::on_sent(Instant now, const Parcel& parcel) {
    if (notice_ && parcel.sealed == notice_->sealed && state_.runner.active() != nullptr &&
        state_.planned_link(parcel.device) == nullptr)
        announce(now);
}

void NoticeRepeater::tell(Instant now, Address neighbour) {
    if (!notice_ || !state_.synced || told_.size() == told_.capacity() || std::ranges::count(told_, neighbour) > 0)
        return;
    told_.push_back(neighbour);
    Parcel parcel = *notice_;
    parcel.device = neighbour;
    parcel.useless_at = state_.network(now) + cycles_to_tell * state_.timing.cycle();
    parcels_.send(now, parcel);
}

void NoticeRepeater::run(Instant now) {
    if (!notice_) return;
    if (!state_.synced || state_.last_epoch != epoch_ || state_.network(now) >= notice_->useless_at)
        return notice_.reset();
    for (const BrokenLink& broken : state_.runner.broken_links()) {
        const Link* link = state_.planned_link(broken.neighbour);
        if (link != nullptr && !link->gateway &&
            broken.silent_since <= now - scaled(silence * state_.timing.cycle(), state_.caution())) {
            tell(now, broken.neighbour);
            if (state_.caution() < most_caution_to_announce) announce(now);
        }
    }
}

}  // namespace punctual::mesh
