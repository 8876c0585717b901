#include "punctual/mesh/manage/member.hpp"

#include <algorithm>

#include "punctual/wire/core_fields.hpp"

namespace punctual::mesh {
namespace {

/// A device that reports in a cold start's crowd leaves the gateways this many spreads to plan and deliver.
constexpr int spreads_before_asking = 8;
constexpr Duration longest_first_delivery = 35s;
/// In cycles. The gap between asks is about a second, and doubles after every other up to eight.
constexpr int ask_gap = 30;
constexpr int most_ask_doublings = 3;
/// In cycles. The pieces of one repeat earn one confirmation.
constexpr int confirm_gap = 15;
/// In cycles, and up to as much more at random. A gateway that is away for less costs no parcels.
constexpr int check_in_wait = 120;
/// In cycles. A request that comes sooner after a survey began has crossed its report.
constexpr int survey_gap = 120;
/// In cycles: 8 s. Patches and standby plans have mostly come by then, and cost less air than a new survey.
constexpr int plea_wait = 240;
/// In cycles. The gap between pleas is about two seconds, and doubles after every third up to eight.
constexpr int plea_gap = 60;
constexpr int most_plea_doublings = 2;
/// Parts of which some pieces have come.
constexpr std::size_t most_incomplete = 2;
/// No correction of the network time is nearly as large.
constexpr Duration most_step_back = 400ms;

}  // namespace

Member::Member(const StationConfig& config, const Key& device_key, Epoch epoch, Challenge challenge)
    : self_(config.address),
      hardware_(config.hardware),
      epoch_(epoch),
      least_time_{.rate = 0},
      challenge_(challenge),
      key_(device_key, epoch, challenge),
      random_(config.random_seed, number(epoch)),
      surveyor_(hardware_, Random(random_.bits())),
      keeper_(config.address, 1, config.hardware, epoch),
      first_check_in_wait_(scaled(check_in_wait * Timing(hardware_).cycle(), 1 + random_.uniform())) {}

bool Member::follow_time(Instant now, const ClockMapping& time) {
    const NetworkTime present = time.to_network(now);
    const NetworkTime least = least_time_.to_network(now);
    if (present >= least) least_time_ = {now, present, 1 - 2e-6 * hardware_.clock_ppm};
    return present >= least - most_step_back;
}

std::optional<Assignment> Member::resume() {
    keeper_.hand_over_again();
    return keeper_.take_assignment();
}

void Member::set_keys(const KeyPair& keys) {
    key_ = ParcelKey(keys.sealing, epoch_, challenge_);
    former_key_ = keys.other;
}

void Member::show_key(Instant now) {
    if (!keeper_.running() || confirm_at_ != never) return;
    to_confirm_ = *keeper_.running();
    confirm_at_ = now;
}

Member::News Member::open(Instant now, const SharedTime& time, const Parcel& parcel, bool is_wayless) {
    if (parcel.direction != Direction::down || parcel.device != self_) return {};
    const NetworkTime network_now = time.mapping.to_network(now);
    const bool lacked_a_part = keeper_.lacks_a_part();
    if (!keeper_.take_notice(network_now.time_since_epoch() / Timing(hardware_).cycle(), parcel)) {
        std::optional<ParcelKey::Opened> opened = key_.open(network_now, parcel);
        own_key_used_ |= opened.has_value();
        std::optional<ParcelKey> former;
        if (!opened && former_key_) opened = former.emplace(*former_key_, epoch_, challenge_).open(network_now, parcel);
        const std::optional<ToDevice> contents = opened ? decode_to_device(view(opened->contents)) : std::nullopt;
        if (!contents) return {};
        if (const auto* grant = std::get_if<Grant>(&*contents)) return take_grant(opened->sent_at, *grant);
        if (std::holds_alternative<SurveyRequest>(*contents)) {
            const bool is_lost = searches_ > 0 && (is_wayless || asking_since_ != never);
            if (is_lost) keeper_.forget_parts();
            const bool begins = begin_survey(now, is_lost);
            return is_lost ? News(FreshStart{}) : begins ? News(SurveyRequest{}) : News();
        }
        take_piece(now, opened->sent_at, std::get<PlanPiece>(*contents), former ? *former : key_);
    }
    std::optional<Assignment> assignment = keeper_.take_assignment();
    // The notice may have been another region's. The answer to its ask is then the part that it runs already.
    if (assignment || (lacked_a_part && !keeper_.lacks_a_part())) {
        asks_ = 0;
        asking_since_ = never;
        ask_at_ = now;
    }
    return assignment ? News(std::move(*assignment)) : News();
}

bool Member::begin_survey(Instant now, bool is_lost) {
    if (surveyor_.is_sending_survey() || keeper_.running() ||
        now < survey_began_at_ + survey_gap * Timing(hardware_).cycle())
        return false;
    surveyor_.owe_survey(is_lost);
    asks_ = searches_ = 0;
    asking_since_ = never;
    survey_began_at_ = ask_at_ = now;
    return true;
}

Member::News Member::take_grant(NetworkTime sent_at, const Grant& grant) {
    const auto [last, is_first] = granted_at_.try_emplace(grant.flow, sent_at);
    if (!is_first && sent_at <= last->second) return {};
    last->second = sent_at;
    return grant;
}

void Member::assemble(const PlanPiece& piece, const ParcelKey& key) {
    const bool has_former_key = &key != &key_;
    auto part = std::ranges::find_if(incomplete_, [&](const Incomplete& begun) {
        return begun.version == piece.version && begun.bytes.size() == piece.total_bytes &&
               begun.has_former_key == has_former_key;
    });
    if (part == incomplete_.end()) {
        if (incomplete_.size() == most_incomplete) incomplete_.erase(incomplete_.begin());
        part = incomplete_.insert(incomplete_.end(), {piece.version, Buffer(piece.total_bytes),
                                                      std::vector<bool>(piece.total_bytes), has_former_key});
    }
    std::ranges::copy(piece.bytes, part->bytes.begin() + piece.offset);
    std::fill_n(part->present.begin() + piece.offset, piece.bytes.size(), true);
    if (std::ranges::count(part->present, false) > 0) return;
    if (const auto sealed = decode_assignment(part->bytes)) keeper_.store(piece.version, *sealed, key);
    incomplete_.erase(part);
}

void Member::take_piece(Instant now, NetworkTime sent_at, const PlanPiece& piece, const ParcelKey& key) {
    const Duration cycle = Timing(hardware_).cycle();
    if (!keeper_.holds(piece.version)) assemble(piece, key);
    if (!keeper_.holds(piece.version)) return;
    const bool is_repeat = std::exchange(to_confirm_, piece.version) == piece.version;
    confirm_at_ = is_repeat ? std::min(confirm_at_, std::max(now, confirmed_at_ + confirm_gap * cycle)) : now;
    if (piece.starts_in) keeper_.start(piece.version, sent_at.time_since_epoch() / cycle + *piece.starts_in);
}

DeviceReport Member::ask(Instant now, const RadioSurvey& survey) {
    DeviceReport report{.purpose = DeviceReport::Purpose::ask};
    // Each ask is small enough for any planned link, and tells of other neighbours than the last.
    if (next_link_to_tell_ >= survey.heard.size() || asks_ == 0) next_link_to_tell_ = 0;
    next_link_to_tell_ = surveyor_.fill(report, survey, next_link_to_tell_, small_parcel_bytes);
    const Duration gap = ask_gap * Timing(hardware_).cycle() * (1 << std::min(asks_++ / 2, most_ask_doublings));
    ask_at_ = now + random_.between(gap, gap * 3 / 2);
    return report;
}

bool Member::gives_up_plan(const PlanRunner& runner) {
    if (!keeper_.lacks_a_part() || !keeper_.running() || runner.broken_links().empty()) return false;
    keeper_.stop();
    return true;
}

Instant Member::ask_due(const Situation& situation) const {
    const bool wants_a_part = !keeper_.is_running() || keeper_.lacks_a_part();
    if (!wants_a_part || surveyor_.is_sending_survey()) return never;
    // The first plan may wait long for a crowd's last parts, and asks from all that have theirs would drown its notice.
    const Surveyor::Findings& findings = situation.findings;
    const bool awaits_first_start = findings.report_spread > 0s && keeper_.latest() && !findings.hears_a_plan;
    return std::max(ask_at_, findings.surveyed_at + (awaits_first_start ? longest_first_delivery : 0s));
}

/// A device whose plan leads nowhere says which part it runs. It may have missed a new plan or hop key together with
/// its parent, and then has no broken link to report.
Instant Member::check_in_due(const Situation& situation) const {
    if (situation.wayless_since == never || !keeper_.running()) return never;
    return std::max(situation.wayless_since + first_check_in_wait_, check_in_at_);
}

Instant Member::lost_since(const Situation& situation) const {
    if (!keeper_.is_running()) return asking_since_;
    // A rescue link that seems to work may lead in a circle. If it did work, a patch would have come.
    const Instant unrescued = situation.parentless_since != never
                                  ? situation.parentless_since + plea_wait * Timing(hardware_).cycle()
                                  : never;
    return std::min({asking_since_, situation.wayless_since, unrescued});
}

Instant Member::plea_due(const Situation& situation) const {
    const Instant since = lost_since(situation);
    if (since == never || surveyor_.is_sending_survey()) return never;
    return std::max(since + scaled(plea_wait * Timing(hardware_).cycle(), situation.findings.caution), search_at_);
}

bool Member::defers_plea(Instant now, const Situation& situation, Duration least_gap) {
    if (now >= std::max(searched_at_, lost_since(situation)) + least_gap) return false;
    const Duration gap = plea_gap * Timing(hardware_).cycle();
    search_at_ = now + random_.between(gap, 2 * gap);
    return true;
}

std::optional<Parcel> Member::plead(Instant now, const Situation& situation,
                                    const std::function<RadioSurvey(Instant)>& heard_since) {
    const Instant since = lost_since(situation);
    if (searched_at_ < since) searches_ = 0;
    const RadioSurvey survey = heard_since(std::max(since, std::exchange(searched_at_, now)));
    // The answer comes through a neighbour that the plea names, so each names others than the last.
    if (next_link_to_plead_ >= survey.heard.size() || searches_ == 0) next_link_to_plead_ = 0;
    const int cycles = plea_gap << std::min(searches_++ / 3, most_plea_doublings);
    const Duration gap = scaled(cycles * Timing(hardware_).cycle(), situation.findings.caution);
    search_at_ = now + random_.between(gap, gap * 3 / 2);
    if (survey.heard.empty()) return std::nullopt;
    DeviceReport report{.purpose = DeviceReport::Purpose::plea,
                        .held = keeper_.running() ? keeper_.running() : keeper_.latest()};
    surveyor_.follow(now, situation.time);
    next_link_to_plead_ = surveyor_.fill(report, survey, next_link_to_plead_, small_parcel_bytes);
    return seal(now, situation.time, report, searches_ % 3 == 0);
}

Parcel Member::seal(Instant now, const SharedTime& time, const DeviceReport& report, bool goes_round) const {
    Parcel parcel{.device = self_, .goes_round = goes_round};
    key_.seal(time.mapping.to_network(now), encode_contents(report, hardware_), parcel);
    return parcel;
}

Instant Member::next_due(const Situation& situation) const {
    const Instant reply_at = std::min(confirm_at_, keeper_.has_parcel() ? pass_on_at_ : never);
    return std::min({surveyed_ ? ask_due(situation) : situation.findings.surveyed_at, reply_at, check_in_due(situation),
                     surveyor_.next_due(situation.findings)});
}

std::optional<Parcel> Member::poll(Instant now, const Situation& situation, const Measure& measure) {
    // A device that comes late has heard too little to replace what the gateways know. It only asks.
    const Duration spread = situation.findings.report_spread;
    if (now >= situation.findings.surveyed_at && !std::exchange(surveyed_, true) && spread > 0s) {
        surveyor_.owe_survey();
        ask_at_ =
            now + spreads_before_asking * spread + ask_gap * Timing(hardware_).cycle() + random_.between(0s, spread);
    }
    if (now < next_due(situation)) return std::nullopt;
    if (keeper_.has_parcel() && now >= pass_on_at_) {
        // No faster than a queue can take them.
        pass_on_at_ = now + Timing(hardware_).cycle() * 4 / static_cast<int>(hardware_.queue_messages);
        return keeper_.take_parcel();
    }
    std::optional<DeviceReport> report = DeviceReport{.held = to_confirm_};
    if (now >= confirm_at_) {
        confirm_at_ = never;
        confirmed_at_ = now;
    } else if (now >= check_in_due(situation)) {
        check_in_at_ = now + std::min<Duration>(now - situation.wayless_since, 1min);
        report = {
            .purpose = DeviceReport::Purpose::news, .held = keeper_.running(), .losses = situation.findings.losses};
    } else {
        surveyor_.follow(now, situation.time);
        report = now >= ask_due(situation) ? ask(now, measure()) : surveyor_.poll(now, situation.findings, measure);
        if (!report) return std::nullopt;
        if (report->ends_survey) ask_at_ = std::max(ask_at_, now + ask_gap * Timing(hardware_).cycle());
        if (report->purpose != DeviceReport::Purpose::survey)
            report->held = keeper_.running() ? keeper_.running() : keeper_.latest();
    }
    if (report->has_challenge()) report->challenge = challenge_;
    const bool is_ask = report->purpose == DeviceReport::Purpose::ask;
    if (is_ask && situation.findings.hears_a_plan) asking_since_ = std::min(asking_since_, now);
    return seal(now, situation.time, *report, is_ask && asks_ > 2 && asks_ % 2 == 1);
}

}  // namespace punctual::mesh
