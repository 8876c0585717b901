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

void SurveyPool::merge(const RadioReport& report, const std::function<bool(const LinkReport&, bool is_known)>& takes,
                       bool replaces_noise) {
    RadioReport& kept =
        reports_.try_emplace({report.node, report.radio}, RadioReport{report.node, report.radio}).first->second;
    const RadioReport before = kept;
    for (auto radio = reports_.lower_bound({report.node, 0});
         radio != reports_.end() && radio->first.node == report.node; ++radio) {
        if (report.noise && (replaces_noise || !radio->second.noise)) radio->second.noise = report.noise;
    }
    for (const LinkReport& link : report.links) {
        const auto known = std::ranges::find(kept.links, link.from, &LinkReport::from);
        if (!takes(link, known != kept.links.end())) continue;
        if (known == kept.links.end()) {
            if (kept.links.size() == most_links) kept.links.erase(kept.links.begin());
            kept.links.push_back(link);
        } else {
            *known = link;
        }
    }
    if (kept.noise != before.noise || kept.links != before.links) changed_.insert(report.node);
}

void SurveyPool::add(const RadioReport& report, bool replaces) {
    Neighbours& old = old_links_[{report.node, report.radio}];
    const auto takes = [&](const LinkReport& link, bool is_known) {
        if (is_known && !replaces) return false;
        old.erase(link.from);
        return true;
    };
    merge(report, takes, replaces);
}

void SurveyPool::add_old(const RadioReport& report) {
    Neighbours& old = old_links_[{report.node, report.radio}];
    const auto takes = [&](const LinkReport& link, bool is_known) {
        if (!is_known) old.insert(link.from);
        return !is_known;
    };
    merge(report, takes, false);
}

void SurveyPool::drop_far_ends(Address device, std::span<const LinkReport> links) {
    for (const LinkReport& link : links) {
        for (RadioId radio{link.from}; link.is_two_way && reports_.contains(radio); ++radio.radio) {
            if (std::erase_if(reports_.at(radio).links, [&](const LinkReport& back) { return back.from == device; }) >
                0)
                changed_.insert(link.from);
        }
    }
}

void SurveyPool::on_surveyed(Address node) { surveyed_[node] = true; }

void SurveyPool::end_epoch() {
    surveyed_ = {};
    taken_as_surveyed_.clear();
    for (const auto& [radio, report] : reports_) {
        Neighbours& old = old_links_[radio];
        for (const LinkReport& link : report.links) old.insert(link.from);
    }
}

bool SurveyPool::take_as_surveyed(Address device, std::span<const LinkReport> named) {
    if (surveyed_.of(device) || !has(device) || !reports_.at({device, 0}).noise || named.empty()) return false;
    return old_links_of({device, 0}).contains(std::ranges::max(named, {}, &LinkReport::best).from) &&
           taken_as_surveyed_.insert(device).second;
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

std::vector<RadioReport> SurveyPool::told_by(Address first, Address last) const {
    std::vector<RadioReport> found;
    for (auto entry = reports_.lower_bound({first, 0}); entry != reports_.end() && entry->first.node <= last; ++entry) {
        std::vector<LinkReport>& links = found.emplace_back(entry->second).links;
        const Neighbours& old = old_links_of(entry->first);
        if (old.empty() || !surveyed_.of(entry->first.node)) continue;
        std::erase_if(links,
                      [&](const LinkReport& link) { return surveyed_.of(link.from) && old.contains(link.from); });
    }
    return found;
}

const SurveyPool::Neighbours& SurveyPool::old_links_of(RadioId radio) const {
    static const Neighbours none;
    const auto found = old_links_.find(radio);
    return found != old_links_.end() ? found->second : none;
}

std::vector<RadioReport> SurveyPool::among(std::span<const Address> nodes,
                                           const std::function<bool(Address)>& has_reported) const {
    std::vector<RadioReport> found;
    ByAddress<bool> is_gone;
    for (const Address node : nodes) {
        std::ranges::move(told_by(node, node), std::back_inserter(found));
        if (has_reported && !has_reported(node)) is_gone[node] = true;
    }
    for (const RadioReport& report : found) {
        for (const LinkReport& link : report.links) {
            if (is_gone.of(link.from) && !old_links_of({report.node, report.radio}).contains(link.from))
                is_gone[link.from] = false;
        }
    }
    ByAddress<bool> is_kept;
    for (const Address node : nodes) is_kept[node] = !is_gone.of(node);
    std::erase_if(found, [&](const RadioReport& report) { return !is_kept.of(report.node); });
    for (RadioReport& report : found)
        std::erase_if(report.links, [&](const LinkReport& link) { return !is_kept.of(link.from); });
    return found;
}

}  // namespace punctual::mesh
