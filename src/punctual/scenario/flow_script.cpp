#include "punctual/scenario/flow_script.hpp"

#include <algorithm>

namespace punctual {
namespace {

// A busy live host wakes its processes late. Messages that are overdue by less than this still go, at no more than
// twice their pace, or the record would hold fewer than the scenario asks for. Anything longer counts as a pause.
// A scenario's own pauses, however short, are gaps in the timetable.
constexpr Duration longest_hiccup = 250ms;

}  // namespace

FlowScript::FlowScript(Instant now, const ApplicationSetting& setting, std::size_t flow_index, End end)
    : setting_(setting),
      flow_index_(flow_index),
      flow_(setting.directory.flows[flow_index].spec),
      sends_((flow_.direction == Direction::up) == (end == End::device)),
      timetable_(make_timetable()),
      payloads_(flow_, setting.seed, setting.scenario.duration),
      next_change_(now) {
    // Nothing is promised in a scenario's first seconds, so a start then has no earlier reading to keep clear of.
    const bool restarts = end == End::device && setting.clock.when(now) > TrueTime{2s};
    const Instant waited = now + wait_at_start(flow_);
    // A scenario that has the sensor break its `min_period` then asks for the readings that the wait would leave out.
    const bool is_over_rate = std::ranges::any_of(timetable_.stretches, [&](const auto& stretch) {
        return stretch.period < flow_.min_period && local(stretch.span.from) < waited &&
               now < local(stretch.span.until);
    });
    if (sends_) seek(restarts && !is_over_rate ? waited : now, now);
    next_message_ = beat_;
}

FlowScript::Cue FlowScript::on_wakeup(Instant now) {
    Cue cue;
    if (now >= next_change_) follow_lives(now, cue);
    if (now < next_message_) return cue;
    seek(now - beat_ > longest_hiccup ? now : beat_, now);
    Instant earliest = now;
    if (beat_ <= now) {
        const TrueTime sent = setting_.clock.when(now);
        cue.message = payloads_.at(sent);
        setting_.rows.add(MessageRow{Stage::sent, flow_.id, sent, view(*cue.message)});
        const std::size_t stretch = stretch_;
        seek(beat_ + 1us, now);
        earliest += 2 * payloads_.resolution();
        if (stretch_ == stretch) earliest = std::max(earliest, now + timetable_.stretches[stretch].period / 2);
    }
    next_message_ = std::max(beat_, earliest);
    return cue;
}

void FlowScript::follow_scenario(Instant now) {
    if (!sends_) return;
    timetable_ = make_timetable();
    stretch_ = 0;
    seek(now + 1us, now);
    next_message_ = beat_;
}

Timetable FlowScript::make_timetable() const {
    return timetable_of(flow_, events_of(setting_.directory, setting_.scenario, flow_index_),
                        end_of_sending(setting_.scenario));
}

void FlowScript::follow_lives(Instant now, Cue& cue) {
    const auto life = std::ranges::find_if(timetable_.lives, [&](Span span) { return now < local(span.until); });
    const bool over = life == timetable_.lives.end();
    const bool open = !over && local(life->from) <= now;
    next_change_ = over ? never : local(open ? life->until : life->from);
    cue.open = open && !open_;
    cue.close = !open && open_;
    open_ = open;
}

void FlowScript::seek(Instant earliest, Instant now) {
    for (; stretch_ < timetable_.stretches.size(); ++stretch_) {
        const auto& [span, period] = timetable_.stretches[stretch_];
        Random phase(setting_.seed + stretch_ + 1, number(flow_.id));
        beat_ = local(span.from) + phase.between(0us, period);
        if (beat_ < earliest) beat_ += (earliest - beat_ + period - 1us) / period * period;
        if (std::max(beat_, now) < local(span.until)) return;
    }
    beat_ = never;
}

Instant FlowScript::local(TrueTime time) const { return time == end_of_time ? never : setting_.clock.local(time); }

}  // namespace punctual
