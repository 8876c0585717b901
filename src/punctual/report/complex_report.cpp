#include "punctual/report/complex_report.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/report/findings.hpp"

namespace punctual {
namespace {

struct AreaTotals {
    report::Counts counts;
    std::uint64_t flows = 0;
    std::uint64_t held = 0;
    bool promises_kept = true;

    void add(const Report& area) {
        counts += area.findings->all.counts;
        flows += area.findings->all.flows;
        held += area.findings->all.held;
        promises_kept &= area.promises_kept;
    }
    [[nodiscard]] double promised_share() const {
        return counts.sent == 0 ? 0 : static_cast<double>(counts.kept) / static_cast<double>(counts.sent);
    }
    [[nodiscard]] std::string line(std::string_view name, std::size_t width) const {
        return fmt::format("{:<{}} {:>7} {:>7} {:>11} {:>15.4f}  {}\n", name, width, flows, held, counts.sent,
                           promised_share(), promises_kept ? "kept" : "BROKEN");
    }
};

}  // namespace

Report complex_report(std::string_view name, std::span<const std::string_view> areas, std::span<const Report> reports) {
    std::size_t width = std::max<std::size_t>(name.size(), 4);
    for (const std::string_view area : areas) width = std::max(width, area.size());
    std::string text;
    std::string table = fmt::format("{:<{}} {:>7} {:>7} {:>11} {:>15}  promises\n", "area", width, "flows", "held",
                                    "sent", "promised share");
    nlohmann::ordered_json summaries;
    AreaTotals all;
    for (std::size_t i = 0; i < areas.size(); ++i) {
        AreaTotals own;
        own.add(reports[i]);
        all.add(reports[i]);
        text += fmt::format("== {} ==\n{}\n", areas[i], reports[i].text);
        table += own.line(areas[i], width);
        summaries[std::string(areas[i])] = nlohmann::ordered_json::parse(reports[i].json);
    }
    const nlohmann::ordered_json json{{"complex", name},
                                      {"promises_kept", all.promises_kept},
                                      {"promised_share", all.promised_share()},
                                      {"areas", summaries}};
    return {
        .promises_kept = all.promises_kept, .text = text + table + all.line(name, width), .json = json.dump(2) + "\n"};
}

}  // namespace punctual
