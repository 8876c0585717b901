#include "punctual/mesh/join/cell_watch.hpp"

namespace punctual::mesh {
namespace {

/// It watches so many devices at a time, for so many beacon periods. That is at most 15 windows a second.
constexpr std::size_t most_watched = 64;
constexpr int periods_for_a_turn = 6;
/// A window is ordered this long before its turn, since a host may be late.
constexpr Duration cell_order_lead = 3ms;
/// Far more than come between two calls of `take_sightings`. Further ones are ignored.
constexpr std::size_t most_sightings = 256;

}  // namespace

void CellWatch::on_beacon(const Reception& reception) {
    const Address sender = reception.frame.source;
    if (state_.runner.active() != nullptr && std::ranges::binary_search(devices_, sender) &&
        sightings_.size() < most_sightings)
        sightings_.push_back({sender, reception.channel, reception.rssi_dbm});
}

bool CellWatch::is_free(std::size_t radio, Instant from, Duration length) const {
    if (state_.runner.active() == nullptr) return true;
    const Timing& timing = state_.timing;
    const Duration window_length = timing.window_ticks() * timing.tick;
    const Duration phase = state_.network(from - window_length).time_since_epoch() % timing.cycle();
    const auto is_in_the_way = [&](const Window& window) {
        return window.radio == radio &&
               (window.start * timing.tick - phase + timing.cycle()) % timing.cycle() < window_length + length;
    };
    return std::ranges::none_of(state_.runner.active()->windows, is_in_the_way) &&
           state_.next_gap(radio, from, length) == from;
}

void CellWatch::watch(Instant now, const Timetable::BeaconSlot& slot, Instant spare_until) {
    const Timing& timing = state_.timing;
    const Duration margin = 2 * timing.guard;
    const ReceiveWindow window{slot.channel, state_.local(slot.at) - margin, 2 * margin};
    const Instant from = window.from - timing.turn;
    const Instant end = window.from + window.length + timing.frame_time(most_beacon_bytes) + timing.turn;
    const std::size_t radios = state_.radios.count();
    for (std::size_t place = 0; place < radios && now < from; ++place) {
        const std::size_t radio = (static_cast<std::size_t>(slot.number) + place) % radios;
        if (from < listens_until_.at(radio) || !is_free(radio, from, end - from) ||
            !state_.open_window(now, radio, window))
            continue;
        listens_until_.at(radio) = end;
        if (end > spare_until) return;
    }
}

Instant CellWatch::run(Instant now, bool surveys) {
    if (devices_.empty() || !state_.synced || (state_.runner.active() == nullptr && !surveys)) {
        turn_.reset();
        return never;
    }
    const Timetable& timetable = state_.synced->timetable;
    const NetworkTime time = state_.network(now);
    const std::size_t watched = surveys ? devices_.size() : std::min(devices_.size(), most_watched);
    const std::size_t first =
        watched * (time.time_since_epoch() / (periods_for_a_turn * Timetable::beacon_period(state_.timing)));
    if (const Turn turn{first, first + watched}; std::exchange(turn_, turn) != turn) {
        agenda_.clear();
        for (std::size_t place = turn.first; place < turn.second; ++place) {
            const Address device = devices_[place % devices_.size()];
            agenda_.emplace(timetable.next_beacon(device, time).at, device);
        }
    }
    const Duration lead = 2 * state_.timing.guard + state_.timing.turn + cell_order_lead;
    while (agenda_.begin()->first <= time + lead) {
        const auto [at, device] = agenda_.extract(agenda_.begin()).value();
        agenda_.emplace(timetable.next_beacon(device, std::max(at, time) + state_.timing.tick).at, device);
        // Each radio has its own multipath, so a survey needs the samples of all.
        watch(now, timetable.next_beacon(device, at), surveys ? state_.local(agenda_.begin()->first - lead) : now);
    }
    return state_.local(agenda_.begin()->first - lead);
}

}  // namespace punctual::mesh
