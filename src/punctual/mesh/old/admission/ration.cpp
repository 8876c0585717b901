#include "punctual/mesh/old/admission/ration.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace punctual::mesh::old {
namespace {

/// Of a node's time, for sending. It takes as much again to receive them.
constexpr double spare_share = 0.08;
constexpr double lower_share = 0.15;
/// At a gateway, while such a promise is strained only on other branches. They share its radios and the band.
/// Also for commands that ask for no more, while that promise still has time. To thin those would fail them for little.
constexpr double middle_share = 0.3;
/// While no promise that ranks higher is strained.
constexpr double ample_share = 0.5;
constexpr Duration promise_memory = 10s;

/// A promise is strained once a message has less time left, or a command has spent more of its time at one hop.
constexpr Duration scant_time = 30ms;
constexpr double most_for_a_hop = 0.2;
/// One slow message may be a fade, and must not get lesser flows marked.
constexpr Duration shortest_strain = 1s;
constexpr Duration longest_strain = 20s;
constexpr Duration longest_shortage = 3s;
constexpr int claim_growth = 4;

/// So much of a ration's time may be spent ahead. A fast flow gets only half, so that it can't starve a slow one.
constexpr Duration most_credit = 500ms;
constexpr Duration fast_pace = 200ms;

/// A frame's own header, its turns and its acknowledgement. Readings share those.
constexpr Duration frame_time = 2ms;
constexpr int readings_per_frame = 4;

Duration air_of_try(const Message& message) {
    return air_of(message.payload.size()) + frame_time / (message.goes_down() ? 1 : readings_per_frame);
}

/// A command's receipt is as long as itself.
Duration air_of_first_try(const Message& message) { return air_of_try(message) * (message.goes_down() ? 2 : 1); }

bool spend(Instant now, Instant& paid_until, Duration cost, Duration credit) {
    if (paid_until > now + credit) return false;
    paid_until = std::max(paid_until, now) + cost;
    return true;
}

}  // namespace

void Ration::Claims::add(Instant now, FlowId flow, std::uint8_t priority, Duration shortest, Duration longest) {
    OfPriority& some = claims_.at(std::min(priority, lowest_priority));
    if (std::exchange(some.latest, flow) != flow) some.others_until = some.until;
    if (some.until < now - longest) some.since = now;
    some.until = now + std::clamp(claim_growth * (now - some.since), shortest, longest);
}

bool Ration::Claims::outrank(Instant now, const Message& message) const {
    const auto above = std::span(claims_).first(message.is_spare() ? claims_.size() : message.priority);
    return std::ranges::any_of(above, [&](const OfPriority& some) {
        return now < (some.latest == message.flow ? some.others_until : some.until);
    });
}

void Ration::on_promise(Instant now, FlowId flow, std::uint8_t priority) {
    promised_.add(now, flow, priority, promise_memory, promise_memory);
}

bool Ration::is_strained(Instant now, const Message& message, Instant arrived) {
    // Readings wait for company or an appointment on purpose.
    const bool held_up = message.goes_down() && now - arrived > scaled(message.expires - arrived, most_for_a_hop);
    return message.has_deadline() && (held_up || message.expires - now < scant_time);
}

void Ration::on_strain(Instant now, const Message& message, Address branch) {
    for (Claims* claims : {&strained_, &strained_on_[branch]})
        claims->add(now, message.flow, message.priority, shortest_strain, longest_strain);
    // Priority 0 is not left to run short first: its budgets are too small for the misses by which that shows.
    if (message.priority == 0) {
        short_of_time_.add(now, message.flow, message.priority, shortest_strain, longest_strain);
    } else if (message.expires - now < scant_time) {
        short_of_time_.add(now, message.flow, message.priority, shortest_strain, longest_shortage);
    }
}

bool Ration::is_lesser(Instant now, const Message& message) const {
    return (message.is_spare() || message.goes_down()) && promised_.outrank(now, message);
}

void Ration::on_offer(Instant now, const Message& message, Address branch) {
    account_of(message, branch).asked_ms.add(now, to_ms(air_of_first_try(message)));
}

bool Ration::admits(Instant now, const Message& message, Address branch) {
    on_offer(now, message, branch);
    std::erase_if(admitted_at_, [&](const auto& entry) { return entry.second <= now - fast_pace; });
    return pay_first_try(now, message, branch, admitted_at_.contains(message.flow));
}

bool Ration::admits_waiting(Instant now, const Message& command, Address branch) {
    return pay_first_try(now, command, branch, true);
}

bool Ration::admits_retry(Instant now, const Message& message, Address branch) {
    account_of(message, branch).asked_ms.add(now, to_ms(air_of_try(message)));
    return pay(now, message, branch, air_of_try(message), most_credit);
}

bool Ration::admits_given_up(Instant now, const Message& reading) {
    return spend(now, given_up_paid_until_, scaled(air_of_try(reading), 1 / spare_share), most_credit);
}

double Ration::share_for(Instant now, const Message& message, Address branch) {
    if (message.kind != Kind::spare_command && !strained_.outrank(now, message)) return ample_share;
    if (message.is_spare()) return spare_share;
    const bool modest = account_of(message, branch).asked_ms.at(now) <= middle_share;
    if (modest && !short_of_time_.outrank(now, message)) return middle_share;
    const auto here = strained_on_.find(branch);
    return here != strained_on_.end() && here->second.outrank(now, message) ? lower_share : middle_share;
}

bool Ration::pay_first_try(Instant now, const Message& message, Address branch, bool fast) {
    if (!pay(now, message, branch, air_of_first_try(message), most_credit / (fast ? 2 : 1))) return false;
    admitted_at_[message.flow] = now;
    return true;
}

bool Ration::pay(Instant now, const Message& message, Address branch, Duration air, Duration credit) {
    return spend(now, account_of(message, branch).paid_until, scaled(air, 1 / share_for(now, message, branch)), credit);
}

Ration::Account& Ration::account_of(const Message& message, Address branch) {
    return accounts_[{branch, message.is_spare() ? lowest_priority + 1 : message.priority}];
}

}  // namespace punctual::mesh::old
