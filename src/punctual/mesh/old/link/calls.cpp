#include "punctual/mesh/old/link/calls.hpp"

namespace punctual::mesh::old {
namespace {

/// Far from any multiple of the backbone's cycle, so that no appointment covers the moment twice running.
constexpr Duration round = 54ms;
/// In the middle of each round. It holds two tries.
constexpr Duration moment = 8ms;
constexpr Duration clock_doubt = 5ms;
/// From when a radio is handed a frame to the middle of it.
constexpr Duration lead = 2500us;

}  // namespace

Channel call_channel(std::span<const Channel> band, Duration uptime) {
    return band[static_cast<std::size_t>(uptime / round) % band.size()];
}

bool is_call_time(Duration uptime) { return abs((uptime + lead) % round - round / 2) < moment / 2 + clock_doubt; }

Duration until_call(Duration uptime) { return round - (uptime + lead + round / 2) % round; }

void CallEar::on_visit(Instant now, Visit visit) {
    meeting_ = visit.next;
    meets_until_ = now + meeting_time;
    if (visit.depends) listens_until_ = now + listening_out_life;
}

CallEar::Tuning CallEar::tuning(Instant now, std::span<const Channel> band, Duration uptime) const {
    if (now < meets_until_) return {meeting_, meets_until_};
    if (now >= listens_until_) return {};
    const Duration since = (uptime + round / 2 + moment / 2) % round;
    if (since < moment) return {call_channel(band, uptime), now + moment - since};
    return {.until = now + round - since};
}

}  // namespace punctual::mesh::old
