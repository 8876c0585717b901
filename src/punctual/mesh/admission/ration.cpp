#include "punctual/mesh/admission/ration.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace punctual::mesh {
namespace {

/// Of a node's time, for sending. It takes as much again to receive them.
constexpr double spare_share = 0.08;
constexpr double lower_share = 0.15;
constexpr Duration promise_memory = 10s;

/// So much of a ration's time may be spent ahead. A fast flow gets only half, so that it can't starve a slow one.
constexpr Duration most_credit = 500ms;
constexpr Duration fast_pace = 200ms;

constexpr Duration byte_time = 32us;
constexpr std::size_t header_bytes = 10;
/// A frame's own header, its turns and its acknowledgement. Readings share those.
constexpr Duration frame_time = 2ms;
constexpr int readings_per_frame = 4;

Duration air_of_try(const Message& message) {
    return air_of(message.payload.size()) + frame_time / (message.goes_down() ? 1 : readings_per_frame);
}

}  // namespace

Duration air_of(std::size_t payload_bytes) { return byte_time * static_cast<int>(payload_bytes + header_bytes); }

void Ration::on_promise(Instant now, FlowId flow, std::uint8_t priority) {
    Promises& promises = promises_.at(std::min(priority, lowest_priority));
    if (std::exchange(promises.latest, flow) != flow) promises.others_until = promises.until;
    promises.until = now + promise_memory;
}

bool Ration::is_lesser(Instant now, const Message& message) const {
    if (!message.is_spare() && !message.goes_down()) return false;
    const auto above = std::span(promises_).first(message.is_spare() ? promises_.size() : message.priority);
    return std::ranges::any_of(above, [&](const Promises& some) {
        return now < (some.latest == message.flow ? some.others_until : some.until);
    });
}

bool Ration::admits(Instant now, const Message& message, Address branch) {
    std::erase_if(admitted_at_, [&](const auto& entry) { return entry.second <= now - fast_pace; });
    // A command's receipt is as long as itself.
    const Duration air = air_of_try(message) * (message.goes_down() ? 2 : 1);
    if (!pay(now, message, branch, air, most_credit / (admitted_at_.contains(message.flow) ? 2 : 1))) return false;
    admitted_at_[message.flow] = now;
    return true;
}

bool Ration::admits_retry(Instant now, const Message& message, Address branch) {
    return pay(now, message, branch, air_of_try(message), most_credit);
}

bool Ration::pay(Instant now, const Message& message, Address branch, Duration air, Duration credit) {
    Instant& paid_until =
        paid_until_.try_emplace({branch, message.is_spare() ? lowest_priority + 1 : message.priority}, now)
            .first->second;
    if (paid_until > now + credit) return false;
    paid_until = std::max(paid_until, now) + scaled(air, 1 / (message.is_spare() ? spare_share : lower_share));
    return true;
}

}  // namespace punctual::mesh
