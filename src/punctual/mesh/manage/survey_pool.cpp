#include "punctual/mesh/manage/survey_pool.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// A radio whose noise is not known is taken to be as quiet as its data sheet says.
ByChannel<float> noise_of(const std::optional<NoiseReport>& report, const Hardware& hardware) {
    ByChannel<float> usual;
    usual.values.fill(static_cast<float>(hardware.sensitivity_dbm) - 1);
    return report ? from_report(*report, hardware) : usual;
}

}  // namespace

RadioReport to_report(const RadioSurvey& survey, const Hardware& hardware) {
    RadioReport report{survey.at.node, survey.at.radio, to_report(survey.noise_dbm, hardware)};
    for (const HeardLink& link : survey.heard) report.links.push_back(to_report(link, hardware));
    return report;
}

Survey from_reports(const std::vector<RadioReport>& reports, const Hardware& hardware) {
    Survey survey;
    for (const RadioReport& report : reports) {
        RadioSurvey& radio =
            survey.emplace_back(RadioSurvey{{report.node, report.radio}, noise_of(report.noise, hardware)});
        for (const LinkReport& link : report.links) radio.heard.push_back(from_report(link, hardware));
    }
    return survey;
}

void SurveyPool::add(const RadioReport& report, bool replaces) {
    RadioReport& kept =
        reports_.try_emplace({report.node, report.radio}, RadioReport{report.node, report.radio}).first->second;
    for (auto radio = reports_.lower_bound({report.node, 0});
         radio != reports_.end() && radio->first.node == report.node; ++radio) {
        if (report.noise && (replaces || !radio->second.noise)) radio->second.noise = report.noise;
    }
    for (const LinkReport& link : report.links) {
        const auto known = std::ranges::find(kept.links, link.from, &LinkReport::from);
        if (known == kept.links.end()) {
            if (kept.links.size() == most_links) kept.links.erase(kept.links.begin());
            kept.links.push_back(link);
        } else if (replaces) {
            *known = link;
        }
    }
}

void SurveyPool::keep_only(std::span<const Address> nodes) {
    std::erase_if(reports_, [&](const auto& entry) { return !std::ranges::binary_search(nodes, entry.first.node); });
}

bool SurveyPool::differs(Address node, const NoiseReport& noise, const Hardware& hardware) const {
    const ByChannel<float> known = noise_of(has(node) ? reports_.at({node, 0}).noise : std::nullopt, hardware);
    const ByChannel<float> told = from_report(noise, hardware);
    return std::ranges::any_of(hardware.channels,
                               [&](Channel one) { return std::abs(told[one] - known[one]) >= notable_noise_db; });
}

std::span<const LinkReport> SurveyPool::links_of(Address device) const {
    const auto found = reports_.find({device, 0});
    return found != reports_.end() ? std::span(found->second.links) : std::span<const LinkReport>();
}

std::vector<RadioReport> SurveyPool::among(std::span<const Address> nodes) const {
    std::vector<RadioReport> found;
    for (const Address node : nodes) {
        for (auto entry = reports_.lower_bound({node, 0}); entry != reports_.end() && entry->first.node == node;
             ++entry) {
            std::erase_if(found.emplace_back(entry->second).links,
                          [&](const LinkReport& link) { return !std::ranges::binary_search(nodes, link.from); });
        }
    }
    return found;
}

}  // namespace punctual::mesh
