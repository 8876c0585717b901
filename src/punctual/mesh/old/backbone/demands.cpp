#include "punctual/mesh/old/backbone/demands.hpp"

#include <utility>

#include "punctual/mesh/old/backbone/costs.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration memory = 4s;
/// A child with appointments tells its demand more often than this.
constexpr Duration lapse_silence = 700ms;
/// A slower flow sends heartbeats.
constexpr Duration slowest_pace = 1350ms;
constexpr double header_bits = 57;

}  // namespace

void Demands::on_own_flow(Instant now, const FlowSpec& flow, std::optional<Duration> pace) {
    auto own = std::ranges::find(own_, flow.id, &Own::flow);
    if (own == own_.end()) own = own_.insert(own, {flow.id});
    // Its readings could not wait for an appointment, which would only stand in their way.
    if (flow.deadline < cycle_ / 2) pace.reset();
    const double size = room_taken(header_bits + byte_bits * flow.payload_bytes) / reading_bits;
    const auto load = [&](Duration gap) {
        return static_cast<float>(size * to_ms(cycle_) /
                                  to_ms(std::clamp(gap, flow.min_period, std::max(flow.min_period, slowest_pace))));
    };
    *own = {flow.id, load(pace.value_or(slowest_pace)), load(pace ? flow.min_period : slowest_pace), now,
            flow.direction == Direction::up && flow.deadline < cycle_};
}

void Demands::on_child(Instant now, Address child, std::size_t radio, Demand demand) {
    auto known = std::ranges::find(children_, child, &Child::address);
    if (known == children_.end()) {
        if (children_.size() == most_children_) return;
        known = children_.emplace(known);
    }
    *known = {child, static_cast<std::uint8_t>(radio), demand, now, known->booked};
    if (demand.planned == 0) children_.erase(known);
}

void Demands::tidy(Instant now) {
    std::erase_if(own_, [&](const Own& own) { return now - own.seen_at > 2 * memory; });
    std::erase_if(children_, [&](const Child& child) { return now - child.told_at > memory; });
}

void Demands::forget_lapsed(Instant now, const std::function<bool(const Child&)>& is_booked) {
    for (Child& child : children_) {
        const bool booked = is_booked(child);
        if (std::exchange(child.booked, booked) && !booked && now - child.told_at > lapse_silence)
            child.demand.planned = 0;
    }
    std::erase_if(children_, [](const Child& child) { return child.demand.planned == 0; });
}

Demand Demands::total(double reserve) const {
    Demand total;
    for (const Own& own : own_) {
        total.headroom += own.most - own.present;
        total.planned += own.present + static_cast<float>(reserve) * (own.most - own.present);
    }
    for (const Child& child : children_) {
        total.planned += child.demand.planned;
        total.headroom += child.demand.headroom;
    }
    return total;
}

bool Demands::is_hurried() const { return std::ranges::any_of(own_, &Own::hurried); }

bool Demands::is_child(Address address) const { return std::ranges::count(children_, address, &Child::address) > 0; }

}  // namespace punctual::mesh::old
