#include "punctual/mesh/old/access/calendar.hpp"

namespace punctual::mesh::old {
namespace {

/// Turning to the receiver's channel, assessing it, and turning to send.
constexpr int approach_ticks = 1;
/// A sender waits this long for an acknowledgement to begin, and few are longer.
constexpr std::size_t ack_allowance_bytes = 22;

int ticks_of_try(std::size_t body_bytes) { return approach_ticks + ticks_for(body_bytes, ack_allowance_bytes); }

}  // namespace

Ticks Calendar::used_by_others(std::size_t radio, Channel channel) const {
    Ticks used = 0;
    for (std::size_t other = 0; other < pages_.size(); ++other) {
        if (other != radio) used |= pages_[other].on_channel.at(channel - first_channel);
    }
    return used;
}

Instant Calendar::departure_after(Instant at) const {
    const Ticks sends = pages_.front().sends;
    if (sends == 0) return never;
    const auto position = static_cast<std::int64_t>(clock_.position(at)) + 1;
    return clock_.instant(static_cast<double>(
        position + distance_to(sends & ~std::rotl(sends, 1), static_cast<int>(position % ticks_per_cycle))));
}

Instant Calendar::receives_until(Instant now) const {
    const Ticks receives = pages_.front().receives;
    if (receives == 0) return now;
    const auto position = static_cast<std::int64_t>(clock_.position(now));
    const int ticks = distance_to(~(receives | std::rotr(receives, 1)), static_cast<int>(position % ticks_per_cycle));
    return ticks == 0 ? now : clock_.instant(static_cast<double>(position + ticks)) + 1us;
}

Ticks Calendar::closed_at(Instant now, const Neighbour& to) const {
    const bool knows = to.prospect.cycle == clock_.name() && now - 10s < clock_.stale_at();
    // The receiver need not be free while the sender approaches.
    return knows ? to.prospect.busy & std::rotr(to.prospect.busy, approach_ticks) : 0;
}

int Calendar::room_for(Instant now, const Neighbour& to, std::size_t body_bytes) const {
    const Ticks taken = usually_busy(0) | closed_at(now, to);
    const int need = ticks_of_try(body_bytes);
    if (taken == 0) return ticks_per_cycle / need;
    // Counted from a tick that is taken, no run goes round the end.
    Ticks starts = starts_of_runs(~std::rotr(taken, std::countr_zero(taken)), need);
    int frames = 0;
    for (; starts != 0; ++frames) starts = starts >> std::countr_zero(starts) >> need;
    return frames;
}

Calendar::Opening Calendar::opening(Instant now, std::size_t radio, const Neighbour* to, std::size_t body_bytes,
                                    Waived waived) const {
    const Ticks given_up = waived == Waived::none ? 0 : waived == Waived::all ? ~Ticks{0} : pages_[radio].dispensable;
    Ticks own = (usually_busy(radio) & ~given_up) | (to != nullptr ? used_by_others(radio, to->channel) : 0);
    const Ticks theirs = to != nullptr ? closed_at(now, *to) : 0;
    if ((own | theirs) == 0) return {now};

    const double position = clock_.position(now);
    const int tick = static_cast<int>(static_cast<std::int64_t>(position) % ticks_per_cycle);
    const double into_tick = position - std::floor(position);
    if (now < pages_[radio].done_until) {
        const auto left =
            static_cast<std::uint8_t>(std::lround(clock_.position(pages_[radio].done_until) - std::floor(position)));
        own &= ~ticks_of({static_cast<std::uint8_t>(tick), left});
    }
    const int need = ticks_of_try(body_bytes);
    Ticks taken = own | theirs;
    if (starts_of_runs(~taken, need) == 0) taken = own;
    // With no room at all, the frame costs an appointment.
    if (taken == 0 || starts_of_runs(~taken, need) == 0) return {.at = now, .bounded = true};

    int wait = 0;
    double room = distance_to(taken, tick) - into_tick;
    // A wake-up that was asked for the start of a run may come a little after it.
    if (room + 0.25 < need) {
        wait = 1 + distance_to(starts_of_runs(~taken, need), tick + 1);
        room = distance_to(taken, tick + wait);
    }
    const int ticks = std::max(need, static_cast<int>(room));
    return {.at = wait == 0 ? now : clock_.instant(std::floor(position) + wait) + 1us,
            .body_bytes = body_bytes_in(ticks - approach_ticks, ack_allowance_bytes),
            .bounded = true,
            .spare = scaled(clock_.tick(), std::max(0.0, room - need))};
}

}  // namespace punctual::mesh::old
