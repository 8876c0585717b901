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

std::optional<CellWatch::Watched> CellWatch::next_of(Instant from, Address device) const {
    const Timing& timing = state_.timing;
    const Timetable::BeaconSlot slot = state_.synced->timetable.next_beacon(device, state_.network(from));
    const Duration margin = 2 * timing.guard;
    const ReceiveWindow window{slot.channel, state_.local(slot.at) - margin, 2 * margin};
    if (next_ && window.from >= next_->window.from) return std::nullopt;
    const Instant free_from = window.from - timing.turn;
    const Instant end = window.from + window.length + timing.frame_time(most_beacon_bytes) + timing.turn;
    for (std::size_t radio = 0; radio < state_.radios.count(); ++radio) {
        if (is_free(radio, free_from, end - free_from)) return Watched{radio, window, end};
    }
    return std::nullopt;
}

Instant CellWatch::run(Instant now) {
    if (devices_.empty() || !state_.synced || !state_.time || state_.runner.active() == nullptr) {
        next_.reset();
        return never;
    }
    if (now < rests_until_) return rests_until_;
    if (next_ && now < next_->window.from - state_.timing.turn) state_.open_window(now, next_->radio, next_->window);

    const Instant from = std::max(now, next_ ? next_->end : now) + state_.timing.turn + cell_order_lead;
    next_.reset();
    const Duration period = Timetable::beacon_period(state_.timing);
    const auto turn = static_cast<std::size_t>(state_.network(now).time_since_epoch() / (periods_for_a_turn * period));
    const std::size_t watched = std::min(devices_.size(), most_watched);
    for (std::size_t place = turn * watched; place < (turn + 1) * watched; ++place) {
        if (const auto next = next_of(from, devices_[place % devices_.size()])) next_ = next;
    }
    // Each device's next beacon only was considered, so later ones need another look.
    const Instant horizon = now + period / 8;
    if (next_ && next_->window.from > horizon) next_.reset();
    return rests_until_ =
               next_ ? next_->window.from - state_.timing.turn - cell_order_lead : horizon - 2 * cell_order_lead;
}

}  // namespace punctual::mesh
