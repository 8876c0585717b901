#include "punctual/cli/notice_printer.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/time_text.hpp"
#include "punctual/net/files.hpp"
#include "punctual/record/names.hpp"
#include "punctual/report/cause_titles.hpp"
#include "punctual/report/summary.hpp"

namespace punctual::cli {
namespace {

std::string first_few(const std::vector<std::string_view>& names) {
    constexpr std::size_t most = 5;
    const std::string text = fmt::to_string(fmt::join(std::span(names).first(std::min(most, names.size())), ", "));
    return names.size() > most ? fmt::format("{} and {} more", text, names.size() - most) : text;
}

}  // namespace

NoticePrinter::NoticePrinter(net::Loop& loop, client::ControllerClient& port, bool json, std::string area)
    : json_(json),
      area_(std::move(area)),
      live_({}, port, net::utc_now()),
      links_(loop, port, std::bind_front(&page::LiveSource::note_links, &live_)),
      reviews_(loop, 1s, [this] {
          live_.note_paths();
          const page::Board& board = live_.source().board;
          for (const page::Notice& notice : notices_.review(board, board.last_step())) print(notice);
      }) {}

void NoticePrinter::print(const page::Notice& notice) {
    const page::Alarm& alarm = notice.alarm;
    const Directory& directory = live_.source().board.directory();
    const Names names(directory);
    std::vector<std::string_view> blamed;
    for (const Address device : alarm.all_blamed()) blamed.push_back(names.of(device));
    std::vector<const FlowEntry*> entries;
    entries.reserve(alarm.flows.size());
    for (const std::size_t flow : alarm.flows) entries.push_back(&directory.flows[flow]);
    std::ranges::stable_sort(entries, {}, [](const FlowEntry* flow) { return flow->spec.priority; });
    std::vector<std::string_view> flows;
    std::vector<std::string_view> loops;
    for (const FlowEntry* flow : entries) {
        flows.emplace_back(flow->name);
        if (!flow->loop.empty() && std::ranges::count(loops, flow->loop) == 0) loops.emplace_back(flow->loop);
    }

    const std::string time = to_text(net::utc_now());
    const std::string where = area_.empty() ? "" : area_ + ": ";
    const std::string_view kind = !notice.ends_upset ? "new" : alarm.cause.empty() ? "clear" : "still";
    const std::string passed =
        notice.passed > 0 ? fmt::format("; briefly marked since the last notice: {}", notice.passed) : "";
    if (json_) {
        report::Json line{{"time", time},         {"event", "notice"},      {"kind", kind},
                          {"cause", alarm.cause}, {"blamed", blamed},       {"flows", flows},
                          {"loops", loops},       {"reason", alarm.reason}, {"passed", notice.passed}};
        if (!area_.empty()) line["area"] = area_;
        fmt::print("{}\n", report::json_text(line));
    } else if (alarm.cause.empty()) {
        fmt::print("{}  {}  {}no flow is marked, and no gateway is at fault{}\n", time, kind, where, passed);
    } else {
        std::string text = where + std::string(report::cause_title(alarm.cause));
        if (!blamed.empty()) text += ": " + first_few(blamed);
        if (flows.size() == 1)
            text += fmt::format("; {}, of priority {}", flows.front(), entries.front()->spec.priority);
        if (flows.size() > 1)
            text += fmt::format("; {} flows, from priority {}", flows.size(), entries.front()->spec.priority);
        if (!loops.empty()) text += "; costs " + first_few(loops);
        fmt::print("{}  {:<5}  {} ({}){}\n", time, kind, text, alarm.reason, passed);
    }
    net::require_success(std::fflush(stdout) == 0, "cannot write the output");
}

}  // namespace punctual::cli
