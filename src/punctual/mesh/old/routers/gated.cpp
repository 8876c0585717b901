#include "punctual/mesh/old/routers/gated.hpp"

#include <algorithm>
#include <iterator>

#include "punctual/mesh/old/routers/downward.hpp"

namespace punctual::mesh::old {
namespace {

/// No message's turn is further off than this, so that long deadlines are not starved.
constexpr Duration longest_turn = 150ms;
constexpr Duration command_head_start = 150ms;
/// For each step of priority. A backlog then costs the lowest priority in it, before any source has heard of it.
constexpr Duration reading_head_start = 60ms;
/// A forecast runs long, since a retry takes whichever way is best. One that holds a flow out makes its messages spare,
/// and so comes true.
constexpr double leniency = 1.5;
/// A flow that sends this often is judged by its own messages within a second or two, so only a hopeless one is held
/// out.
constexpr Duration telling_pace = 300ms;
constexpr double telling_leniency = 3;

Intake::Outlet outlet_of(const Outlook& outlook) {
    Intake::Outlet outlet{.capacity = outlook.place.carries};
    for (const Queued& item : outlook.queue) {
        if (!item.message.has_deadline() || item.message.goes_down() || item.yields) continue;
        const Duration left = item.message.expires - outlook.now;
        outlet.least_left = outlet.queued++ == 0 ? left : std::min(outlet.least_left, left);
    }
    return outlet;
}

}  // namespace

Instant GatedRouter::turn(Instant now, const Message& message) const {
    const Instant due = std::min(message.expires, now + longest_turn);
    if (message.goes_down() && !ration_.is_lesser(now, message))
        return due - (1 + lowest_priority - message.priority) * command_head_start;
    // Proofs and receipts rank with priority 2.
    return message.has_deadline() ? due - (2 - message.priority) * reading_head_start : due;
}

void GatedRouter::on_arrival(Instant now, const Message& message, bool own) {
    gate_.on_message(now, message);
    holding_.on_arrival(now, message, own);
}

Instant GatedRouter::hold_until(const Outlook& outlook) {
    const Instant paused = gate_.reserve().paused_until(outlook.now, outlook.queue);
    if (paused > outlook.now) return paused;
    return holding_.release(outlook, time_needed(outlook), is_crowded());
}

bool GatedRouter::fits(Instant now, const Way& way, const Message& message) const {
    if (!message.has_deadline() && !message.is_spare()) return true;
    return now + (message.goes_down() ? downward::bound_from(way) : bound_up(way, message)) <= message.expires;
}

const Way* GatedRouter::choose(const Outlook& outlook, const Queued& item) {
    const Message& message = item.message;
    // Only a gateway holds commands back. Further on, a drop would waste the air that they have had.
    if (message.kind == Kind::spare_command && item.from == broadcast && !gate_.has_room(message.flow)) return nullptr;
    Ways fitting;
    std::ranges::copy_if(outlook.ways, std::back_inserter(fitting),
                         [&](const Way& way) { return fits(outlook.now, way, message); });
    if (fitting.empty()) return nullptr;
    Outlook narrowed = outlook;
    narrowed.ways = {fitting.data(), fitting.size()};
    const Way* way = message.goes_down() ? downward::choose(narrowed, item, is_crowded()) : choose_up(narrowed, item);
    return way == nullptr ? nullptr : &*std::ranges::find(outlook.ways, way->next, &Way::next);
}

RouterState GatedRouter::summarise(const Outlook& outlook) {
    if (outlook.direction == Direction::down) return downward::summarise(outlook);
    RouterState state = summarise_up(outlook);
    gate_.on_news(outlook.now, outlook.gateway_died);
    gate_.set_outlet(outlet_of(outlook), outlook.place.grows);
    gate_.advertise(outlook.now, &leader(outlook), state);
    return state;
}

RouterState GatedRouter::summarise_end(Instant now, std::size_t radios) {
    gate_.set_radios(radios);
    RouterState state{};
    gate_.advertise(now, nullptr, state);
    return state;
}

PathReport GatedRouter::assess(const Outlook& outlook, const FlowSpec& flow) {
    PathReport report =
        outlook.direction == Direction::up ? forecast_up(outlook, flow) : downward::forecast(outlook, flow);
    const Offered offered = outlook.offered.value_or(Offered{flow.period});
    if (gate_.is_shed(outlook.now, flow, offered)) {
        report.verdict = Verdict::shed;
    } else if (report.bound > scaled(flow.deadline, offered.pace <= telling_pace ? telling_leniency : leniency)) {
        const bool weak =
            std::ranges::all_of(outlook.ways, [](const Way& way) { return way.next->link.outage() > 0.1; });
        report.verdict = weak ? Verdict::weak_link : gate_.is_busy() ? Verdict::busy_relay : Verdict::path_too_slow;
    }
    return report;
}

}  // namespace punctual::mesh::old
