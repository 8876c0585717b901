#include "punctual/mesh/ends/sending_diary.hpp"

#include <utility>

namespace punctual::mesh {

SendingDiary::SendingDiary(Instant now, const FlowSpec& flow, Serial first_serial, BurstNote& note)
    : note_(note), first_serial_(first_serial), silent_until_(now), period_(flow.period) {
    change(now, flow);
}

void SendingDiary::change(Instant now, const FlowSpec& flow) {
    if (std::exchange(period_, flow.period) != flow.period && slot_) note_.on_burst(now, *slot_);
    if (!slot_ && may_burst(flow)) slot_ = note_.take_slot();
}

void SendingDiary::on_reading(Instant now) {
    const std::optional<Instant> before = std::exchange(last_reading_, now);
    if (!before) {
        silent_until_ = now;
        reported_before_reading_ = told_spell_.has_value();
        return;
    }
    if (slot_ && !is_calm(now - *before)) note_.on_burst(now, *slot_);
    add_gap(now - *before);
}

void SendingDiary::add_gap(Duration gap) {
    const auto joins = [&](const SendingLog::Run& run) {
        if (run.readings == UINT16_MAX || is_calm(gap) != is_calm(run.gap)) return false;
        return is_calm(gap) ? std::chrono::abs(gap - run.gap) < shortest_pause
                            : gap <= 2 * run.gap && run.gap <= 2 * gap;
    };
    if (!runs_.empty() && joins(runs_.front())) {
        ++runs_.front().readings;
        runs_.front().gap = std::min(runs_.front().gap, gap);
        return;
    }
    if (runs_.size() == most_runs) {
        const SendingLog::Run oldest = runs_.back();
        runs_.pop_back();
        SendingLog::Run& both = runs_.back();
        if (both.readings + oldest.readings <= UINT16_MAX)
            both = {static_cast<std::uint16_t>(both.readings + oldest.readings), std::min(both.gap, oldest.gap)};
    }
    runs_.insert(runs_.begin(), {1, gap});
}

bool SendingDiary::review(Instant now) {
    note_.review(now);
    return told_spell_ && spell() != 0 && spell() != told_spell_;
}

SendingLog SendingDiary::tell(Instant now) {
    SendingLog log{.runs = {runs_.begin(), runs_.end()}, .spell = spell(), .period = period_};
    told_spell_ = log.spell;
    // A faster flow's own readings soon show when it sends.
    if (last_reading_ && period_ > 1s) log.since_last = now - *last_reading_;
    // A flow can be admitted, and marked, before its first reading. No gap says when that one was sent.
    if (first_serial_ > serial_block || (reported_before_reading_ && period_ > 1s))
        log.start = {first_serial_, now - silent_until_, slot_ ? note_.spell_at_start(*slot_) : 0};
    return log;
}

}  // namespace punctual::mesh
