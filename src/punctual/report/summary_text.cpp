#include <fmt/format.h>
#include <algorithm>

#include <nlohmann/json.hpp>

#include "punctual/report/summary.hpp"

namespace punctual::report {
namespace {

constexpr std::size_t most_marks = 5;

struct Promise {
    std::string_view title;
    Rule first;
    Rule last;
};

constexpr std::array promises{
    Promise{"The stated probability holds", Rule::window, Rule::relapsing},
    Promise{"Delivery is clean", Rule::late, Rule::false_receipt},
    Promise{"No flow misses silently", Rule::silent, Rule::bad_state},
    Promise{"Acknowledged means safe", Rule::unreplicated, Rule::unreplicated},
    Promise{"The record is complete", Rule::bad_record, Rule::bad_record},
};

double real(const Json& value) { return value.get<double>(); }
std::uint64_t whole(const Json& value) { return value.get<std::uint64_t>(); }
std::string words(const Json& value) { return value.get<std::string>(); }
double percent(double part, double all) { return all > 0 ? 100 * part / all : 0; }

/// "key value, key value" for an object's entries, leaving out those for which `show` gives nothing.
template <class Show>
std::string listed(const Json& object, Show show) {
    std::vector<std::string> entries;
    for (const auto& [key, value] : object.items()) {
        if (const std::string shown = show(value); !shown.empty()) entries.push_back(fmt::format("{} {}", key, shown));
    }
    return fmt::to_string(fmt::join(entries, ", "));
}

double sum_of(const Json& object) {
    double sum = 0;
    for (const Json& value : object) sum += real(value);
    return sum;
}

class Text {
public:
    explicit Text(const Json& summary) : summary_(summary) {}

    std::string compose() && {
        line("{}: {}{}; {:g} s, scored from {:g} to {:g} s; took {:.1f} s", words(at("plant")), words(at("driver")),
             at("seed").is_null() ? "" : ", seed " + at("seed").dump(), real(at("duration_s")), real(at("score_s")[0]),
             real(at("score_s")[1]), real(at("wall_s")));
        line("");
        classes();
        line("");
        by_hops("Commands", at("commands_by_hops"));
        by_hops("Readings", at("readings_by_hops"));
        misses();
        bounds();
        air();
        line("");
        figures();
        line("");
        for (const Promise& promise : promises) verdict(promise);
        return std::move(text_);
    }

private:
    [[nodiscard]] const Json& at(const char* key) const { return summary_.at(key); }

    template <class... Values>
    void line(fmt::format_string<Values...> format, Values&&... values) {
        text_ += fmt::format(format, std::forward<Values>(values)...) + '\n';
    }
    void labelled(std::string_view label, const std::string& rest) {
        if (!rest.empty()) line("{:<15} {}", label, rest);
    }

    void verdict(const Promise& promise) {
        const auto rules = std::span(rule_names).first(number(promise.last) + 1U).subspan(number(promise.first));
        const Json& broken = at("broken");
        const bool kept = std::ranges::none_of(rules, [&](auto rule) { return broken.contains(rule); });
        line("{:<7}{} ({})", kept ? "kept" : "BROKEN", promise.title, fmt::join(rules, ", "));
        for (const std::string_view rule : rules) {
            if (!broken.contains(rule)) continue;
            line("  {} x{}", rule, whole(broken[rule]["count"]));
            for (const Json& example : broken[rule]["examples"]) line("    {}", words(example));
        }
    }

    void figures() {
        const auto share = [](const Json& value) { return fmt::format("= {:.4f}", real(value)); };
        labelled("Promised share", fmt::format("{:.4f} ({} of {} messages/s); by priority: {}",
                                               real(at("promised_share")), whole(at("promised_per_s")),
                                               whole(at("offered_per_s")), listed(at("by_priority"), share)));
        labelled("Held",
                 fmt::format("{} of {} flows, {} of {} loops; by priority: {}", whole(at("held")), whole(at("flows")),
                             whole(at("loops_held")), whole(at("loops")), listed(at("held_by_priority"), share)));
        labelled("Whole run",
                 fmt::format("{} flows chatter; longest run of misses {}; valves missed 3 running {} times in {} "
                             "commands; {:.1f}% of receipts within D",
                             whole(at("chatter")), whole(at("longest_miss_run")), whole(at("valves")["triple_misses"]),
                             whole(at("valves")["promised_commands"]), 100 * real(at("receipts_within_d"))));
    }

    void classes() {
        constexpr std::size_t most_classes = 12;
        line("{:<38} {:>11} {:>9} {:>8} {:>7} {:>7} {:>7}", "priority, <D, q>, period", "held", "promised", "on time",
             "p50 ms", "p99 ms", "max ms");
        // The report stays short: of many classes, those that lost the most messages are shown.
        std::vector<Json> rows = at("classes");
        const std::size_t hidden = rows.size() - std::min(rows.size(), most_classes);
        if (hidden > 0) {
            std::ranges::stable_sort(rows, std::greater{}, [](const Json& row) {
                return real(row["sent"]) * (1 - real(row["promised_share"]));
            });
            rows.resize(most_classes);
        }
        for (const Json& row : rows) {
            const auto delay = [&](const char* key) {
                return row["delay_ms"].is_null() ? "-" : fmt::format("{:.1f}", real(row["delay_ms"][key]));
            };
            line("{:<38} {:>11} {:>9.4f} {:>8.4f} {:>7} {:>7} {:>7}",
                 fmt::format("{} <{:g} ms, {}> {:g} ms{}", whole(row["priority"]), real(row["deadline_ms"]),
                             real(row["q"]), real(row["period_ms"]), row["alarmed"].get<bool>() ? ", alarmed" : ""),
                 fmt::format("{}/{}", whole(row["held"]), whole(row["flows"])), real(row["promised_share"]),
                 real(row["on_time_share"]), delay("p50"), delay("p99"), delay("max"));
        }
        if (hidden > 0) line("and {} classes that lost less, which --json lists", hidden);
    }

    void by_hops(std::string_view label, const Json& rows) {
        std::vector<std::string> entries;
        for (const Json& row : rows) {
            const std::uint64_t hops = whole(row["hops"]);
            entries.push_back(fmt::format("{}: {:.3f} ({})", hops == 0 ? "?" : fmt::to_string(hops),
                                          real(row["promised_share"]), whole(row["flows"])));
        }
        if (!entries.empty()) labelled(label, fmt::format("by hops (flows)  {}", fmt::join(entries, "  ")));
    }

    void misses() {
        const Json& messages = at("messages");
        const auto part = [&](const Json& count) { return percent(real(count), real(messages["sent"])); };
        labelled("Outside share",
                 fmt::format("unpromised {:.2f}% on time and {:.2f}% missed; promised {:.2f}% lost and {:.2f}% with no "
                             "receipt in time",
                             part(messages["unpromised_on_time"]), part(messages["unpromised_missed"]),
                             part(messages["promised_lost"]), part(messages["promised_late_receipt"])));
        const Json& marks = at("marks");
        for (std::size_t i = 0; i < std::min(most_marks, marks.size()); ++i) {
            const Json& row = marks[i];
            labelled(i == 0 ? "Not admitted" : "",
                     fmt::format("{:.2f}% {} {}, {} flows, e.g. {}", part(row["messages"]), words(row["state"]),
                                 words(row["cause"]), whole(row["flows"]), words(row["example"])));
        }
        const bool scored = !at("scored_drops").empty();
        labelled(scored ? "Drops" : "Drops, all run",
                 listed(at(scored ? "scored_drops" : "drops"), [](const Json& by_priority) {
                     const std::uint64_t first = by_priority.value("0", std::uint64_t{0});
                     return fmt::format("{:.0f}{}", sum_of(by_priority),
                                        first > 0 ? fmt::format(" ({} of priority 0)", first) : "");
                 }));
    }

    void bounds() {
        const Json& bounds = at("bounds");
        if (bounds["median_ratio"].is_null()) return;
        const Json& chebyshev = bounds["chebyshev_median_ratio"];
        labelled(
            "Bounds",
            fmt::format("cover q for {:.1f}% of flows and {:.2f}% of messages; median {:.2f} x the measured quantile{}",
                        100 * real(bounds["flows_covered"]), 100 * real(bounds["messages_covered"]),
                        real(bounds["median_ratio"]),
                        chebyshev.is_null() ? "" : fmt::format(" (Chebyshev {:.2f} x)", real(chebyshev))));
    }

    void air() {
        const Json& air = at("air");
        if (const double frames = real(air["message_frames"]); frames > 0) {
            const bool has_upkeep = !air["upkeep_share"].is_null();
            labelled("Air", fmt::format("{} frames; {} takes {:.1f}% of air time; a data frame has {:.1f} bytes "
                                        "of messages and {:.1f} piggybacked",
                                        whole(air["frames"]), has_upkeep ? "upkeep" : "control",
                                        100 * real(has_upkeep ? air["upkeep_share"] : at("control_airtime_share")),
                                        real(air["message_bytes"]) / frames, real(air["piggybacked_bytes"]) / frames));
        }
        for (const auto& [label, key] :
             {std::pair{"To gateways", "tries_to_gateways"}, {"To devices", "tries_to_devices"}}) {
            const double tries = sum_of(air[key]);
            labelled(label, listed(air[key], [&](const Json& count) {
                         const double part = percent(real(count), tries);
                         return part >= 0.1 ? fmt::format("{:.1f}%", part) : "";
                     }));
        }
        for (const auto& [group, values] : at("other").items()) {
            labelled(group, listed(values, [](const Json& value) { return fmt::format("{:.8g}", real(value)); }));
        }
    }

    const Json& summary_;
    std::string text_;
};

}  // namespace

std::string summary_text(const Json& summary) { return Text(summary).compose(); }

}  // namespace punctual::report
