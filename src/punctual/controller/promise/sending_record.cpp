#include "punctual/controller/promise/sending_record.hpp"

#include <limits>
#include <utility>

namespace punctual::control {
namespace {

constexpr Serial no_end = std::numeric_limits<Serial>::max();
// The gaps from an anchor are added up one by one, so an older one is not used.
constexpr Serial furthest_anchor = 64;
// A report's times are rounded down to this.
constexpr Duration report_unit = 1ms;
// Both clocks' drift and the rounding, with room for a timer's jitter.
constexpr double surely_within_pace = 0.995;

/// The least and the most true time that a clock's reading of `span` can stand for.
Duration at_least(Duration span) { return std::max(span - drift_over(span), 0us); }
Duration at_most(Duration span) { return span + drift_over(std::chrono::abs(span)); }

/// The earliest that something can have happened of which a report says that it was so long `ago`.
Instant earliest(Instant reported, Duration ago) { return reported - at_most(at_most(ago + report_unit)); }

bool in_one_block(Serial a, Serial b) { return a / serial_block == b / serial_block; }

}  // namespace

void SendingRecord::on_sent(Serial serial, Instant sent_after) {
    if (!last_sent_ || std::tie(serial, sent_after) > std::tie(last_sent_->serial, last_sent_->after))
        last_sent_ = {serial, sent_after};
}

bool SendingRecord::on_report(const Proof& report, bool settled) {
    if (!report.sending || report.sent_after < reported_at_) return false;
    log_ = *report.sending;
    reported_next_ = report.next_serial;
    reported_at_ = report.sent_after;
    if (settled && log_.since_last && reported_next_ > 0)
        on_sent(reported_next_ - 1, earliest(reported_at_, *log_.since_last));

    const std::uint64_t block = reported_next_ / serial_block;
    SensorLife life{reported_next_, std::max(block, report.boot ? report.boot->count : 0), log_.spell, log_.period};
    if (present_ && (log_.start ? log_.start->serial > present_->from : block > present_->block)) {
        earlier_ = present_;
    } else if (present_ && present_->spell == life.spell) {
        life.from = std::min(life.from, present_->from);
    }
    return std::exchange(present_, life) != life;
}

void SendingRecord::inherit(const SensorLife& life) {
    const bool unreported = reported_at_ == long_ago;
    if (!unreported && !(log_.start && life.from < log_.start->serial)) return;
    std::optional<SensorLife>& known = unreported ? present_ : earlier_;
    if (!known || std::tie(life.from, life.block) > std::tie(known->from, known->block)) known = life;
}

Exposure SendingRecord::exposure(Serial from, Instant quiet_since, Instant end) const {
    Exposure exposure{.from = from, .length = at_most(end - quiet_since), .placed = true};
    if (last_sent_ && last_sent_->serial < from && in_one_block(last_sent_->serial, from))
        exposure.anchor = {last_sent_->serial, at_most(end - last_sent_->after)};
    return exposure;
}

std::optional<Instant> SendingRecord::due(Serial next, Duration period) const {
    if (!last_sent_ || last_sent_->serial + 1 != next) return std::nullopt;
    const Duration least = scaled(period, untold_gap);
    const Duration gap = log_.runs.empty() ? least : std::clamp(log_.runs.front().gap, least, period);
    return last_sent_->after + scaled(gap, surely_within_pace);
}

void SendingRecord::leave_out_later_life(Exposure& exposure, Instant ended) const {
    if (log_.start && log_.start->serial >= exposure.from && earliest(reported_at_, log_.start->ago) > ended)
        exposure.end_before(log_.start->serial);
}

SendingRecord::Stretch SendingRecord::stretch_from(Serial serial, const Exposure& exposure) const {
    if (serial == reported_next_ && log_.since_last)
        return {serial + 1, std::max(at_least(*log_.since_last), exposure.least_gap)};
    if (serial >= reported_next_) return {no_end, exposure.least_gap};
    Serial until = reported_next_;
    for (const SendingLog::Run& run : log_.runs) {
        if (until - serial <= run.readings) return {until, at_least(run.gap)};
        until -= run.readings;
    }
    const bool vouched = log_.start && earlier_ && earlier_->spell != 0 && earlier_->spell == log_.start->spell &&
                         earlier_->from <= serial && serial < log_.start->serial;
    if (!vouched) return {until, exposure.least_gap};
    // Each life is calm by its own period, which may change with any start. So a spell says nothing of the pace of a
    // life that sent no report.
    const Serial reported_until = std::min(log_.start->serial, (earlier_->block + 1) * serial_block);
    if (serial >= reported_until) return {until, exposure.least_gap};
    return {reported_until, at_least(scaled(std::min(earlier_->period, log_.period), untold_gap))};
}

Duration SendingRecord::least_gap_in(const Exposure& exposure) const {
    // The first of the readings, and the first of a life, may follow the one before at once.
    const std::optional<Serial> later = later_life(exposure);
    Duration least = Duration::max();
    for (Serial serial = exposure.from + 1; serial < exposure.until;) {
        const Stretch stretch = serial == later ? Stretch{serial + 1, least} : stretch_from(serial, exposure);
        least = std::min(least, stretch.gap);
        serial = stretch.until;
    }
    return least;
}

std::optional<Serial> SendingRecord::later_life(const Exposure& exposure) const {
    const Serial until = exposure.until.value_or(no_end);
    if (in_one_block(exposure.from, until)) return std::nullopt;
    if (until <= reported_next_ || in_one_block(until, reported_next_)) {
        // Serials also pass into the next block without a restart.
        Serial same_life_from = reported_next_;
        for (const SendingLog::Run& run : log_.runs) same_life_from -= std::min<Serial>(run.readings, same_life_from);
        if (log_.start) same_life_from = log_.start->serial;
        if (same_life_from <= exposure.from) return std::nullopt;
        if (log_.start && log_.start->serial <= until) return log_.start->serial;
    }
    return until - until % serial_block;
}

std::int64_t SendingRecord::lives_between(Serial from, Serial later) const {
    std::uint64_t reached = from / serial_block;
    for (const std::optional<SensorLife>& life : {earlier_, present_}) {
        if (life && life->from / serial_block <= from / serial_block) reached = std::max(reached, life->block);
    }
    const std::uint64_t begun = later / serial_block;
    return begun > reached ? static_cast<std::int64_t>(std::min<std::uint64_t>(begun - reached - 1, serial_block)) : 0;
}

std::int64_t SendingRecord::fitting(const Exposure& exposure, Serial from, Serial until, Duration left) const {
    std::int64_t count = 0;
    for (Serial serial = from; serial < until && left >= 0us && count < window_messages; ++count)
        left -= stretch_from(++serial, exposure).gap;
    return count;
}

std::int64_t SendingRecord::most_in(const Exposure& exposure, std::int64_t at_most) const {
    if (!exposure.until) return at_most;
    const std::optional<Serial> later = later_life(exposure);
    const std::int64_t between = later ? lives_between(exposure.from, *later) : 0;
    const Duration gap = least_gap_in(exposure);
    const Duration length = std::max(exposure.length, 0us);
    const std::int64_t after_first = gap > 0us ? length / gap : window_messages;
    const std::int64_t further_lives = between + (later && *later < exposure.until ? 1 : 0);
    const auto serials = static_cast<std::int64_t>(std::min(*exposure.until - exposure.from, serial_block));
    const std::int64_t anywhere = std::min({at_most, serials, 1 + after_first + further_lives});
    if (!exposure.placed) return anywhere;

    Duration left = exposure.length;
    if (exposure.anchor && exposure.from - exposure.anchor->serial <= furthest_anchor) {
        Duration by_anchor = exposure.anchor->to_end;
        for (Serial serial = exposure.anchor->serial + 1; serial <= exposure.from; ++serial)
            by_anchor -= stretch_from(serial, exposure).gap;
        left = std::min(left, by_anchor);
    }
    std::int64_t most = fitting(exposure, exposure.from, later.value_or(*exposure.until), left);
    if (between > 0) most += between + after_first;
    if (later) most += fitting(exposure, *later, *exposure.until, exposure.length);
    return std::min(anywhere, most);
}

Duration SendingRecord::pace_in(const Exposure& exposure) const {
    if (!exposure.until || later_life(exposure)) return 0us;
    return std::min(least_gap_in(exposure), stretch_from(exposure.from, exposure).gap);
}

}  // namespace punctual::control
