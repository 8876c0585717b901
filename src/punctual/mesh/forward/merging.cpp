#include "punctual/mesh/forward/merging.hpp"

#include <algorithm>
#include <utility>

#include "punctual/mesh/frame/message_list.hpp"

namespace punctual::mesh {
namespace {

/// More than one radio can carry at a reading a second. They take 12 KiB.
constexpr std::size_t most_flows = 512;
/// Too short for a page of serials to have gone another way, at any period over 18 ms.
constexpr Duration brief_memory = 300ms;
constexpr Duration long_memory = 5s;
/// Less than `SerialWindow::guess` allows for, since an acknowledgement may have been another frame's.
constexpr Serial longest_step = serial_page / 2;

/// Time for the gateway to name the flow. It doubles while objections go on, as they do if a relay alters any flow.
constexpr Duration first_pause = 250ms;
constexpr Duration longest_merge_pause = 64s;
/// A flow that is named again is barred for four times as long, up to three hours.
constexpr Duration first_bar = 10s;
constexpr std::uint8_t most_bars = 6;

/// All of a slow flow's messages do, and few of a fast one's.
bool proves_life(const Message& message) { return message.kind == Kind::proof || message.kind == Kind::vital_reading; }

}  // namespace

bool Merging::allows(Instant now, Address gateway, const Message& message) const {
    if (!message.may_merge() || now < paused_until_) return false;
    const auto flow = std::ranges::lower_bound(flows_, message.flow, {}, &Flow::id);
    if (flow == flows_.end() || flow->id != message.flow || flow->gateway != gateway || now < flow->barred_until)
        return false;
    const Instant taken_at = message.kind == Kind::proof ? flow->taken_at : flow->payload_taken_at;
    if (taken_at <= now - long_memory) return false;
    // A device that has restarted begins a block that the gateway may not know of, and sends no bare proof at first.
    if (!message.brief) {
        const Serial place = message.serial % serial_block;
        return is_bare_proof(message) || place >= std::clamp<Serial>(flow->place, 1, serial_page + 1);
    }
    const Serial skipped = (message.serial - flow->serial - 1) % serial_page;
    return skipped < (taken_at > now - brief_memory ? longest_step : 1);
}

bool Merging::may_clip(Instant now, const Message& message, Instant arrived) const {
    const auto flow = std::ranges::lower_bound(flows_, message.flow, {}, &Flow::id);
    // A gateway knows a valve's serials by its commands, any number of which may have been lost.
    if (!flow->is_sensor || !proves_life(message)) return false;
    const bool is_fast = flow->payload_taken_at > now - brief_memory;
    if (flow->was_brief)
        return message.is_reading() && is_fast && (message.serial - flow->serial - 1) % serial_page < longest_step;
    // The gateway looks back only a few serials. Many may overtake a fast flow's message by another way, and so may an
    // alarm's first readings one that has waited.
    const Instant sent = message.kind == Kind::proof ? message.expires - notice_life : arrived;
    if (!flow->proved_life || (is_fast && message.is_reading()) || sent < now - brief_memory) return false;
    return (message.serial - flow->place) % serial_block <= most_merged_ahead;
}

Merging::Flow& Merging::entry(Instant now, FlowId id) {
    const auto place = [&] { return std::ranges::lower_bound(flows_, id, {}, &Flow::id); };
    if (const auto found = place(); found != flows_.end() && found->id == id) return *found;
    if (flows_.size() == most_flows) {
        flows_.erase(std::ranges::min_element(
            flows_, {}, [](const Flow& flow) { return std::max(flow.taken_at, flow.barred_until); }));
    }
    return *flows_.insert(place(), {.id = id, .taken_at = now});
}

void Merging::on_taken(Instant now, Address gateway, const Message& message) {
    if (!message.may_merge()) return;
    Flow& flow = entry(now, message.flow);
    if (std::exchange(flow.gateway, gateway) != gateway) flow.payload_taken_at = Instant::min();
    flow.taken_at = now;
    flow.is_sensor = message.is_reading() || (flow.is_sensor && message.kind == Kind::proof);
    flow.was_brief = message.brief;
    flow.proved_life = proves_life(message);
    if (!message.brief) flow.place = static_cast<std::uint16_t>(message.serial % serial_block);
    if (message.kind == Kind::proof) return;
    flow.payload_taken_at = now;
    flow.serial = static_cast<std::uint8_t>(message.serial % serial_page);
}

void Merging::on_objection(Instant now, const Objection& objection) {
    if (objection.flow) {
        Flow& flow = entry(now, *objection.flow);
        if (now < flow.barred_until) return;
        flow.bars = std::min<std::uint8_t>(flow.bars + 1, most_bars);
        flow.barred_until = now + first_bar * (1 << 2 * (flow.bars - 1));
    } else if (now >= paused_until_) {
        pause_ = paused_until_ > now - longest_merge_pause ? std::min(2 * pause_, longest_merge_pause) : first_pause;
        paused_until_ = now + pause_;
        // Each flow must show its own tag, however slow it is.
        for (Flow& flow : flows_) flow.gateway = broadcast;
    }
}

}  // namespace punctual::mesh
