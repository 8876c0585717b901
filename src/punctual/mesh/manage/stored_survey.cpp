#include "punctual/mesh/manage/stored_survey.hpp"

namespace punctual::mesh {
namespace {

/// About 4 KiB.
constexpr int nodes_per_page = 8;

/// What a survey's figures depend on.
struct Conditions {
    std::uint8_t format = 0;
    std::vector<Channel> channels;
    std::int32_t power_dbm = 0;

    static auto fields(auto& self) { return std::tie(self.format, self.channels, self.power_dbm); }
    bool operator==(const Conditions&) const = default;
};

Conditions conditions_of(const Hardware& hardware) {
    return {1, hardware.channels, static_cast<std::int32_t>(hardware.tx_power_dbm)};
}

struct Page {
    Conditions conditions;
    std::vector<RadioReport> reports;

    static auto fields(auto& self) { return std::tie(self.conditions, self.reports); }
};

}  // namespace

void StoredSurvey::on_page(ByteView bytes) {
    const std::optional<Page> page = decode<Page>(bytes);
    if (page && page->conditions == conditions_of(view_.hardware))
        found_.insert(found_.end(), page->reports.begin(), page->reports.end());
}

void StoredSurvey::recall(bool peers_know_better) {
    for (const RadioReport& report : std::exchange(found_, {})) {
        if (!peers_know_better && std::ranges::binary_search(view_.lists.nodes, report.node))
            view_.survey.add_old(report);
    }
}

void StoredSurvey::save_some() {
    for (const Address node : view_.survey.take_changed()) changed_pages_.insert(number(node) / nodes_per_page);
    if (changed_pages_.empty()) return;
    const std::uint16_t page = changed_pages_.extract(changed_pages_.begin()).value();
    const int first = page * nodes_per_page;
    const std::vector<RadioReport> reports =
        view_.survey.told_by(static_cast<Address>(first), static_cast<Address>(first + nodes_per_page - 1));
    view_.host.store_page(page, encoded(Page{conditions_of(view_.hardware), reports}));
}

}  // namespace punctual::mesh
