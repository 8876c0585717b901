#include "punctual/report/cut_antennas.hpp"

#include <algorithm>

namespace punctual::report {
namespace {

/// Five misses in a row at q = 0.95 are less likely. The audit's one in 10^9 would need more valves than a gateway has.
constexpr double beyond_chance = 1e-6;

}  // namespace

CutAntennas::CutAntennas(const Directory& directory, const Scenario& scenario) {
    const auto is_gateway = [&](std::size_t device) { return directory.devices[device].role == Role::gateway; };
    for (const Span& span : unchanging_spans(scenario)) {
        const auto cuts_one = [&](const Event& event) {
            const auto* obstruct = std::get_if<event::Obstruct>(&event.what);
            return span_of(event).from == span.from && obstruct != nullptr && obstruct->loss_db >= cut_off_db &&
                   std::ranges::any_of(obstruct->devices, is_gateway);
        };
        if (std::ranges::any_of(scenario.events, cuts_one)) cuts_.push_back({span, {}});
    }
}

void CutAntennas::hear(const FlowCase& flow) {
    const FlowSpec& spec = flow.flow.spec;
    if (spec.direction != Direction::down) return;
    for (auto& [span, commands] : cuts_) {
        const std::size_t first = place_of(flow.rows.sent, span.from);
        if (first == flow.rows.sent.size()) continue;
        const TrueTime sent = flow.rows.sent[first].at;
        // A later command may meet the next change.
        const bool counts = sent > span.from + notice && sent + spec.deadline + receipt_wait < span.until;
        if (counts && flow.rows.states.admitted_throughout(span.from, sent))
            commands.push_back({sent, flow.fates[first].promised_miss(), spec.q});
    }
}

void CutAntennas::conclude(Breaches& breaches) {
    for (auto& [span, commands] : cuts_) {
        // The mesh mends the ways down in the end, so the commands that follow must not hide the first ones.
        std::ranges::sort(commands, {}, &FirstCommand::sent);
        std::uint64_t total = 0;
        std::uint64_t misses = 0;
        double lowest_q = 1;
        for (const auto& [sent, missed, q] : commands) {
            ++total;
            misses += missed ? 1 : 0;
            lowest_q = std::min(lowest_q, q);
            if (binomial_tail(total, misses, 1 - lowest_q) >= beyond_chance) continue;
            breaches.add(
                Rule::unnoticed, "valves",
                "{} of {} missed their first command, still admitted more than 2 s after a gateway was cut off "
                "at {:g} s",
                misses, total, in_seconds(span.from));
            break;
        }
    }
}

}  // namespace punctual::report
