#include "punctual/controller/history/batch_scan.hpp"

#include "punctual/controller/history/doubt.hpp"

namespace punctual::control {
namespace {

/// For a gateway that pulses, but does not answer. One whose disk hangs says so sooner.
constexpr Duration answering_time = 5s;
/// For gateways that are needed to come back. Links that closed while this client stalled are up again by then.
constexpr Duration returning_time = 2s;
/// The last gateway may have rows that were never acknowledged, so it is waited for a moment.
constexpr Duration time_for_the_last = 100ms;
constexpr Duration own_stall = 1s;
constexpr Duration following_period = 250ms;

}  // namespace

std::vector<wire::Batch> BatchScan::on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply) {
    const auto found = sources_.find(from.gateway);
    if (found == sources_.end() || found->second.link != from.link || !reply.covered.well_formed()) return {};
    found->second = {from.link,       std::nullopt,  now, reply.reached.value_or(UtcTime::max()),
                     reply.listed_at, reply.standing};
    std::vector<wire::Batch> fresh;
    for_each_encoded<wire::Batch>(reply.batches, [&](const wire::Batch& batch) {
        if (request_.known.contains(batch.id)) return;
        request_.known.add(batch.id);
        fresh.push_back(batch);
    });
    request_.known.add(reply.covered);
    return fresh;
}

bool BatchScan::is_present(Instant now, Address gateway, const Source& source) const {
    if (is_done(source)) return true;
    const GatewayLink* link = gateways_.find(gateway);
    return link != nullptr && link->link == source.link && !link->dead(now) &&
           may_hold_copies(directory_, gateways_, gateway) && now < source.asked_at.value_or(now) + answering_time;
}

void BatchScan::ask(Instant now) {
    UtcTime slowest = UtcTime::max();
    for (const GatewayLink& link : gateways_.all()) {
        Source& source = sources_.try_emplace(link.gateway, Source{link.link}).first->second;
        if (source.link != link.link && !is_done(source)) source = {link.link};
        if (is_present(now, link.gateway, source) && link.gateway != left_behind_)
            slowest = std::min(slowest, source.reached);
    }
    for (const GatewayLink& link : gateways_.all()) {
        Source& source = sources_.at(link.gateway);
        if (source.asked_at || is_done(source)) continue;
        const bool is_due =
            !source.answered_at || (source.reached == UtcTime::max()
                                        ? slowest == UtcTime::max() && now >= *source.answered_at + following_period
                                        : source.reached - lead <= slowest);
        if (!is_due) continue;
        source.asked_at = now;
        gateways_.send(link.link, request_);
        gateways_.flush(link.link);
    }
}

void BatchScan::note_lag(Instant now) {
    Source* awaited = nullptr;
    Instant since = long_ago;
    for (auto& [gateway, source] : sources_) {
        if (!is_present(now, gateway, source)) continue;
        if (source.asked_at && std::exchange(awaited, &source) != nullptr) return;
        since = std::max(since, source.asked_at.value_or(source.answered_at.value_or(now)));
    }
    if (awaited != nullptr && now >= since + time_for_the_last) awaited->lags = true;
}

std::optional<BatchScan::Progress> BatchScan::progress(Instant now) {
    if (const Instant before = std::exchange(ran_at_, now); before + own_stall < now) {
        short_since_ = never;
        for (auto& [gateway, source] : sources_) {
            if (source.asked_at) source.asked_at = now;
        }
    }
    note_lag(now);
    std::map<Address, wire::HistoryReply> replies;
    for (const auto& [gateway, source] : sources_) {
        if (is_present(now, gateway, source) && source.answered_at) replies[gateway] = source.standing;
    }
    left_behind_.reset();
    for (const auto& [gateway, source] : sources_) {
        if (!source.lags || left_behind_) continue;
        std::map<Address, wire::HistoryReply> others = replies;
        others.erase(gateway);
        if (!directory_.devices.empty() && gaps_in(others, request_.awaited, directory_, gateways_).empty())
            left_behind_ = gateway;
    }
    Progress progress;
    for (const auto& [gateway, source] : sources_) {
        if (!is_present(now, gateway, source) || gateway == left_behind_) continue;
        if (!source.answered_at) return std::nullopt;
        progress.reached = std::min(progress.reached, source.reached);
        progress.listed_at = std::min(progress.listed_at.value_or(source.listed_at), source.listed_at);
    }
    progress.gaps = gaps_in(replies, request_.awaited, directory_, gateways_);
    const auto is_absent = [&](const DeviceEntry& device) {
        return device.role == Role::gateway && !replies.contains(device.address) &&
               may_hold_copies(directory_, gateways_, device.address);
    };
    const bool is_short = !progress.gaps.empty() && std::ranges::any_of(directory_.devices, is_absent);
    short_since_ = is_short ? std::min(short_since_, now) : never;
    if (is_short && now < short_since_ + returning_time) return std::nullopt;
    return progress;
}

}  // namespace punctual::control
