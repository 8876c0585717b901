#include "punctual/mesh/manage/survey_pool.hpp"

#include <algorithm>

namespace punctual::mesh {

RadioReport to_report(const RadioSurvey& survey, const Hardware& hardware) {
    RadioReport report{survey.at.node, survey.at.radio, to_report(survey.noise_dbm, hardware)};
    for (const HeardLink& link : survey.heard) report.links.push_back(to_report(link, hardware));
    return report;
}

Survey from_reports(const std::vector<RadioReport>& reports, const Hardware& hardware) {
    // A radio whose noise is not known is taken to be as quiet as its data sheet says.
    ByChannel<float> usual_noise;
    usual_noise.values.fill(static_cast<float>(hardware.sensitivity_dbm) - 1);
    Survey survey;
    for (const RadioReport& report : reports) {
        RadioSurvey& radio = survey.emplace_back(RadioSurvey{
            {report.node, report.radio}, report.noise ? from_report(*report.noise, hardware) : usual_noise});
        for (const LinkReport& link : report.links) radio.heard.push_back(from_report(link, hardware));
    }
    return survey;
}

void SurveyPool::add(const RadioReport& report, bool replaces) {
    RadioReport& kept =
        reports_.try_emplace({report.node, report.radio}, RadioReport{report.node, report.radio}).first->second;
    if (report.noise && (replaces || !kept.noise)) kept.noise = report.noise;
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
