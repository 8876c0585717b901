#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {
namespace {

/// In beacon periods. Each device on the way calls its parent before that, so an alarm alone makes no orphans.
constexpr int orphan_patience = 7;
/// Of a stamp: two minutes.
constexpr Stamp most_age = 256;
/// In cycles. By then, the neighbours that one fault has cut off have all noticed it.
constexpr int time_to_notice = 120;
/// Keeps the draws apart from those of the node's other parts.
constexpr std::uint64_t random_stream = 0x6a6f696e;

}  // namespace

JoinState::JoinState(const StationConfig& config, bool at_gateway, const Key& join_key, SharedRadios& its_radios,
                     PlanRunner& its_runner)
    : self(config.address),
      is_gateway(at_gateway),
      hardware(config.hardware),
      timing(hardware),
      codec(join_key, timing),
      radios(its_radios),
      runner(its_runner),
      random(config.random_seed, random_stream),
      tables(radios.count(), NeighbourTable(hardware, is_gateway)),
      lost(hardware),
      sequence_(static_cast<std::uint8_t>(random.bits())),
      windows_end_(radios.count(), Instant::min()) {}

void JoinState::start_time(Instant now, Epoch epoch, Timetable timetable, const ClockEstimate& clock) {
    if (last_epoch && last_epoch != epoch) runner.abandon(now);
    last_epoch = epoch;
    for (NeighbourTable& table : tables) table.begin_epoch();
    synced = {epoch, std::move(timetable), clock, now, 0, now, now};
    wakeup = now;
    publish_time(now);
    follow_band(now);
}

bool JoinState::retune(Instant now, const std::optional<Tuning>& tuning) {
    if (!tuning || !tuning->replaces(synced->timetable.tuning())) return false;
    synced->timetable = Timetable(hardware, synced->timetable.size(), tuning);
    time->tuning = tuning;
    wakeup = now;
    return true;
}

bool JoinState::follow_band(Instant now) {
    const std::vector<Channel>& band = synced->timetable.band(network(now));
    if (band == hardware.channels) return false;
    hardware.channels = band;
    for (NeighbourTable& table : tables) table.set_channels(band);
    return true;
}

void JoinState::drop_time(Instant now) {
    synced.reset();
    publish_time(now);
}

void JoinState::publish_time(Instant now) {
    time = synced ? std::optional(SharedTime{synced->epoch, synced->clock.mapping, synced->timetable.tuning()})
                  : std::nullopt;
    runner.set_time(now, time && !plan_is_paused_ ? std::optional(time->mapping) : std::nullopt);
}

void JoinState::pause_plan(Instant now, bool paused) {
    if (std::exchange(plan_is_paused_, paused) != paused) publish_time(now);
}

Duration JoinState::tolerance(Instant now) const {
    // In a survey the neighbour may not yet know its own rate.
    const Duration unsettled = is_surveying(now) ? scaled(synced->timetable.round(), 4e-6 * hardware.clock_ppm) : 0us;
    return 2 * (timing.guard + synced->clock.doubt(now)) + unsettled + radios[0].time_doubt();
}

Instant JoinState::orphaned_at() const {
    if (is_gateway) return never;
    // Stamps that have come a long way come in bunches.
    const Stamp age = std::clamp<Stamp>(stamp_at(network(synced->stamp_rose_at), timing) - synced->stamp, 0, most_age);
    return synced->stamp_rose_at + orphan_patience * Timetable::beacon_period(timing) +
           age * stamp_cycles * timing.cycle() / 2;
}

std::optional<Stamp> JoinState::last_doubtful_stamp() const {
    const Instant since = std::min(runner.wayless_since(), runner.parentless_since());
    if (since == never) return std::nullopt;
    return stamp_at(network(since + time_to_notice * timing.cycle()), timing);
}

Rank JoinState::rank(Instant now) const {
    if (is_gateway) return serving ? 0 : unserved_rank;
    return synced && now < orphaned_at() ? tables.front().rank() : no_rank;
}

std::optional<Address> JoinState::parent() const {
    if (is_gateway) return std::nullopt;
    if (const NodePlan* plan = runner.active(); plan != nullptr && !plan->links.empty())
        return plan->links.front().neighbour;
    const Neighbour* best = tables.front().best();
    return best != nullptr ? std::optional(best->address) : std::nullopt;
}

const Link* JoinState::planned_link(Address neighbour) const {
    const NodePlan* plan = runner.active();
    if (plan == nullptr) return nullptr;
    const auto link = std::ranges::find(plan->links, neighbour, &Link::neighbour);
    return link != plan->links.end() ? &*link : nullptr;
}

Instant JoinState::next_gap(std::size_t radio, Instant from, Duration length) const {
    return time && runner.active() != nullptr ? runner.next_gap(radio, from, length) : from;
}

bool JoinState::open_window(Instant now, std::size_t radio, const ReceiveWindow& window) {
    if (now < windows_end_[radio]) return false;
    windows_end_[radio] = window.from + window.length;
    radios[radio].open_window(window);
    return true;
}

Transmission JoinState::transmission(const JoinFrame& contents, Address to, Channel channel) {
    Transmission sent{
        .frame = {self, to, ++sequence_}, .channel = channel, .power_dbm = static_cast<float>(hardware.tx_power_dbm)};
    codec.seal(contents, sent.frame);
    return sent;
}

Csma JoinState::assessment(int times_busy) const {
    constexpr double lowest_threshold_dbm = -95;
    constexpr int free_tries = 4;
    const double quiet_dbm = std::max(hardware.sensitivity_dbm + 3, lowest_threshold_dbm);
    return {0, 0, 0, static_cast<float>(quiet_dbm + 2 * std::max(times_busy - free_tries, 0)), true};
}

}  // namespace punctual::mesh
