#include "punctual/mesh/manage/surveyor.hpp"

namespace punctual::mesh {
namespace {

/// Nine links fit a part. With eleven links a device in all, two radios a gateway lose 0.05 of their share.
constexpr std::size_t most_survey_parts = 4;
/// Two links fit each.
constexpr std::size_t most_small_parts = 8;
/// In cycles. A late survey's parts are too long for most slots, so they leave each other time to contend.
constexpr int least_spread = 12;
/// News is not confirmed. It is told so often, and for as long as a link is lost. The gap in cycles doubles from about
/// a second to two minutes.
constexpr int least_times_told = 3;
constexpr int news_gap = 30;
constexpr int most_news_doublings = 7;

Instant changed_at(const Surveyor::Findings& findings) {
    return std::max(
        {findings.noise_changed_at, findings.losses_changed_at, findings.hearing_mended_at, findings.signal_step.at});
}

}  // namespace

Surveyor::Findings findings_of(const Joining& joining) {
    return {joining.surveyed_at(), joining.report_spread(), joining.noise_changed_at(), joining.losses_changed_at(),
            joining.losses(),      joining.hears_a_plan(),  joining.caution(),          joining.hearing_mended_at(),
            joining.signal_step()};
}

void Surveyor::follow(Instant now, const SharedTime& time) {
    if (!time.tuning) return;
    const ChannelSet channels = time.tuning->at(time.mapping.to_network(now));
    if (std::exchange(channels_, channels) != channels) hardware_.channels = channels_in(channels);
}

std::size_t Surveyor::fill(DeviceReport& report, const RadioSurvey& survey, std::size_t next,
                           std::size_t parcel_bytes) const {
    report.channels = channels_;
    for (; next < survey.heard.size(); ++next) {
        report.links.push_back(to_report(survey.heard[next], hardware_));
        if (encode_contents(report, hardware_).size() > ParcelKey::room(0, parcel_bytes)) {
            report.links.pop_back();
            break;
        }
    }
    return next;
}

void Surveyor::split_survey(Instant now, const Findings& findings, const RadioSurvey& survey) {
    const std::size_t most_parts = in_small_parts_ ? most_small_parts : most_survey_parts;
    std::vector<DeviceReport> parts;
    for (std::size_t next = 0; parts.empty() || (next < survey.heard.size() && parts.size() < most_parts);) {
        DeviceReport& part =
            parts.emplace_back(DeviceReport{.purpose = DeviceReport::Purpose::survey, .losses = findings.losses});
        if (parts.size() == 1) part.noise = to_report(survey.noise_dbm, hardware_);
        next = fill(part, survey, next, in_small_parts_ ? small_parcel_bytes : most_parcel_bytes);
    }
    parts.back().ends_survey = true;
    const Duration turn =
        std::max(findings.report_spread, least_spread * Timing(hardware_).cycle()) / std::ssize(parts);
    for (std::int64_t index = std::ssize(parts) - 1; index >= 0; --index)
        survey_parts_.emplace_back(now + index * turn + random_.between(0s, turn), std::move(parts[index]));
}

Instant Surveyor::news_due(const Findings& findings) const {
    if (changed_at(findings) > told_change_) return changed_at(findings);
    return times_told_ < least_times_told || !findings.losses.empty() ? repeat_at_ : never;
}

Instant Surveyor::next_due(const Findings& findings) const {
    return std::min({owes_survey_ ? findings.surveyed_at : never,
                     survey_parts_.empty() ? never : survey_parts_.back().first, news_due(findings)});
}

std::optional<DeviceReport> Surveyor::poll(Instant now, const Findings& findings, const Measure& measure) {
    if (now >= findings.surveyed_at && std::exchange(owes_survey_, false)) split_survey(now, findings, measure());
    if (!survey_parts_.empty() && now >= survey_parts_.back().first) {
        DeviceReport part = std::move(survey_parts_.back().second);
        survey_parts_.pop_back();
        survey_parts_.shrink_to_fit();
        return part;
    }
    if (now < news_due(findings)) return std::nullopt;
    if (std::exchange(told_change_, changed_at(findings)) != changed_at(findings)) times_told_ = 0;
    const Duration gap = news_gap * Timing(hardware_).cycle() * (1 << std::min(times_told_++, most_news_doublings));
    repeat_at_ = now + random_.between(gap, gap * 3 / 2);
    DeviceReport news{.purpose = DeviceReport::Purpose::news, .losses = findings.losses, .channels = channels_};
    if (findings.noise_changed_at != Instant::min()) news.noise = to_report(measure().noise_dbm, hardware_);
    news.hears_well_again = findings.hearing_mended_at != Instant::min();
    if (times_told_ <= least_times_told && findings.signal_step.at != Instant::min()) {
        RadioSurvey survey = measure();
        std::erase_if(survey.heard, [&](const HeardLink& link) { return link.from != findings.signal_step.parent; });
        fill(news, survey, 0, small_parcel_bytes);
    }
    return news;
}

}  // namespace punctual::mesh
