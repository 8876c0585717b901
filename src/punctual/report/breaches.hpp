#pragma once

#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "punctual/core/ids.hpp"

namespace punctual::report {

/// The ways to break a promise, under the audit's names.
enum class Rule : std::uint8_t {
    window,
    overpromised,
    relapsing,
    late,
    duplicate,
    altered,
    reordered,
    false_receipt,
    silent,
    unnoticed,
    undecided,
    no_reason,
    flicker,
    bad_state,
    unreplicated,
    bad_record,
    count
};

inline constexpr std::array<std::string_view, number(Rule::count)> rule_names{
    "window", "overpromised", "relapsing", "late",      "duplicate", "altered",   "reordered",    "false_receipt",
    "silent", "unnoticed",    "undecided", "no_reason", "flicker",   "bad_state", "unreplicated", "bad_record"};

struct Breach {
    static constexpr std::size_t most_examples = 3;

    std::uint64_t count = 0;
    std::vector<std::string> examples;
    std::set<std::string, std::less<>> subjects;  ///< All of them.
};

class Breaches {
public:
    /// `subject` is a flow's name, or a class's.
    template <class... Values>
    void add(Rule rule, std::string_view subject, fmt::format_string<Values...> detail, Values&&... values) {
        Breach& breach = by_rule_[number(rule)];
        ++total_;
        if (!breach.subjects.contains(subject)) breach.subjects.emplace(subject);
        if (++breach.count > Breach::most_examples) return;
        breach.examples.push_back(fmt::format("{}: {}", subject, fmt::format(detail, std::forward<Values>(values)...)));
    }

    [[nodiscard]] const Breach& of(Rule rule) const { return by_rule_[number(rule)]; }
    [[nodiscard]] bool empty() const { return total_ == 0; }

private:
    std::array<Breach, number(Rule::count)> by_rule_;
    std::uint64_t total_ = 0;
};

}  // namespace punctual::report
