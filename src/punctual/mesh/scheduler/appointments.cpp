#include "punctual/mesh/scheduler/appointments.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace punctual::mesh::scheduler {
namespace {

/// Where there is time, an appointment holds this many times its planned load, to catch up after a failure.
constexpr double wanted_room = 1.23;
/// Added to a planned load, since a frame takes only whole messages.
constexpr double packing_bits = 60;
/// The most of its time that a device sends in appointments.
constexpr int most_sending_ticks = cycle_ticks * 2 / 3;

// Costs are in units of the appointment's own failure.
/// For each cycle that its readings then wait on their way.
constexpr double waiting_cost = 0.33;
/// Taken off for each cycle that it is apart from another of its link.
constexpr double spread_gain = 0.33;
/// For splitting its parent's free time. A full gateway has none to lose.
constexpr double fragment_cost = 0.06;
constexpr double full_gateway_fragment_cost = 100;

/// A child's part of its parent's time: some appointments of one length.
struct Share {
    RadioIndex child = 0;
    int count = 0;
    int length = 0;
    bool settled = false;
};

int essential_bits(const DraftRadio& radio) { return std::max(radio.needs.largest_bits, SlotSizes::parcel_bits); }

class Appointer {
public:
    explicit Appointer(Draft& draft) : draft_(draft), sizes_(draft.sizes) {
        for (const ValveDemand& valve : draft.demand.valves)
            largest_command_bits_ = std::max(largest_command_bits_, valve.needs.largest_bits);
    }

    void run() {
        for (const GatewayRoles& gateway : draft_.demand.gateways) keep_stretches(gateway);
        for (const RadioIndex radio : draft_.top_down()) {
            if (!draft_.is_gateway(radio)) keep_stretch(radio);
            appoint_children(radio);
        }
    }

private:
    [[nodiscard]] int stretch_for(const DraftRadio& radio) const {
        return std::max(sizes_.window() + sizes_.window_slot(essential_bits(radio), Direction::up),
                        sizes_.slot(largest_command_bits_));
    }

    void keep_stretches(const GatewayRoles& gateway) {
        const auto radios = draft_.model.radios_of(gateway.node);
        int length = static_cast<int>(std::lround((1 - gateway.appointed_share) * cycle_ticks));
        for (const RadioIndex radio : radios) length = std::max(length, stretch_for(draft_.radios[radio]));
        // A window can overlap two appointments of each other radio. If those could take every channel, all the
        // radios pause together. Otherwise they take turns, so that a command waits less for a gap.
        const bool together =
            draft_.model.band().size() <= 2 * std::min<std::size_t>(gateway.appointed_radios, radios.size() - 1);
        const bool has_spare_radio = gateway.appointed_radios < radios.size();
        const int first = static_cast<int>(draft_.random.below(cycle_ticks));
        for (const RadioIndex radio : radios) {
            if (has_spare_radio && !together && radio != radios.back()) continue;
            const int turn = together ? 0 : static_cast<int>((radio - gateway.node) * cycle_ticks / radios.size());
            draft_.radios[radio].calendar.keep_stretch(first + turn, length, sizes_.window());
        }
    }

    /// It goes just after the device has sent, where its children's appointments would least like to be.
    void keep_stretch(RadioIndex device) {
        DraftRadio& radio = draft_.radios[device];
        int start = 0;
        if (radio.is_appointed()) {
            const DraftSlot& first = radio.way_up->appointments.front();
            start = first.start + first.length;
        } else {
            const RadioIndex parent = draft_.model.radios_of(radio.way_up->to).back();
            const auto [way_up, length] = draft_.radios[parent].calendar.kept_way_up();
            radio.calendar.book(way_up, length, Booking::kept);
            start = way_up + length;
        }
        const int length = stretch_for(radio);
        const PerTick<int> runs = radio.calendar.free_runs();
        for (int tried = 0; tried < cycle_ticks && runs[in_cycle(start)] < length; ++tried) ++start;
        radio.calendar.keep_stretch(start, length, sizes_.window());
    }

    /// 1 when the share holds its child's planned load, and comes as often as its deadlines ask.
    [[nodiscard]] std::pair<double, double> room_and_turns(const Share& share) const {
        const DraftRadio& child = draft_.radios[share.child];
        return {share.count * sizes_.bits_in(share.length) / (child.appointed_bits + packing_bits) / wanted_room,
                static_cast<double>(share.count) / turns_for(child.needs.deadline, sizes_)};
    }

    /// Load comes first: a child that lacks only turns counts as half served.
    [[nodiscard]] double served(const Share& share) const {
        const auto [room, turns] = room_and_turns(share);
        return turns < 1 ? std::min(room, (1 + turns) / 2) : room;
    }

    [[nodiscard]] Share grown(Share share) const {
        const int longest = sizes_.slot(SlotSizes::most_bits);
        if (share.count > 0 && share.length < longest && served(share) == room_and_turns(share).first) {
            ++share.length;
            return share;
        }
        const double bits = share.count * sizes_.bits_in(share.length) + packing_bits;
        ++share.count;
        share.length = sizes_.slot(std::max<double>(bits / share.count, essential_bits(draft_.radios[share.child])));
        return share;
    }

    /// Lets the share that is served worst grow, until all have enough or the time is used up.
    [[nodiscard]] std::vector<Share> share_out(RadioIndex parent) const {
        const DraftRadio& radio = draft_.radios[parent];
        std::vector<Share> shares;
        for (const RadioIndex child : radio.children) {
            if (draft_.radios[child].appointed_bits > 0) shares.push_back({child});
        }
        std::ranges::stable_sort(shares, std::greater{},
                                 [&](const Share& share) { return draft_.radios[share.child].appointed_bits; });
        const bool full = draft_.is_full_gateway(parent);
        int left = radio.calendar.free_ticks();
        if (!full) left -= static_cast<int>(std::min(radio.window_share, 0.2) * cycle_ticks);
        for (;;) {
            const auto worst = std::ranges::min_element(
                shares, {}, [&](const Share& share) { return std::pair(share.settled, served(share)); });
            if (worst == shares.end() || worst->settled) return shares;
            const Share next = grown(*worst);
            const int more = next.count * next.length - worst->count * worst->length;
            // A gateway's time has no other use, so its children get whole frames, which let them catch up sooner.
            const bool wants_more = served(*worst) < 1 || full ||
                                    (draft_.is_gateway(parent) && next.count == 1 && served(*worst) < 2 * wanted_room);
            if (wants_more && more <= left && next.count * next.length <= most_sending_ticks &&
                (served(*worst) < 2 || next.count == worst->count)) {
                left -= more;
                *worst = next;
            } else {
                worst->settled = true;
            }
            draft_.work.add(shares.size(), 100ns);
        }
    }

    void appoint_children(RadioIndex parent) {
        const std::vector<Share> shares = share_out(parent);
        for (int round = 0; std::ranges::any_of(shares, [&](const Share& share) { return share.count > round; });
             ++round) {
            for (const Share& share : shares) {
                if (round >= share.count) continue;
                const int shortest = sizes_.slot(essential_bits(draft_.radios[share.child]));
                for (int length = share.length; !place(share.child, parent, length) && length > shortest;)
                    length = std::max(length - 2, shortest);
            }
        }
    }

    /// The starts at which both ends are free, and which leave the child its pauses and a stretch to keep.
    [[nodiscard]] std::vector<int> possible_starts(RadioIndex child, RadioIndex parent, int length) const {
        const DraftRadio& sender = draft_.radios[child];
        const PerTick<int> parent_runs = draft_.radios[parent].calendar.free_runs();
        const PerTick<int> child_runs = sender.calendar.free_runs();
        const int stretch = stretch_for(sender);
        const auto leaves_stretch = [&](int start) {
            for (int after = length; after + stretch <= cycle_ticks; ++after) {
                if (child_runs[in_cycle(start + after)] >= stretch) return true;
            }
            return false;
        };
        std::vector<int> starts;
        for (int start = 0; start < cycle_ticks; ++start) {
            if (parent_runs[start] >= length &&
                child_runs[in_cycle(start - sizes_.pause())] >= length + 2 * sizes_.pause() && leaves_stretch(start))
                starts.push_back(start);
        }
        return starts;
    }

    [[nodiscard]] double time_cost(const DraftSlot& slot) const {
        const Calendar& calendar = draft_.radios[slot.to].calendar;
        const DraftRadio& child = draft_.radios[slot.from];
        const int end = slot.start + slot.length;
        const double haste = turns_for(child.needs.deadline, sizes_);
        double cost = haste * waiting_cost * draft_.ticks_to_gateway(slot.to, end) / cycle_ticks;
        if (calendar.at(slot.start - 1) == Booking::free && calendar.at(end) == Booking::free)
            cost += draft_.is_full_gateway(slot.to) ? full_gateway_fragment_cost : fragment_cost;
        int nearest = cycle_ticks;
        for (const DraftSlot& other : child.way_up->appointments)
            nearest = std::min(nearest, ticks_apart(other.start, slot.start));
        return cost - haste * haste * spread_gain * nearest / cycle_ticks;
    }

    bool place(RadioIndex child, RadioIndex parent, int length) {
        const std::vector<int> starts = possible_starts(child, parent, length);
        draft_.work.add(1, 20us);
        if (starts.empty()) return false;
        DraftSlot slot{.from = child, .to = parent, .length = length};
        draft_.collisions.assess(draft_.appointment_exchange(slot), costs_);
        const PerChannel failures = draft_.model.failures(child, parent);
        const PerTick<std::uint16_t> unspoilt = draft_.unspoilt_channels(parent, length);

        std::optional<DraftSlot> best;
        double least = std::numeric_limits<double>::infinity();
        for (const int start : starts) {
            slot.start = start;
            const double base = time_cost(slot) + 1e-4 * draft_.random.uniform();
            for (const ChannelIndex channel : draft_.model.band()) {
                const double cost = base + failures[channel] + costs_.total[start][channel];
                if (cost >= least || (unspoilt[start] & channel_bit(channel)) == 0) continue;
                least = cost;
                slot.channels = {{channel, costs_.risk[start][channel]}};
                best = slot;
            }
        }
        draft_.work.add(starts.size(), 300ns);
        if (best) draft_.add_appointment(*draft_.radios[child].way_up, *best);
        return best.has_value();
    }

    Draft& draft_;
    const SlotSizes& sizes_;
    int largest_command_bits_ = 0;
    CollisionCosts costs_{};
};

void choose_channels(Draft& draft, DraftSlot& slot, CollisionCosts& costs) {
    const Exchange exchange = draft.appointment_exchange(slot);
    draft.collisions.remove(slot.exchange);
    draft.collisions.assess(exchange, costs);
    const PerChannel failures = draft.model.failures(slot.from, slot.to);
    const std::uint16_t unspoilt = draft.unspoilt_channels(slot.to, slot.length)[slot.start];

    std::vector<std::pair<double, ChannelIndex>> ranked;
    for (const ChannelIndex channel : draft.model.band()) {
        if ((unspoilt & channel_bit(channel)) != 0)
            ranked.emplace_back(failures[channel] + costs.total[slot.start][channel] + 1e-4 * draft.random.uniform(),
                                channel);
    }
    std::ranges::sort(ranked);
    // A gateway's other radios have placed their windows round this one's first channel.
    if (draft.model[slot.to].node_radios > 1) {
        const ChannelIndex first = slot.channels.front().channel;
        std::stable_partition(ranked.begin(), ranked.end(), [&](const auto& choice) { return choice.second == first; });
    }
    slot.channels.clear();
    for (const auto& [cost, channel] : ranked) {
        // One spare is worth having at any cost. More are not, if they would collide in every cycle.
        const bool useless = slot.channels.size() >= 2 && cost > ranked.front().first + 1;
        if (useless || slot.channels.size() == most_appointment_channels) break;
        slot.channels.push_back({channel, costs.risk[slot.start][channel]});
    }
    slot.exchange = draft.collisions.add(exchange, slot.start, slot.channels.front().channel);
}

}  // namespace

void place_appointments(Draft& draft) { Appointer(draft).run(); }

void choose_appointment_channels(Draft& draft) {
    CollisionCosts costs{};
    for (DraftLink& link : draft.links) {
        for (DraftSlot& slot : link.appointments) choose_channels(draft, slot, costs);
    }
}

}  // namespace punctual::mesh::scheduler
