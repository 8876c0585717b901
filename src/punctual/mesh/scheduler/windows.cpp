#include "punctual/mesh/scheduler/windows.hpp"

#include <algorithm>
#include <limits>

#include "punctual/mesh/scheduler/polls.hpp"

namespace punctual::mesh::scheduler {
namespace {

// Costs are in units of the window's own failure.
/// Fading outlasts a message, so a failure from it costs more than a collision.
constexpr float fading_cost = 1.5F;
/// For each window that the link has on the channel already. With one channel a link, valves lost 0.1 to 0.2.
constexpr float repeated_channel_cost = 0.1F;
/// For being right beside another window of the link. It falls to nothing at their even distance.
constexpr float bunching_cost = 0.1F;
/// A command's windows are spread evenly. This is for being as far from its place as the next one's is.
constexpr float straying_cost = 0.6F;
/// For letting the commands that have just become ready wait for as long.
constexpr float command_waiting_cost = 0.3F;
/// For not starting with a full gateway's gap, which leaves no room for all the commands that have gathered.
constexpr float late_in_gap_cost = 0.4F;
/// For being too close to another to serve as its retry.
constexpr float overlap_cost = 1;
/// For each cycle that a reading in a hurry then waits on its way.
constexpr float onward_waiting_cost = 0.13F;
constexpr float pre_empting_cost = 0.7F;
/// For a window for overflow that has no room at all, against one that takes a full frame.
constexpr float short_window_cost = 0.3F;
/// From its third window on, a link does without one that costs more.
constexpr float most_command_cost = 3;
constexpr float most_reading_cost = 1.5F;

constexpr float any_cost = std::numeric_limits<float>::infinity();

/// What each start offers between one radio of the sender and one of the receiver.
struct RadioPair {
    RadioIndex from = 0;
    RadioIndex to = 0;
    PerChannel failures{};
    PerTick<int> clear{};
    PerTick<int> longest{};
    PerTick<std::uint16_t> channels{};
    CollisionCosts costs;
};

/// The longest slot that a link can count on, of the two that a window has.
int usable(const DraftLink& link, int clear, int longest) {
    return link.use == Link::Use::down || link.use == Link::Use::rescue ? longest : clear;
}

class WindowPlacer {
public:
    WindowPlacer(Draft& draft, DraftLink& link, bool at_any_price = false)
        : draft_(draft), link_(link), sizes_(draft.sizes), at_any_price_(at_any_price) {
        pairs_.reserve(std::size_t{draft.model[link.from].node_radios} * draft.model[link.to].node_radios);
        for (const RadioIndex from : draft.model.radios_of(link.from)) {
            for (const RadioIndex to : draft.model.radios_of(link.to)) add_pair(from, to);
        }
        const double cycles = sizes_.in_cycles(link.needs.deadline);
        if (link.direction() == Direction::up && cycles < 9) {
            const int slot = sizes_.window_slot(link.needs.largest_bits, Direction::up);
            const auto haste = static_cast<float>(turns_for(link.needs.deadline, sizes_));
            for (int start = 0; start < cycle_ticks; ++start)
                waiting_[start] =
                    haste * onward_waiting_cost * draft.ticks_to_gateway(link.to, start + slot) / cycle_ticks;
            draft.work.add(draft.radios[link.to].depth + 1, 10us);
        }
    }

    void run() {
        if (link_.direction() == Direction::down && link_.messages > 0) follow_commands();
        if (!has_room(draft_, link_, link_.essential_bits) && !place(link_.essential_bits, any_cost)) return;
        const float most = link_.direction() == Direction::down ? most_command_cost : most_reading_cost;
        // Windows only where a long, patient command fits would leave an urgent one long waits.
        const int needed = link_.direction() == Direction::down ? link_.needs.urgent_bits : link_.needs.largest_bits;
        const int bits = needed > 0 ? needed : link_.essential_bits;
        while (std::ssize(link_.windows) < link_.wanted_windows &&
               (place(bits, link_.windows.size() < 2 ? any_cost : most) || !places_.empty())) {
        }
    }

private:
    void add_pair(RadioIndex from, RadioIndex to) {
        RadioPair& pair = pairs_.emplace_back();
        pair.from = from;
        pair.to = to;
        pair.failures = draft_.model.failures(from, to);
        pair.channels = draft_.unspoilt_channels(to, sizes_.window());
        draft_.collisions.assess(draft_.window_exchange(link_, from, to), pair.costs);

        const Calendar& sender = draft_.radios[from].calendar;
        const Calendar& receiver = draft_.radios[to].calendar;
        const bool down = link_.direction() == Direction::down;
        const PerTick<int> sender_free = sender.ticks_until_appointment();
        const PerTick<int> sender_silent = sender.ticks_until({Booking::sending});
        const PerTick<int> receiver_free = receiver.ticks_until_appointment();
        const PerTick<int> at_a_price =
            down ? receiver.ticks_until({Booking::sending}) : sender.ticks_until({Booking::receiving});
        const int full = sizes_.window_slot(SlotSizes::most_bits, link_.direction());
        const bool keeps_to_gaps = !at_any_price_ && draft_.is_gateway(from) && !draft_.roles(from).may_pre_empt;
        const int pause = sizes_.pause();
        const int window = sizes_.window();
        for (int start = 0; start < cycle_ticks; ++start) {
            if (receiver_free[start] < window) continue;
            const int between_pauses = sender_silent[in_cycle(start - pause)] - 2 * pause;
            pair.clear[start] =
                std::clamp(std::min({sender_free[start], receiver_free[start], between_pauses}), 0, full);
            pair.longest[start] = std::min({at_a_price[start], down ? full : receiver_free[start], full});
            if (keeps_to_gaps) pair.longest[start] = std::min(pair.longest[start], sender_free[start]);
        }
        draft_.work.add(1, 25us);
    }

    [[nodiscard]] float even_distance() const {
        return static_cast<float>(cycle_ticks) / static_cast<float>(std::max(link_.wanted_windows, 1));
    }

    /// Whether commands become ready to go at each tick: they have just come over the sender's busiest link, or an
    /// appointment that held them up has just ended.
    [[nodiscard]] PerTick<bool> ready_ticks() const {
        PerTick<bool> ready{};
        const int slot = sizes_.slot(link_.needs.largest_bits);
        const auto is_clear = [&](int tick) {
            return std::ranges::any_of(pairs_, [&](const RadioPair& pair) { return pair.clear[tick] >= slot; });
        };
        for (int tick = 0; tick < cycle_ticks; ++tick) ready[tick] = is_clear(tick) && !is_clear(in_cycle(tick - 1));
        const DraftLink* busiest = nullptr;
        for (const RadioIndex neighbour : draft_.radios[link_.from].table) {
            const DraftLink* inlet = draft_.find_link(neighbour, link_.from, Link::Use::down);
            if (inlet != nullptr && inlet->messages > (busiest != nullptr ? busiest->messages : 0)) busiest = inlet;
        }
        if (busiest == nullptr) return ready;
        const int crossing = sizes_.slot(busiest->bits / busiest->messages);
        for (const DraftSlot& window : busiest->windows) ready[in_cycle(window.start + crossing)] = true;
        return ready;
    }

    /// Spreads the windows evenly, where commands wait least. So a command goes down its path in a wave.
    void follow_commands() {
        const PerTick<bool> ready = ready_ticks();
        const float even = even_distance();
        const float late_cost = draft_.is_full_gateway(link_.from) ? late_in_gap_cost : 0;
        float waited = even;
        // The second round carries the wait over the cycle's end.
        for (int tick = 0; tick < 2 * cycle_ticks; ++tick) {
            waited = ready[in_cycle(tick)] ? 0 : std::min(waited + 1, even);
            waiting_[in_cycle(tick)] = command_waiting_cost * waited / even + (waited > 0 ? late_cost : 0);
        }
        if (!link_.windows.empty()) return;
        const auto first = static_cast<int>(draft_.random.below(cycle_ticks));
        std::vector<int> places(link_.wanted_windows);
        float least = any_cost;
        for (int phase = first; static_cast<float>(phase - first) < even; ++phase) {
            float cost = 0;
            for (int place = 0; place < link_.wanted_windows; ++place) {
                places[place] = in_cycle(phase + place * cycle_ticks / link_.wanted_windows);
                cost += waiting_[places[place]];
            }
            if (cost < least) places_ = places;
            least = std::min(least, cost);
        }
    }

    /// For each start, the cost of its place among the sender's other chances to send.
    [[nodiscard]] PerTick<float> timing_costs() const {
        PerTick<int> nearest{};
        nearest.fill(cycle_ticks);
        const auto keep_away = [&](const std::vector<DraftSlot>& slots) {
            for (const DraftSlot& slot : slots) {
                for (int start = 0; start < cycle_ticks; ++start) {
                    const int apart = std::abs(start - slot.start);
                    nearest[start] = std::min({nearest[start], apart, cycle_ticks - apart});
                }
            }
        };
        keep_away(link_.windows);
        keep_away(link_.appointments);
        if (link_.use == Link::Use::alternate) keep_away(draft_.radios[link_.from].way_up->windows);

        const float even = even_distance();
        const int too_close =
            link_.use == Link::Use::parent ? sizes_.slot(link_.needs.largest_bits) : sizes_.slot(0) * 2 / 3;
        PerTick<float> costs = waiting_;
        for (int start = 0; start < cycle_ticks; ++start) {
            const float closeness = std::max(1 - static_cast<float>(nearest[start]) / even, 0.0F);
            const float strayed = places_.empty() ? 0 : static_cast<float>(ticks_apart(start, places_.back())) / even;
            costs[start] += bunching_cost * closeness * closeness + straying_cost * strayed * strayed +
                            (nearest[start] < too_close ? overlap_cost : 0) +
                            1e-3F * static_cast<float>(draft_.random.uniform());
        }
        for (const DraftSlot& slot : link_.windows) costs[slot.start] = any_cost;
        return costs;
    }

    bool place(int bits, float most_cost) {
        const int slot = sizes_.window_slot(bits, link_.direction());
        const auto full = static_cast<float>(sizes_.window_slot(SlotSizes::most_bits, link_.direction()));
        const bool down = link_.direction() == Direction::down;
        const bool overflow = !down && draft_.radios[link_.from].is_appointed();
        const PerTick<float> timing = timing_costs();
        if (!places_.empty()) places_.pop_back();

        std::optional<DraftSlot> best;
        float least = most_cost;
        for (const RadioPair& pair : pairs_) {
            PerChannel channel_costs = pair.failures;
            for (float& cost : channel_costs) cost *= fading_cost;
            for (const DraftSlot& other : link_.windows)
                channel_costs[other.channels.front().channel] += repeated_channel_cost;
            const auto open = draft_.radios[pair.to].calendar.window_channels(link_.direction(), sizes_.window());
            for (int start = 0; start < cycle_ticks; ++start) {
                const int room = usable(link_, pair.clear[start], pair.longest[start]);
                const unsigned channels = open[start] & pair.channels[start];
                if (room < slot || channels == 0) continue;
                float base = timing[start];
                if (down && pair.clear[start] < slot) base += pre_empting_cost;
                if (overflow) base += short_window_cost * (1 - static_cast<float>(room) / full);
                if (base >= least) continue;
                const auto cost_on = [&](std::size_t channel) {
                    return base + channel_costs[channel] + pair.costs.total[start][channel];
                };
                // Few starts have a better channel, and all channels are counted in a few instructions.
                int better = 0;
#pragma GCC unroll 1
                for (std::size_t channel = 0; channel < channel_costs.size(); ++channel)
                    better += cost_on(channel) < least ? 1 : 0;
                if (better == 0) continue;
                for (const ChannelIndex channel : draft_.model.band()) {
                    const float cost = cost_on(channel);
                    if (cost >= least || (channels & channel_bit(channel)) == 0) continue;
                    least = cost;
                    best = {pair.from,
                            pair.to,
                            start,
                            pair.clear[start],
                            pair.longest[start],
                            {{channel, pair.costs.risk[start][channel]}}};
                }
            }
        }
        draft_.work.add(pairs_.size() + 1, 8us);
        if (best) draft_.add_window(link_, *best);
        return best.has_value();
    }

    Draft& draft_;
    DraftLink& link_;
    const SlotSizes& sizes_;
    bool at_any_price_;  ///< A gateway may pre-empt, though it otherwise keeps to its gaps.
    std::vector<RadioPair> pairs_;
    PerTick<float> waiting_{};
    std::vector<int> places_;  ///< Where the windows for commands that are still to be placed belong.
};

}  // namespace

bool has_room(const Draft& draft, const DraftLink& link, int bits) {
    const auto fits_appointment = [&](const DraftSlot& slot) { return slot.length >= draft.sizes.slot(bits); };
    const auto fits_window = [&](const DraftSlot& slot) {
        return usable(link, slot.length, slot.longest) >= draft.sizes.window_slot(bits, link.direction());
    };
    return bits == 0 || std::ranges::any_of(link.appointments, fits_appointment) ||
           std::ranges::any_of(link.windows, fits_window);
}

void place_windows(Draft& draft, DraftLink& link) {
    place_poll_windows(draft, link);
    if (std::ssize(link.windows) < link.wanted_windows || !has_room(draft, link, link.essential_bits))
        WindowPlacer(draft, link).run();
    // One link without room for a parcel would make the whole plan unsound.
    if (link.use == Link::Use::down && draft.is_gateway(link.from) && !has_room(draft, link, link.essential_bits))
        WindowPlacer(draft, link, true).run();
}

}  // namespace punctual::mesh::scheduler
