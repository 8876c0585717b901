#include "punctual/mesh/manage/passing_losses.hpp"

#include <algorithm>

#include "punctual/mesh/manage/by_address.hpp"

namespace punctual::mesh {
namespace {

bool is_lossy(const LinkReport& link) {
    return static_cast<float>(link.delivery) <= lossy_delivery * LinkReport::full_delivery;
}

bool hears_well(const RadioReport& report) {
    return 2 * std::ranges::count_if(report.links, is_lossy) <= std::ssize(report.links);
}

}  // namespace

std::vector<RadioReport> mended_links(const SurveyPool& survey, Address node) {
    std::vector<RadioReport> reports = survey.told_by(node, node);
    for (RadioReport& report : reports) {
        std::erase_if(report.links, std::not_fn(is_lossy));
        for (LinkReport& link : report.links) link.delivery = LinkReport::full_delivery;
    }
    std::erase_if(reports, [](const RadioReport& report) { return report.links.empty(); });
    return reports;
}

void excuse_absences(std::vector<RadioReport>& survey) {
    ByAddress<int> lossy_lead;  // Of the hearers that found it lossy, over those that did not.
    for (const RadioReport& report : survey) {
        if (report.radio != 0 || !hears_well(report)) continue;
        for (const LinkReport& link : report.links) lossy_lead[link.from] += is_lossy(link) ? 1 : -1;
    }
    // The word of one hearer may be about that link alone.
    std::map<std::pair<Address, Address>, std::uint8_t> heard_by_absentees;
    for (const RadioReport& report : survey) {
        if (report.radio != 0 || lossy_lead[report.node] < 2) continue;
        for (const LinkReport& link : report.links) heard_by_absentees[{report.node, link.from}] = link.delivery;
    }
    for (RadioReport& report : survey) {
        for (LinkReport& link : report.links) {
            if (lossy_lead.of(link.from) < 2) continue;
            const auto back = heard_by_absentees.find({link.from, report.node});
            if (back != heard_by_absentees.end()) link.delivery = std::max(link.delivery, back->second);
        }
    }
}

}  // namespace punctual::mesh
