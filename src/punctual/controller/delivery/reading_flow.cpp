#include "punctual/controller/delivery/reading_flow.hpp"

#include <fmt/format.h>

#include "punctual/controller/explain/reasons.hpp"
#include "punctual/controller/history/plant_date.hpp"

namespace punctual::control {
namespace {

// When it is full, the first is handed over without waiting any longer.
constexpr std::size_t max_waiting = 256;
// So few are not worth a checkpoint.
constexpr std::size_t briefly_waiting = 4;
constexpr Duration slow_reading = 500ms;
// A reading that another has overtaken is waited for until it is this old, or twice as old as any lately took to come.
// Waiting out a long deadline would hold up every reading behind every loss.
constexpr Duration least_patience = 1s;
constexpr double slowest_fades_by = 0.99;
// A checkpoint allows for this much silence before its writer stops, and is written again if there is more.
constexpr Duration usual_silence = 400ms;
// A controller that is seen to stop had saved all that was due this long before.
constexpr Duration unsaved_at_a_stop = usual_silence + beat_period;
// A budget that is this many times the readings of a lease can be charged them all at each crash.
constexpr int ample_leases = 20;
// A checkpoint is renewed so much before its time, since it waits for the next beat.
constexpr Duration renewal_lead = 2 * beat_period;
// By then the device has usually answered its grant with a report, which costs the gateways nothing.
constexpr Duration first_wait_for_rows = 3s;
constexpr std::size_t most_doublings = 10;
// Any row after an exposure will do. A few more are asked for, since the first may be dated too roughly.
constexpr std::size_t rows_at_once = 8;
// A cell that has not found another gateway by then needs a second or two more.
constexpr Duration quick_failover = 250ms;
// A flow that is faster sends five readings in 2 s, and to lose them all is no bad luck.
constexpr Duration pace_of_five = notice / 4;
constexpr Serial remembered_serials = 64;
// Few paths have two dozen hops, and on average each rounds by half of the most that it can.
constexpr int overstated_rounding = 3;

// By how much two dozen hops can round a reading's age up. Its uncertainty also allows for clocks that are far off.
Duration usual_error(const Arrival& arrival, const FlowSpec& spec) {
    return std::min(arrival.uncertainty, spec.deadline / 5 + 3ms);
}

/// The latest that a reading was sampled, if each of so many hops rounded its age up by a whole step of the air's code.
Instant latest_sampling(const Arrival& arrival, const FlowSpec& spec, int hops) {
    const Duration step = std::max<Duration>(longest_wait(spec) / 128, 1ms);
    return arrival.sent_after + (hops > 0 ? std::min(arrival.uncertainty, hops * step) : arrival.uncertainty);
}

}  // namespace

bool ReadingFlow::wanted(Instant sent_after) const {
    // What was promised before the flow closed is still owed.
    return is_open() || sent_after <= admission().admitted_until();
}

void ReadingFlow::on_arrival(Address gateway, const Arrival& arrival) {
    if (!wanted(arrival.sent_after)) return after_closing(arrival.serial, arrival.sent_after);
    heard(arrival.sent_after);
    // A reading also travels as spare if its grant says so, and word of an admission takes a while to reach the device.
    if (arrival.fits || (admission().admitted() && arrival.sent_after > admission().admitted_from() + notice)) {
        path().on_message(arrival.sent_after, arrival.fits);
    } else {
        path().on_sign_of_life(arrival.sent_after);
    }
    slowest_ = std::max(scaled(slowest_, slowest_fades_by), around().now - arrival.sent_after);
    const std::optional<Address> last_gateway = std::exchange(gateway_, gateway);
    if (arrival.sent_after < not_before_) {
        // A controller before this one may have handed it over.
        around().drops.on_drop(arrival.flow, DropReason::sent_before_start);
    } else if (!next_ || arrival.serial == *next_ || ends_failover(last_gateway, arrival)) {
        hand_over(arrival);
    } else if (arrival.serial > *next_) {
        wait_for_earlier(arrival);
    } else {
        const Serial back = *next_ - 1 - arrival.serial;
        const bool seen = back < remembered_serials && (handed_over_ >> back & 1) != 0;
        around().drops.on_drop(arrival.flow, seen ? DropReason::duplicate : DropReason::out_of_order);
    }
}

// The gap then went into the dead gateway, and an application that has been blind needs the newest reading now. The
// price is a reading that this one overtook on the new path, once for each failover. It counts as a miss like any
// other.
bool ReadingFlow::ends_failover(std::optional<Address> last_gateway, const Arrival& arrival) const {
    if (arrival.serial < next_ || !waiting_.empty() || !last_gateway || last_gateway == gateway_) return false;
    return is_lost(*last_gateway) && arrival.sent_after > settled_until_ + spec().deadline;
}

bool ReadingFlow::is_lost(Address gateway) const {
    const GatewayLink* link = around().gateways.find(gateway);
    return link == nullptr || !link->prompt(around().now);
}

Duration ReadingFlow::patience() const {
    return std::min(longest_wait(spec()), std::max(least_patience, 2 * slowest_));
}

void ReadingFlow::wait_for_earlier(const Arrival& arrival) {
    const auto place = std::partition_point(
        waiting_.begin(), waiting_.end(), [&](const Waiting& other) { return other.arrival.serial < arrival.serial; });
    if (place != waiting_.end() && place->arrival.serial == arrival.serial) {
        around().drops.on_drop(arrival.flow, DropReason::duplicate);
        return;
    }
    // Waiting is of use until the deadline of the reading before, and safe until shortly before this one's own.
    const Duration margin = 2 * around().config.lateness + drift_over(spec().deadline);
    const Instant until =
        arrival.sent_after + patience() - std::max(fastest_pace() - usual_error(arrival, spec()), margin);
    const auto added = waiting_.insert(place, {arrival, until});
    for (auto earlier = waiting_.begin(); earlier != added; ++earlier) earlier->until = std::min(earlier->until, until);
    if (const auto later = std::next(added); later != waiting_.end()) added->until = std::min(until, later->until);
}

void ReadingFlow::on_proof(const Proof& proof) {
    if (proof.probe) return on_probe(proof.sent_after, *proof.probe);
    if (!wanted(proof.sent_after)) return after_closing(proof.next_serial, proof.sent_after);
    heard(proof);
    if (proof.short_gap) told_of_gap(proof.sent_after, *proof.short_gap);
    succession_.on_proof(proof, !next_ || proof.next_serial <= *next_);
    path().on_sign_of_life(proof.sent_after);
    if (proof.verdict) path().on_verdict(proof.sent_after, cause_of(*proof.verdict));
    if (proof.path) {
        path().on_report(proof.sent_after, *proof.path);
        proof_.on_report(path().report().value_or(*proof.path), proof.next_serial);
        around().roster.set_via(spec().device, proof.path->via);
    }
    on_offered(proof.next_serial, proof.sent_after);
}

void ReadingFlow::on_probe(Instant sent, const PathProbe& probe) {
    // A reading would have had two disks and the wire still before it.
    const GatewayLink* gateway = around().gateway_of(spec().device);
    const Duration wired = gateway != nullptr ? gateway->disk.wait + gateway->lag.least(Direction::up) : 0us;
    if (probe.time_left > wired) proof_.on_probe(sent, probe);
}

void ReadingFlow::after_closing(Serial next_serial, Instant sent_after) {
    // It shows where the promised readings end.
    if (settled_until_ <= admission().admitted_until() && admission().has_promised())
        on_offered(next_serial, sent_after);
}

void ReadingFlow::on_offered(Serial next_serial, Instant sent_after) {
    if (sent_after < not_before_) return;
    if (next_ && next_serial <= *next_) {
        if (next_serial == *next_) advance(next_serial, sent_after);
        return;
    }
    const Offered offered{next_serial, sent_after, around().now};
    if (!first_offered_) {
        first_offered_ = offered;
    } else if (sent_after >= last_offered_.value_or(*first_offered_).sent_after) {
        last_offered_ = offered;
    }
}

void ReadingFlow::on_checkpoint(const wire::Checkpoint& checkpoint) {
    const std::optional<SavedBudget> saved = saved_in(checkpoint);
    if (!saved || saved->own.writer == around().config.instance) return;
    learn_past(*saved);
    note_exit(saved->own);
    for (const Account& account : saved->others) note_exit(account);
    const bool idle = !is_open() && settled_until_ > admission().admitted_until();
    const bool latest = succession_.on_checkpoint(*saved, checkpoint.next_serial, idle);
    if (latest && !admission().has_promised()) {
        inherit_ledger(*saved);
        if (saved->proof) proof_.inherit(*saved->proof);
    }
    if (stamp() == 0 || around().observer()) return;
    // Gateways keep one checkpoint, which has to hold every controller's last word.
    const Account copy = copy_in(*saved, around().config.instance);
    if (copy.stamp == stamp() && !is_current(copy)) {
        save();
    } else if (latest && copy.stamp != stamp() && (copy.stamp > 0 || charged() > 0 || may_promise())) {
        save_again();
    }
}

void ReadingFlow::note_exit(const Account& account) {
    // The disks may hold an earlier transmitter's reading with that serial.
    if (!account.undated_exit || !account.open || around().roster.hardware(spec().device) != 0) return;
    const ExitBound bound{spec().period, spec().id, account.open->from};
    ExitBound& closest = around().undated_exits.try_emplace(account.writer, bound).first->second;
    closest = std::min(closest, bound);
}

void ReadingFlow::on_replaced() {
    // The old transmitter's key is void, so the promise ends here, and all that it has not delivered is lost.
    if (next_) {
        // The nearest block that leaves room for a whole budget. Each further one would stand for an unheard restart.
        const Serial block = (*next_ + static_cast<Serial>(budget())) / serial_block + 1;
        skip_to(block * serial_block, {.sent = {around().now, around().now}});
    }
    Flow::on_replaced();
    succession_.on_replaced();
    not_before_ = around().now;
    next_.reset();
    queued_.forget_serials();
    waiting_.clear();
    first_offered_.reset();
    last_offered_.reset();
}

void ReadingFlow::settle(Lookout& lookout) {
    for (;;) {
        const Waiting* first = waiting_.empty() ? nullptr : waiting_.data();
        if (first != nullptr && (first->arrival.serial == next_ || ends_waiting(lookout))) {
            hand_over(first->arrival);
            waiting_.erase(waiting_.begin());
        } else if (first_offered_ && is_settled(*first_offered_, lookout)) {
            if (!next_ || first_offered_->next_serial >= *next_) {
                skip_to(first_offered_->next_serial, {.sent = {first_offered_->sent_after, first_offered_->came}});
                advance(first_offered_->next_serial, first_offered_->sent_after);
            }
            first_offered_ = std::exchange(last_offered_, std::nullopt);
        } else {
            const Succession::Change change = succession_.settle(admission().admitted_from() >= opened());
            refund(change.given_back);
            if (change.to_save) save_again();
            if (queued_.count() > 0 && 2 * queued_.count() >= budget_left()) backlog_at_ = around().now;
            await_rows();
            review_proof();
            follow_exit(lookout);
            if (const std::optional<Instant> due = renewal()) lookout.passed(*due - renewal_lead);
            // By then, its checkpoint allows for too little.
            if (admission().admitted() && saves_in_a_silence()) lookout.passed(escrow_for_a_stop_lasts_until());
            if (bars_successor(saved_for_a_stop_) && !bars_successor(unsaved().if_stopped)) save();
            if (admission().admitted() && may_burst(spec())) lookout.passed(silent_too_long_at());
            // Only a promised miss can make a mark due.
            const Instant promised_from = admission().admitted() ? admission().admitted_from() : around().now;
            silence().account_until(std::max(settled_until_, promised_from));
            return;
        }
    }
}

Cause ReadingFlow::unproven_path() const {
    const std::optional<PathReport>& report = path().report();
    return is_slow_sensor() && report && !proof_.holds() ? cause_of(report->strict_verdict) : Cause::none;
}

void ReadingFlow::review_proof() {
    proof_.set_terms(spec(), admission().admitted());
    const std::int64_t before = std::exchange(proof_lacked_, proof_.lacking());
    if (before == proof_lacked_ || spec().period <= timing::telling_pace) return;
    // A faster sensor soon makes up for the part of a proof that a successor lacks.
    const bool slow_to_prove = spec().period > notice && unproven_path() != Cause::none;
    if (before == 0 || proof_lacked_ == 0 || slow_to_prove) save();
}

FlowStatus ReadingFlow::status() const {
    FlowStatus status = Flow::status();
    if (status.cause != Cause::none && status.cause == unproven_path()) explain_proof(status, proof_.needed());
    if (status.cause == Cause::budget_spent && budget_left() >= reserve(budget()) &&
        backlog_at_ + notice >= status.since) {
        status.blame.reset();
        status.reason = fmt::format(
            "so many readings wait for the program to take them that they could use up its {} allowed misses: take "
            "them more often, or lower q",
            status.budget_left);
    }
    return status;
}

void ReadingFlow::await_rows() {
    if (admission().admitted() || !is_open() || budget_left() >= reserve(budget())) {
        rows_due_ = long_ago;
        queries_ = 0;
    } else if (around().now >= rows_due_) {
        if (rows_due_ != long_ago && !around().observer() && assumed() > 0) {
            around().awaiting_rows.push_back(spec().id);
            ++queries_;
        }
        rows_due_ = around().now + first_wait_for_rows * (1 << std::min(queries_, most_doublings));
    }
}

std::optional<HistoryQuery> ReadingFlow::rows_wanted() {
    const std::vector<Exposure> exposures = succession_.dated_exposures();
    if (exposures.empty()) return std::nullopt;
    const Exposure& exposure = exposures[queries_ % exposures.size()];
    const UtcTime ended = exposure.ended.value_or(UtcTime{});
    return HistoryQuery{spec().id,     RowKind::arrival, ended, ended + spec().period + notice,
                        exposure.from, rows_at_once};
}

void ReadingFlow::on_rows(const std::vector<HistoryRow>& rows) {
    for (const HistoryRow& row : rows) succession_.on_stored(row.serial, row.at);
}

void ReadingFlow::follow_exit(Lookout& lookout) {
    // A program that runs on after all must answer for a whole lease again.
    const bool leaving = around().last_receipt != never && !lookout.passed(around().last_receipt + notice);
    if (leaving == left_.has_value()) return;
    left_ = leaving ? std::optional(Between{settled_until_, around().now}) : std::nullopt;
    if (may_promise()) save();
}

bool ReadingFlow::is_settled(const Offered& offered, Lookout& lookout) const {
    if (next_ && offered.next_serial <= *next_) return true;
    // Giving up on its readings must not skip one that is waiting.
    if (!waiting_.empty() && (!next_ || offered.next_serial > waiting_.front().arrival.serial)) return false;
    return lookout.passed(offered.came + longest_wait(spec()));
}

bool ReadingFlow::ends_waiting(Lookout& lookout) const {
    if (waiting_.size() > max_waiting || lookout.passed(waiting_.front().until)) return true;
    // Giving up on a short gap is better than being marked for the readings that wait behind it.
    const int to_spare = budget_left() - reserve(budget());
    return next_ && std::cmp_less_equal(waiting_.front().arrival.serial - *next_, to_spare) &&
           lookout.passed(budget_lasts_until() - around().config.lateness);
}

// The device's own word of a short gap is more exact, but a full frame may have left it behind.
void ReadingFlow::watch_gap(const Arrival& arrival) {
    const Duration longest = arrival.sent_after + arrival.uncertainty - last_arrived_;
    const bool too_soon = arrival.serial == next_ && longest > 0us && longest < spec().min_period * 3 / 4;
    // One short gap may be an alarm's start. Two running are an excess, and the budget must last at its fastest.
    const bool again = std::exchange(last_came_too_soon_, too_soon);
    const Duration gap = again ? std::max(longest - 2 * arrival.uncertainty, 1us) : longest;
    if (too_soon && gap < fastest_pace()) told_of_gap(arrival.sent_after, gap);
}

void ReadingFlow::hand_over(const Arrival& arrival) {
    const Instant now = around().now;
    const Duration delay = now - arrival.sent_after;
    const Instant expires = arrival.sent_after + spec().deadline - drift_over(spec().deadline);
    // One that looks late may owe all its age to a hop's doubt about a clock.
    const Duration error = now > expires ? arrival.uncertainty : usual_error(arrival, spec()) / overstated_rounding;
    const Between likely{arrival.sent_after, arrival.sent_after + error};
    const Between sent{arrival.sent_after, arrival.sent_after + arrival.uncertainty};
    watch_gap(arrival);
    skip_to(arrival.serial, {.sent = sent, .likely_by = likely.latest, .is_next_reading = true});
    const bool keeps_period = arrival.sent_after < pace().expected(1) + spec().period / 2;
    last_arrived_ = arrival.sent_after;
    succession_.record().on_sent(arrival.serial, arrival.sent_after);
    // It was on its way as the exit began.
    if (left_ && arrival.sent_after <= left_->latest) save();
    if (const auto stopped = pauses_.on_reading(arrival.serial, arrival.sent_after, spec()))
        on_device_stopped(*stopped);
    // A promised reading may be missed, but none that was sampled after closing may be handed over.
    const int hops = path().report().value_or(PathReport{}).hops;
    if (now > expires || (!is_open() && latest_sampling(arrival, spec(), hops) > admission().since())) {
        around().drops.on_drop(arrival.flow, DropReason::late_at_handover);
        advance(arrival.serial, arrival.sent_after);
        skip_to(arrival.serial + 1, {.sent = sent, .likely_by = likely.latest});
        advance(arrival.serial + 1, arrival.sent_after);
        return;
    }
    advance(arrival.serial + 1, arrival.sent_after);
    handed_over_ |= 1;
    losses_running_ = 0;
    follow_pace(arrival.sent_after, 1, arrival.serial);
    first_unmet_ = {arrival.serial + 1, arrival.sent_after + pace().present(),
                    keeps_period ? arrival.sent_after + spec().period : never};
    count_on_time(arrival.sent_after, delay);
    proof_.on_time(arrival.serial);
    if (admission().admitted()) silence().add_on_time(likely, spec());
    const bool promised = sent.latest >= admission().admitted_from() && sent.earliest <= admission().admitted_until();
    queued_.on_handed_over(arrival.serial, promised);
    around().notices.emplace_back(
        DueReading{{arrival.flow, arrival.serial, arrival.payload, now, arrival.sent_after, arrival.uncertainty,
                    around().own_time_of_day(arrival.sent_after), expires, likely.latest, promised}});
}

void ReadingFlow::on_withheld(const Reading& reading) {
    around().drops.on_drop(spec().id, DropReason::late_at_handover);
    around().withholding.insert(spec().id);
    take_back(reading.sent_after, reading.promised);
    proof_.missed(1, reading.serial);
    if (reading.promised) succession_.on_missed({.from = reading.serial, .count = 1}, next_.value_or(0));
    if (admission().admitted() && reading.promised) silence().take_back({reading.sent_after, reading.sent_by});
}

void ReadingFlow::skip_to(Serial serial, const Witness& witness) {
    if (!next_ || serial <= *next_) return;
    const Duration span = std::max(witness.sent.latest - settled_until_, 0us);
    const Duration proven_pace = pace().proven(lease().heard());
    const bool restarted = serial / serial_block != (*next_ - 1) / serial_block;
    // The most that were lost in a time that ends by the witness. An alarm's first may follow the one before at once,
    // and so may a new life's.
    const auto most_lost = [&](Instant from, Instant until, Instant witness_sent, Duration spacing) -> std::int64_t {
        until = std::min(until, witness_sent - (witness.is_next_reading ? spacing : 0us));
        // A time that begins with a reading has that to spare.
        const int at_once = (may_burst(spec()) ? 1 : 0) + (restarted && from != last_arrived_ ? 1 : 0);
        return at_once + (until < from ? 0 : (until - from) / spacing + 1);
    };
    auto at_most = static_cast<std::int64_t>(std::min(serial - *next_, serial_block * serial_block));
    std::int64_t at_least = at_most;
    if (restarted) {
        // The device may have restarted, and then nobody knows what it sent last: charge its fastest rate. A slow wire
        // dates the news at both ends of the gap too early alike.
        at_least = std::min(at_most, static_cast<std::int64_t>(serial % serial_block));
        at_most =
            std::max(at_least, std::min(at_most, most_lost(settled_until_, never, witness.likely_by, proven_pace)));
    }
    // A sensor that sends faster than it may is charged for what it really sent.
    const bool too_fast = (at_least - 1) * proven_pace > span;
    const Duration closest = too_fast ? std::max(span / (at_least + 1), 1us) : proven_pace;
    // Its own word of that was lost with them.
    if (at_least > 2 && span / (at_least - 2) < spec().min_period) told_of_gap(witness.sent.earliest, closest);
    const Instant from = std::max(settled_until_, admission().admitted_from());
    const Instant until = std::min(witness.sent.latest, admission().admitted_until());
    MissedReadings::Run run{.from = *next_, .ended = until};
    run.count = until < from ? 0 : std::min(at_most, most_lost(from, until, witness.sent.latest, closest));
    // Otherwise serials say how many were lost, and all of them were promised.
    if (run.count > 0 && (restarted || until < witness.sent.latest || from > settled_until_)) {
        run.exposure = exposure_until(until, closest);
        run.exposure->end_before(serial);
        succession_.record().leave_out_later_life(*run.exposure, until);
        run.count = succession_.record().most_in(*run.exposure, run.count);
    }
    const std::int64_t promised = run.count;

    const auto estimate = [&](std::int64_t nth) {
        return std::max(settled_until_, std::min(pace().expected(nth), witness.sent.earliest));
    };
    const Instant last = estimate(at_most);
    if (at_most > 0) succession_.on_lost(*next_, serial, at_most);
    if (at_least > 0) {
        follow_pace(estimate(at_least), at_least, at_least == 1 ? std::optional(serial - 1) : std::nullopt);
        ++losses_running_;
        proof_.missed(at_least, serial - 1);
    }
    // If the gap began in the promise, what was sent after the mark already ages the promised misses.
    const std::int64_t after_mark =
        settled_until_ >= admission().admitted_from() ? std::max<std::int64_t>(0, at_least - promised) : 0;
    count_missed({settled_until_, at_least - after_mark, promised, last});
    if (promised > 0) succession_.on_missed(run, serial - static_cast<Serial>(after_mark));
    if (after_mark > 0) count_missed({settled_until_, after_mark, 0, last});
    if (admission().admitted())
        silence().add_lost(std::min(promised, window_messages), {from, std::max(from, witness.likely_by)});
}

Exposure ReadingFlow::exposure_until(Instant end, Duration closest) const {
    Exposure exposure = succession_.record().exposure(next_.value_or(0), settled_until_, end);
    if (!may_burst(spec())) exposure.least_gap = scaled(closest, untold_gap);
    exposure.ended = latest_date(around().gateways, around().now, end);
    return exposure;
}

void ReadingFlow::advance(Serial next, Instant sent_after) {
    const Serial step = next_ ? next - *next_ : remembered_serials;
    handed_over_ = step < remembered_serials ? handed_over_ << step : 0;
    next_ = next;
    const bool watching = settled_until_ >= opened();
    settled_until_ = std::max(settled_until_, sent_after);
    if (next == first_unmet_.serial) first_unmet_.sent_after = std::max(first_unmet_.sent_after, sent_after);
    succession_.on_settled(next, sent_after, watching);
}

Instant ReadingFlow::budget_lasts_until() const {
    // Every reading since some news may be missing, at the flow's fastest rate.
    return budget_lasts_until(std::min(fastest_pace(), scaled(spec().min_period, untold_gap)));
}

Instant ReadingFlow::budget_lasts_until(Duration closest) const {
    // An alarm's first and a new life's may both come at once. The smallest budget has no room to allow for that.
    const int second_at_once = alarm_may_begin() && budget() > 2 ? 1 : 0;
    return may_exceed_at(budget_left() - second_at_once - queued_.count(), closest);
}

Instant ReadingFlow::may_exceed_at(int misses, Duration closest) const {
    const auto lasts_until = [&](Instant news, std::int64_t left) {
        // One may follow another at once: an alarm's first, or the first after a restart or a pause.
        const Instant next = alarm_may_begin() ? news : std::clamp(last_arrived_ + closest, news, news + closest);
        const Instant end = next + closest * (left - 1);
        return end - drift_over(std::max(end - news, 0us));
    };
    Instant until = lasts_until(settled_until_, misses);
    // A gap may take D to settle, but news from beyond it says how many it holds. Readings that wait for it count too,
    // since they are lost if this controller stops.
    const auto count_from = [&](Serial next, Instant news) {
        if (next_ && next >= *next_ && std::cmp_less(next - *next_, misses))
            until = std::max(until, lasts_until(news, misses - static_cast<std::int64_t>(next - *next_)));
    };
    if (!waiting_.empty()) count_from(waiting_.back().arrival.serial + 1, waiting_.back().arrival.sent_after);
    if (const auto offered = last_offered_ ? last_offered_ : first_offered_)
        count_from(offered->next_serial, offered->sent_after);
    return until;
}

bool ReadingFlow::may_overdraw(Lookout& lookout) const {
    // A trial asks whether news comes often enough for the budget. It can't tell until the outage before it is settled.
    const bool unsettled = settled_until_ <= admission().admitted_until() ||
                           (first_offered_ && first_offered_->came > settled_until_ + notice);
    return (admission().admitted() || !unsettled) && lookout.passed(budget_lasts_until() - around().config.lateness);
}

bool ReadingFlow::overdraws_by_its_rate() const {
    return around().now < budget_lasts_until(scaled(spec().min_period, untold_gap)) - around().config.lateness;
}

bool ReadingFlow::may_miss_over(Lookout& lookout, int misses) const {
    return lookout.passed(may_exceed_at(misses, pace().present()) - around().config.lateness);
}

bool ReadingFlow::overdue() const {
    return around().now > pace().expected(3) + std::min(spec().deadline, slow_reading);
}

bool ReadingFlow::loses_all(Lookout& lookout) const {
    if (!next_ || !waiting_.empty() || pace().last() >= pace_of_five || first_unmet_.sent_after == never) return false;
    const Serial offered = std::max(*next_, first_offered_ ? first_offered_->next_serial : 0);
    const Serial third = first_unmet_.serial + 2;
    if (offered <= third || offered / serial_block != first_unmet_.serial / serial_block) return false;
    // Two must have missed for certain. The later ones that were offered show how early the second was sent.
    if (first_offered_ && *next_ < third) {
        const Instant second_sent = first_offered_->came - static_cast<std::int64_t>(offered - third) * fastest_pace();
        if (!lookout.passed(second_sent + longest_wait(spec()))) return false;
    }
    const Instant first_miss = std::max(first_unmet_.sent_after, admission().admitted_from());
    return lookout.passed(mark_due(first_miss, around().config.lateness));
}

// Two misses running mark such a flow in any case, but news may take D and a heartbeat's gap to make them certain.
bool ReadingFlow::loses_two(Lookout& lookout) const {
    if (!next_ || !waiting_.empty() || pace().last() < pace_of_five || first_unmet_.due == never) return false;
    // A sensor that has fallen behind its period may not have sent the second.
    if (spec().period + spec().deadline > notice || first_unmet_.sent_after > first_unmet_.due + spec().period / 2)
        return false;
    const Serial offered = std::max(*next_, first_offered_ ? first_offered_->next_serial : 0);
    if (offered <= first_unmet_.serial || offered / serial_block != first_unmet_.serial / serial_block) return false;
    const Instant first_miss = std::max(first_unmet_.sent_after, admission().admitted_from());
    const Instant second_expires = first_unmet_.due + spec().period + spec().deadline;
    return lookout.passed(std::max(second_expires, mark_due(first_miss, around().config.lateness)));
}

// Readings that don't come may never have been sent, as when an alarm ends. But not if their gateway is lost too.
bool ReadingFlow::presumed_lost(Lookout& lookout, std::int64_t messages) const {
    if (loses_all(lookout) || loses_two(lookout)) return true;
    // A slower flow can afford to wait for its lease, and may have found another gateway by then.
    const bool costly = pace().last() * budget() <= 4 * notice;
    return costly && gateway_ && lookout.passed(pace().expected(messages) + std::max(patience(), quick_failover)) &&
           is_lost(*gateway_) && !has_left_quietly();
}

bool ReadingFlow::has_left_quietly() const {
    const std::optional<Address> present = around().outages.gateway_of(spec().device);
    return settled_until_ > last_arrived_ && !first_offered_ && present && !is_lost(*present);
}

std::int64_t ReadingFlow::doubted(Lookout& lookout) const {
    if (!next_ || !first_offered_ || first_offered_->next_serial <= *next_ ||
        !lookout.passed(first_offered_->came + patience()))
        return 0;
    const Serial offered = first_offered_->next_serial;
    const auto come = std::ranges::count_if(waiting_, [&](const Waiting& one) { return one.arrival.serial < offered; });
    return std::min<std::int64_t>(static_cast<std::int64_t>(std::min(offered - *next_, serial_block)) - come,
                                  at_risk());
}

bool ReadingFlow::up_to_date() const {
    // A slow flow's trial fits between two misses, and a reading counts as on time before the listeners have it. So a
    // later one must get through.
    const GatewayLink* link = around().gateway_of(spec().device);
    // One loss may be bad luck, but not where readings usually wait out the deadline for their second disk.
    const int by_chance = link != nullptr && link->lag.least() + link->disk.wait > spec().deadline ? 0 : 1;
    const bool missing = losses_running_ > by_chance || around().withholding.contains(spec().id);
    if (missing && around().now <= pace().expected(2) + spec().deadline) return false;
    // A trial passes this over while an outage is unsettled, but a promise would end as it began, and cost a miss.
    if (around().now >= budget_lasts_until() - around().config.lateness) return false;
    return settled_until_ > admission().admitted_until() && (!overdue() || around().now <= settled_until_ + patience());
}

int ReadingFlow::at_risk() const {
    return static_cast<int>(
        std::min<std::int64_t>((around().now - settled_until_) / fastest_pace() + 1, budget_left()));
}

int ReadingFlow::reserve(int budget) const {
    return std::max(least_reserve(budget), full_reserve(budget) - succession_.further());
}

int ReadingFlow::least_reserve(int budget) const {
    // A steady sensor's own readings are news enough for half, and the budget's rule ends an outage's promise sooner.
    return may_burst(spec()) ? full_reserve(budget) : std::max(2, (full_reserve(budget) + 1) / 2);
}

int ReadingFlow::full_reserve(int budget) const {
    // A smaller budget ends an outage's promise sooner, so it needs no more than most of itself.
    return static_cast<int>(
        std::max<std::int64_t>(2, std::min<std::int64_t>(notice / spec().min_period + 2, budget * 3 / 4)));
}

Instant ReadingFlow::silent_too_long_at() const { return settled_until_ + pace().declared() + usual_silence; }

bool ReadingFlow::saves_in_a_silence() const {
    return pace().declared() < usual_silence || (notice / pace().declared() + 1) * ample_leases > budget();
}

Instant ReadingFlow::escrow_for_a_stop_lasts_until() const {
    if (pace().declared() < usual_silence) return settled_until_ + usual_silence;
    const Duration spacing = scaled(pace().declared(), untold_gap);
    const Instant next_sent = std::max(settled_until_, last_arrived_ + spacing);
    return next_sent + (unsaved_at_a_stop / pace().declared() + 1) * spacing - renewal_lead;
}

bool ReadingFlow::bars_successor(int escrow) const {
    return !may_burst(spec()) && admission().admitted() && budget() - escrow < least_reserve(budget());
}

std::int64_t ReadingFlow::many_waiting() const { return waiting_.size() > briefly_waiting ? std::ssize(waiting_) : 0; }

std::int64_t ReadingFlow::before_exit(Duration spacing) const {
    if (!left_) return window_messages;
    // An alarm's first reading may come at once.
    const int at_once = spacing < pace().declared() ? 1 : 0;
    const Duration closest = spacing == spec().min_period ? fastest_pace() : spacing;
    const Duration open = std::max(left_->latest - left_->earliest, 0us);
    return std::min(open / scaled(closest, untold_gap) + 1 + at_once, window_messages);
}

Unsaved ReadingFlow::unsaved() const {
    // Nobody is told when or how an observer ends, so it answers only for the outages that it has marked.
    if (around().observer() && admission().state() != FlowState::degraded) return {};
    // An alarm may have begun unheard, and may be why it was marked.
    const bool marked = admission().state() == FlowState::degraded && !may_promise();
    const Instant promised_until = std::min(left_ ? left_->latest : around().now, admission().admitted_until());
    const bool unheard = marked || promised_until >= silent_too_long_at();
    Unsaved open = unsaved_at(unheard ? spec().min_period : pace().declared());
    if (const std::optional<Instant> due = renewal()) open.until = *due + notice;
    return open;
}

// A controller that dies leaves no word of when. For most flows, the miss that its successor must then assume is soon
// out of the window, or does no harm there. The others are saved after each reading, and twice before the next.
std::optional<Instant> ReadingFlow::renewal() const {
    if (pace().declared() <= notice || !may_promise() || left_ || !next_ || budget_left() > reserve(budget()))
        return std::nullopt;
    const std::optional<Instant> next_reading = succession_.record().due(*next_, spec().period);
    if (!next_reading) return std::nullopt;
    for (const Duration promised_on : {notice, unsaved_at_a_stop}) {
        if (around().now < *next_reading - promised_on - renewal_lead) return *next_reading - promised_on;
    }
    return std::nullopt;
}

Unsaved ReadingFlow::unsaved_at(Duration spacing) const {
    const auto in_queue = static_cast<int>(owed());
    if (!may_promise() && (!admission().has_promised() || settled_until_ > admission().admitted_until()))
        return {in_queue, in_queue};
    // A mark ends what can still turn out to have been promised.
    const std::int64_t before_mark =
        may_promise() ? window_messages : (admission().admitted_until() - settled_until_) / fastest_pace() + 2;
    const auto lost_in = [&](Duration silence) {
        return in_queue +
               static_cast<int>(std::min({before_exit(spacing), silence / spacing + 1 + many_waiting(), before_mark}));
    };
    Instant silent_from = saves_in_a_silence() ? escrow_for_a_stop_lasts_until() : settled_until_ + usual_silence;
    if (may_burst(spec())) silent_from = std::min(silent_from, settled_until_ + usual_silence);
    return {lost_in(notice), lost_in(around().now < silent_from ? unsaved_at_a_stop : notice)};
}

std::optional<Serial> ReadingFlow::complete(SavedBudget& saving) {
    if (!saves_in_a_silence()) saving.own.if_stopped = saving.own.if_cut_off;
    saved_for_a_stop_ = saving.own.if_stopped;
    saving.proof = proof_.saved();
    if (may_speed_up())
        saving.own.if_alarm = static_cast<std::uint16_t>(std::min(unsaved_at(spec().min_period).if_cut_off, budget()));
    if (next_ && saving.own.if_cut_off > 0) {
        const std::optional<Instant> due = renewal();
        const Instant end =
            std::min(left_ ? left_->latest : never, may_promise() ? never : admission().admitted_until());
        saving.own.open = exposure_until(due ? *due + notice : std::min(end, around().now), fastest_pace());
        if (due) {
            saving.own.sooner_if_stopped = notice - unsaved_at_a_stop;
        } else if (end == never) {
            // It may stop at any time, with a lease's worth of readings and those that wait.
            saving.own.open = {.from = *next_,
                               .length = notice + (many_waiting() > 0 ? patience() : 0us),
                               .least_gap = saving.own.open->least_gap};
        }
        if (const Serial in_queue = owed(); in_queue > 0) {
            Exposure& open = *saving.own.open;
            open.from -= in_queue;
            open.length += spec().deadline + notice;
            open.placed = false;
            open.anchor.reset();
        }
    }
    return succession_.complete(saving, may_promise());
}

}  // namespace punctual::control
