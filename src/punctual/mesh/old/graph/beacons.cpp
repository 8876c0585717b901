#include "punctual/mesh/old/graph/beacons.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

constexpr Duration first_gap = 1200ms;
constexpr double gap_growth = 4.5;
constexpr Duration longest_gap = 300s;
/// A node that has a route announces it unasked, so an orphan need not ask often.
constexpr Duration longest_search_gap = 3s;
constexpr Duration shortest_repeat_gap = 10s;
/// A sweep that comes this long after the last tells of no change.
constexpr Duration routine_gap = 15s;
constexpr Duration beacon_spacing = 12ms;
/// An orphan is deaf while it asks, so it asks on all channels in one go, and answers wait for that long.
constexpr Duration search_time = 40ms;
constexpr Duration answer_spread = 250ms;
/// Whatever happens, a node sends no more than a sweep's worth of beacons in this time, and saves up only a few.
constexpr Duration ration_time = 2500ms;
constexpr int saved_rations = 5;

}  // namespace

void Beacons::announce(Instant now) {
    searching_ = urgent_ = false;
    gap_ = first_gap;
    next_sweep_ = now + random_.between(0ms, beacon_spacing);
}

void Beacons::announce_loss(Instant now) {
    searching_ = urgent_ = true;
    gap_ = first_gap;
    next_sweep_ = now;
}

void Beacons::leave_to_others(Instant now) {
    if (next_sweep_ > now) return;
    urgent_ = false;
    pending_.reset();
    next_sweep_ = now + random_.between(first_gap, 2 * first_gap);
}

void Beacons::search(Instant now) {
    searching_ = true;
    gap_ = first_gap / 2;
    next_sweep_ = now + random_.between(0ms, first_gap / 4);
}

void Beacons::solicit_once(Instant now) {
    asking_ = true;
    sweep_once(now);
}

void Beacons::alert(Instant now) {
    urgent_ = true;
    sweep_once(now);
}

void Beacons::sweep_once(Instant now) {
    pending_ = channels_;
    only_time_.reset();
    next_beacon_ = now;
}

void Beacons::repeat(Instant now) {
    next_sweep_ = std::min(next_sweep_, std::max(now, swept_at_ + shortest_repeat_gap));
}

void Beacons::put_off(Duration time) {
    if (next_sweep_ > swept_at_ + routine_gap && next_sweep_ < swept_at_ + 2 * longest_gap) next_sweep_ += time;
}

void Beacons::answer(Instant now, Channel channel) {
    only_time_.reset(channel - first_channel);
    add(now, channel);
}

void Beacons::tell_time(Instant now, Channel channel) {
    if (!pending_[channel - first_channel]) only_time_.set(channel - first_channel);
    add(now, channel);
}

void Beacons::add(Instant now, Channel channel) {
    if (pending_.none()) next_beacon_ = now + random_.between(search_time, answer_spread);
    pending_ |= channels_ & ChannelSet().set(channel - first_channel);
}

Instant Beacons::due() const {
    return std::max(pending_.any() ? std::min(next_beacon_, next_sweep_) : next_sweep_, paid_until_);
}

Beacons::Beacon Beacons::take(Instant now) {
    const Duration cost = ration_time / static_cast<int>(channels_.count());
    paid_until_ = std::max(paid_until_, now - saved_rations * ration_time) + cost;
    if (now >= next_sweep_ || pending_.none()) {
        pending_ = channels_;
        only_time_.reset();
        swept_at_ = now;
        cursor_ = random_.below(channel_count);
        next_sweep_ = now + random_.between(gap_ * 2 / 3, gap_ * 4 / 3);
        gap_ = std::min(scaled(gap_, gap_growth), searching_ ? longest_search_gap : longest_gap);
    }
    while (!pending_[cursor_]) cursor_ = (cursor_ + 1) % channel_count;
    pending_.reset(cursor_);
    next_beacon_ = urgent_ || searching_ ? now : now + random_.between(beacon_spacing / 2, beacon_spacing);
    urgent_ = urgent_ && pending_.any();
    asking_ = asking_ && pending_.any();
    return {.channel = static_cast<Channel>(first_channel + cursor_), .only_time = only_time_[cursor_] && !searching_};
}

}  // namespace punctual::mesh::old
