#include "punctual/planner/excerpt.hpp"

#include "punctual/scenario/flow_events.hpp"

namespace punctual::planner {

Duration moment_of_interest(const Scenario& scenario) {
    Duration first = Duration::max();
    for (const Event& event : scenario.events) {
        if (std::holds_alternative<event::Alarm>(event.what)) first = std::min(first, event.at);
    }
    return first == Duration::max() ? scenario.score_from : first;
}

Scenario excerpt(const Scenario& whole, Duration from, Duration length, Duration settling) {
    Scenario part{.duration = settling + length + closing_silence,
                  .seed = whole.seed,
                  .score_from = settling,
                  .score_until = settling + length};
    for (Event event : whole.events) {
        // What holds from the cold start, such as a wall, still does.
        const Duration start =
            event.at == 0s && !std::holds_alternative<event::Alarm>(event.what) ? 0s : event.at - from + settling;
        const Duration end = event.lasts ? event.at + *event.lasts - from + settling : Duration::max();
        if (end > 0s && start < part.duration) {
            event.at = std::max(start, 0us);
            if (event.lasts) event.lasts = end - event.at;
        } else if (std::holds_alternative<event::Open>(event.what)) {
            // Without it, its flows would exist throughout.
            event.at = part.duration;
        } else {
            continue;
        }
        part.events.push_back(std::move(event));
    }
    return part;
}

Scenario with_every_flow(Scenario scenario, Span span) {
    std::erase_if(scenario.events, [&](const Event& event) {
        const Span open{TrueTime{event.at}, event.lasts ? TrueTime{event.at + *event.lasts} : end_of_time};
        return std::holds_alternative<event::Open>(event.what) && !open.overlaps(span);
    });
    return scenario;
}

std::vector<Event> lasting_conditions(const Scenario& scenario) {
    std::vector<Event> events = scenario.events;
    std::erase_if(events, [](const Event& event) {
        return event.at > 0s || event.lasts || std::holds_alternative<event::Alarm>(event.what);
    });
    return events;
}

Watched watched(const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Scenario whole = scenario.value_or(Scenario{});
    const bool as_scored = scenario && !options.watch;
    const Duration from = as_scored ? whole.score_from : moment_of_interest(whole);
    const Duration length = as_scored ? whole.score_until - from : options.watch.value_or(quiet_watch);
    // With all the time before its scored seconds, this is the very run that `sim` makes.
    Scenario part = excerpt(whole, from, length, as_scored ? std::max(from, full_settling) : full_settling);
    part.seed = options.seed;
    return {from, length, std::move(part)};
}

bool stops(const Event& event, std::size_t device) {
    const auto names = [&](const auto* what) { return what != nullptr && std::ranges::count(what->devices, device); };
    return names(std::get_if<event::PowerOff>(&event.what)) || names(std::get_if<event::Pause>(&event.what));
}

}  // namespace punctual::planner
