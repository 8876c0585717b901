#include "punctual/mesh/manage/member.hpp"

#include <algorithm>

#include "punctual/wire/core_fields.hpp"

namespace punctual::mesh {
namespace {

/// Nine links fit a part. With eleven links a device in all, two radios a gateway lose 0.05 of their share.
constexpr std::size_t most_survey_parts = 4;
/// A device that reports in a cold start's crowd leaves the gateways this many spreads to plan and deliver.
constexpr int spreads_before_asking = 8;
/// In cycles. The gap between asks is about a second, and doubles up to eight.
constexpr int ask_gap = 30;
constexpr int most_ask_doublings = 3;
/// In cycles. The pieces of one repeat earn one confirmation.
constexpr int confirm_gap = 15;
/// Parts of which some pieces have come.
constexpr std::size_t most_incomplete = 2;

}  // namespace

Member::Member(const StationConfig& config, const Key& device_key, Epoch epoch)
    : self_(config.address),
      hardware_(config.hardware),
      epoch_(epoch),
      key_(device_key, epoch),
      random_(config.random_seed, number(epoch)),
      keeper_(config.address, 1, config.hardware, epoch) {}

Member::News Member::open(Instant now, const SharedTime& time, const Parcel& parcel) {
    if (parcel.direction != Direction::down || parcel.device != self_) return {};
    const NetworkTime network_now = time.mapping.to_network(now);
    if (!keeper_.take_notice(network_now.time_since_epoch() / Timing(hardware_).cycle(), parcel)) {
        const std::optional<ParcelKey::Opened> opened = key_.open(network_now, parcel);
        const std::optional<ToDevice> contents = opened ? decode_to_device(view(opened->contents)) : std::nullopt;
        if (!contents) return {};
        if (const auto* grant = std::get_if<Grant>(&*contents)) return take_grant(opened->sent_at, *grant);
        take_piece(now, opened->sent_at, std::get<PlanPiece>(*contents));
    }
    std::optional<Assignment> assignment = keeper_.take_assignment();
    if (!assignment) return {};
    held_from_ = std::max(now, time.mapping.to_local(assignment->starts_at));
    asks_ = 0;
    ask_at_ = now;
    return std::move(*assignment);
}

Member::News Member::take_grant(NetworkTime sent_at, const Grant& grant) {
    const auto [last, is_first] = granted_at_.try_emplace(grant.flow, sent_at);
    if (!is_first && sent_at <= last->second) return {};
    last->second = sent_at;
    return grant;
}

void Member::assemble(const PlanPiece& piece) {
    auto part = std::ranges::find_if(incomplete_, [&](const Incomplete& begun) {
        return begun.version == piece.version && begun.bytes.size() == piece.total_bytes;
    });
    if (part == incomplete_.end()) {
        if (incomplete_.size() == most_incomplete) incomplete_.erase(incomplete_.begin());
        part = incomplete_.insert(incomplete_.end(),
                                  {piece.version, Buffer(piece.total_bytes), std::vector<bool>(piece.total_bytes)});
    }
    std::ranges::copy(piece.bytes, part->bytes.begin() + piece.offset);
    std::fill_n(part->present.begin() + piece.offset, piece.bytes.size(), true);
    if (std::ranges::count(part->present, false) > 0) return;
    if (const auto sealed = decode_assignment(part->bytes)) keeper_.store(piece.version, *sealed, key_);
    incomplete_.erase(part);
}

void Member::take_piece(Instant now, NetworkTime sent_at, const PlanPiece& piece) {
    const Duration cycle = Timing(hardware_).cycle();
    if (!keeper_.holds(piece.version)) assemble(piece);
    if (!keeper_.holds(piece.version)) return;
    const bool is_repeat = std::exchange(to_confirm_, piece.version) == piece.version;
    confirm_at_ = is_repeat ? std::min(confirm_at_, std::max(now, confirmed_at_ + confirm_gap * cycle)) : now;
    if (piece.starts_in) keeper_.start(piece.version, sent_at.time_since_epoch() / cycle + *piece.starts_in);
}

std::size_t Member::fill(DeviceReport& report, const RadioSurvey& survey, std::size_t next,
                         std::size_t parcel_bytes) const {
    for (; next < survey.heard.size(); ++next) {
        report.links.push_back(to_report(survey.heard[next], hardware_));
        if (encode_contents(report, hardware_).size() > ParcelKey::room(0, parcel_bytes)) {
            report.links.pop_back();
            break;
        }
    }
    return next;
}

void Member::split_survey(Instant now, const Situation& situation, const RadioSurvey& survey) {
    const Duration spread = situation.report_spread;
    ask_at_ = now + spreads_before_asking * spread;
    // A device that comes late has heard too little to replace what the gateways know. It only asks.
    if (spread == 0s) return;
    ask_at_ += ask_gap * Timing(hardware_).cycle() + random_.between(0s, spread);
    std::vector<DeviceReport> parts;
    for (std::size_t next = 0; parts.empty() || (next < survey.heard.size() && parts.size() < most_survey_parts);) {
        DeviceReport& part = parts.emplace_back(DeviceReport{.purpose = DeviceReport::Purpose::survey});
        if (parts.size() == 1) part.noise = to_report(survey.noise_dbm, hardware_);
        next = fill(part, survey, next, most_parcel_bytes);
    }
    parts.back().ends_survey = true;
    const Duration turn = spread / std::ssize(parts);
    for (std::int64_t index = std::ssize(parts) - 1; index >= 0; --index)
        survey_parts_.emplace_back(now + index * turn + random_.between(0s, turn), std::move(parts[index]));
}

DeviceReport Member::ask(Instant now, const Situation& situation, const RadioSurvey& survey) {
    const std::optional<PlanVersion> running = keeper_.running();
    DeviceReport report{.purpose = running ? DeviceReport::Purpose::broken : DeviceReport::Purpose::ask,
                        .held = running ? running : keeper_.latest()};
    for (const auto& [neighbour, since] : situation.broken) {
        if (running && now >= worth_reporting_at(since, hardware_)) report.broken.push_back(neighbour);
    }
    // Each ask is small enough for any planned link, and tells of other neighbours than the last.
    if (next_link_to_tell_ >= survey.heard.size() || asks_ == 0) next_link_to_tell_ = 0;
    next_link_to_tell_ = fill(report, survey, next_link_to_tell_, small_parcel_bytes);
    const Duration gap = ask_gap * Timing(hardware_).cycle() * (1 << std::min(asks_++, most_ask_doublings));
    ask_at_ = now + random_.between(gap, gap * 3 / 2);
    return report;
}

bool Member::gives_up_plan(const PlanRunner& runner) {
    if (!keeper_.lacks_a_part() || !keeper_.running() || runner.broken_links().empty()) return false;
    keeper_.stop();
    return true;
}

Instant Member::ask_due(const Situation& situation) const {
    if (!keeper_.running() || keeper_.lacks_a_part()) return ask_at_;
    if (situation.broken.empty()) return never;
    return std::max(ask_at_, worth_reporting_at(std::max(situation.broken.front().since, held_from_), hardware_));
}

Instant Member::next_due(const Situation& situation) const {
    const Instant reply_at = std::min(confirm_at_, keeper_.has_parcel() ? pass_on_at_ : never);
    if (!surveyed_) return std::min(situation.surveyed_at, reply_at);
    return std::min({survey_parts_.empty() ? never : survey_parts_.back().first, reply_at, ask_due(situation)});
}

std::optional<Parcel> Member::poll(Instant now, const Situation& situation, const Measure& measure) {
    if (!surveyed_ && now >= situation.surveyed_at) {
        surveyed_ = true;
        split_survey(now, situation, measure());
    }
    if (now < next_due(situation)) return std::nullopt;
    if (keeper_.has_parcel() && now >= pass_on_at_) {
        // No faster than a queue can take them.
        pass_on_at_ = now + Timing(hardware_).cycle() * 4 / static_cast<int>(hardware_.queue_messages);
        return keeper_.take_parcel();
    }
    DeviceReport report{.held = to_confirm_};
    if (now >= confirm_at_) {
        confirm_at_ = never;
        confirmed_at_ = now;
    } else if (!survey_parts_.empty() && now >= survey_parts_.back().first) {
        report = std::move(survey_parts_.back().second);
        survey_parts_.pop_back();
    } else {
        report = ask(now, situation, measure());
    }
    Parcel parcel{.device = self_};
    key_.seal(situation.time.mapping.to_network(now), encode_contents(report, hardware_), parcel);
    return parcel;
}

}  // namespace punctual::mesh
