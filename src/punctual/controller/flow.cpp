#include "punctual/controller/flow.hpp"

#include <fmt/format.h>

#include "punctual/controller/explain/assumed.hpp"
#include "punctual/controller/explain/reasons.hpp"
#include "punctual/controller/history/last_words.hpp"

namespace punctual::control {
namespace {

// After all gateways have lost power, the mesh carries messages at once, but takes this long to be whole again. The
// cut may not be over for the relays either, and a promise that ends at once costs budget and a long trial.
constexpr Duration time_to_settle = 4s;
// The promise is 10 s after opening, or 60 s after the cold start.
constexpr Duration decision_after_opening = 9s;
// A flow that was shed reports only every 6 s.
constexpr Duration shed_silence = 15s;
// At this pace, even the shortest trial has samples enough to answer a hop's warning.
constexpr Duration fast_pace = 125ms;
// A message that is this much past its deadline is seldom still to be heard of.
constexpr Duration late_news = 500ms;
// A flow that was ready for a promise, and then is not, is likely to be so again in a moment.
constexpr Duration stays_ready = 500ms;
// A checkpoint is answered at once, and a beat within two beats.
constexpr Duration cut_off_after = 3 * beat_period;
constexpr Serial note_places = 1024;

}  // namespace

Flow::Flow(Surroundings& around, const FlowSpec& spec) : around_(around) {
    const auto& forced = around.config.forced;
    forced_ = std::find(forced.begin(), forced.end(), spec.id) != forced.end();
    admission_.enter(around.now, FlowState::pending, Cause::none);
    adopt(spec);
    grant_.flow = spec.id;
}

void Flow::open() {
    if (open_) return;
    open_ = true;
    lease_.forget();
    trial_.clear();
    opened_ = around_.now;
    if (admission_.state() != FlowState::closed) {
        if (!around_.observer()) around_.feed.add(status(), last_note_);
        return;
    }
    admission_.enter(around_.now, FlowState::pending, Cause::none);
    announce();
}

void Flow::close() {
    if (!open_) return;
    open_ = false;
    ready_until_ = long_ago;
    escrow_.lapse();
    if (admission_.admitted() && !forced_ &&
        (overdue() || ledger_.overdrawn_since() || ledger_.beyond_chance(at_risk()))) {
        // Closing must not hide an outage that has begun, or misses that no later mark could leave aside.
        admission_.enter(around_.now, FlowState::degraded, Cause::missing);
        on_marked();
        announce();
    }
    admission_.close(around_.now);
    silence_.clear();
    announce();
}

void Flow::pardon() {
    forget_relapses();
    pardoned_ = admission_.state() == FlowState::degraded;
    if (admission_.admitted()) pardoned_at_ = around_.now;
}

void Flow::on_new_plan() {
    if (admission_.admitted() || risk() == Trial::Risk::breaks_promise) return;
    ledger_.shorten_trial();
    trial_.forget();
    trial_.clear();
}

void Flow::forget_relapses() {
    ledger_.pardon();
    // To a controller that has just started, the gateways and the pace are new, though nothing has changed.
    if (admission_.has_promised() || around_.now >= around_.started + notice) stretches_.clear();
    trial_.forget();
}

void Flow::on_device_stopped(Instant after) {
    // A promise since then belongs to the stretch that followed.
    if (admission_.state() != FlowState::degraded || admission_.admitted_from() > after) return;
    stretches_.clear();
    ledger_.on_device_stopped();
    save();
}

void Flow::change(const FlowSpec& wanted) {
    change_waiting_ = obstacle(wanted);
    wanted_.reset();
    FlowSpec granted = wanted;
    if (!change_waiting_.empty()) {
        wanted_ = wanted;
        granted.deadline = spec_.deadline;
        granted.q = spec_.q;
    }
    if (keeps_old_pace(wanted)) {
        wanted_ = wanted;
        granted.min_period = spec_.min_period;
    }
    if (granted != spec_) adopt(granted);
}

bool Flow::keeps_old_pace(const FlowSpec& wanted) {
    const bool slows = wanted.direction == Direction::up && wanted.min_period > spec_.min_period;
    slowed_at_ = slows ? std::min(slowed_at_, around_.now) : never;
    if (slows && around_.now >= slowed_at_ + timing::time_to_slow_down) slowed_at_ = never;
    return slowed_at_ != never;
}

std::string Flow::obstacle(const FlowSpec& wanted) const {
    if (!admission_.admitted() || (wanted.deadline >= spec_.deadline && wanted.q <= spec_.q)) return {};
    const int budget = miss_budget(wanted.q);
    if (budget - spent() < reserve(budget)) {
        return fmt::format("q = {:g} allows {} misses in a window, and {} are in it", wanted.q, budget, spent());
    }
    if (delays_.shows(spec_.deadline, wanted.q, wanted.deadline)) return {};
    return fmt::format("its delays do not show that {:g}% of its messages take under {:g} ms", 100 * wanted.q,
                       to_ms(wanted.deadline));
}

void Flow::adopt(const FlowSpec& spec) {
    if (spec.deadline != spec_.deadline) delays_ = {};
    if (spec.deadline != spec_.deadline || spec.q != spec_.q) {
        test_ = PathTest(spec.q);
        ledger_.reset(spec.q);
        stretches_ = Stretches(spec.q);
    }
    if (spec.min_period != spec_.min_period) pace_.forget_excess();
    spec_ = spec;
    spec_.min_period = std::clamp(spec.min_period, 1us, std::max(spec.period, 1us));
    spec_.period = std::max(spec.period, spec_.min_period);
    budget_ = miss_budget(spec.q);
    ledger_.join(around_.pools.of(spec_));
}

Instant Flow::review() {
    Lookout lookout(around_.now);
    settle(lookout);
    if (open_ && !follow_other(lookout)) judge(lookout);
    // A successor must answer for the promises that are open, and for no others.
    lookout.passed(ready_until_);
    const Unsaved open = unsaved();
    if (std::min(open.if_cut_off, budget_) != escrow_.saved().if_cut_off ||
        std::min(open.if_stopped, budget_) > escrow_.saved().if_stopped || open.until != escrow_.saved().until)
        save();
    if (wanted_) change(FlowSpec(*wanted_));
    review_grant();
    return lookout.next();
}

void Flow::judge(Lookout& lookout) {
    // A controller that did not run could tell its application nothing, but the lease ran out all the same.
    const Instant lapsed = around_.thawing ? lease_.end() : around_.now;
    admission_.decide_by(decision_due());
    if (forced_) {
        silence_.clear();
        if (admission_.admitted() || !admission_.judge(lookout, find_trouble(lookout), lapsed)) return;
        admission_.enter(around_.now, FlowState::admitted, Cause::none);
        announce();
        return;
    }
    // The rules differ between states, so a change needs another look.
    for (bool was = admission_.admitted(); admission_.judge(lookout, find_trouble(lookout), lapsed); announce()) {
        if (std::exchange(was, admission_.admitted())) {
            on_marked();
        } else if (was) {
            calm_only_ = std::exchange(pardoned_, false);
            marked_ = false;
            ready_until_ = long_ago;
            test_.restart();
            ledger_.admitted(around_.now, trial_.earned());
            stretches_.forgive(least_allowance());
            on_admitted();
        }
    }
}

Instant Flow::decision_due() const {
    const Instant due = opened_ + decision_after_opening;
    // Nothing tells a later cold start from a blackout of the gateways, so only the plant's first gets more time.
    const bool first_start = around_.now >= due && around_.gateway_trouble != Cause::no_gateway &&
                             !around_.gateways.witness().knows_of_restart();
    return first_start ? std::max(due, around_.cold_start + time_to_form) : due;
}

Cause Flow::find_trouble(Lookout& lookout) {
    const bool own = around_.gateway_trouble == Cause::none;
    const Cause trouble = own ? own_trouble(lookout) : around_.gateway_trouble;
    if (!admission_.admitted()) {
        const Cause on_trial = run_trial(lookout, trouble);
        if (on_trial == Cause::none) return await_escrow(lookout);
        // Until gateways have been heard for a while, silence and misses say only that they were not.
        // Their first answers, too, come one after another.
        const bool too_soon = on_trial != Cause::no_gateway && on_trial != Cause::other_controller &&
                              admission_.cause() != Cause::none &&
                              !lookout.passed(around_.gateways.back_at() + (own ? notice : 3 * beat_period));
        return too_soon ? admission_.cause() : on_trial;
    }
    if (trouble == Cause::none && outruns_escrow(lookout)) {
        const Cause doubt = around_.gateways.doubt(around_.now);
        return doubt != Cause::none ? doubt : Cause::no_replica;
    }
    if (!own || trouble == Cause::none) return trouble;
    // A flow may feel the gateways' trouble before their lease ends. It is not the flow's fault.
    const Cause doubt = around_.gateways.doubt(around_.now);
    return doubt != Cause::none ? doubt : trouble;
}

Cause Flow::await_escrow(Lookout& lookout) {
    if (around_.observer() || forced_) return Cause::none;
    // Until its mark has lasted, it promises nothing, and so owes nothing.
    if (!admission_.may_return(lookout)) return Cause::none;
    if (!may_promise()) {
        escrow_.lapse();
        ready_until_ = around_.now + stays_ready;
        save();
        around_.checkpoint_awaited = true;
    }
    if (escrow_.room(false) > 0 && around_.now < escrow_.until() - around_.config.lateness &&
        !around_.gateways.custodians(around_.now).empty())
        return Cause::none;
    // A slow flow is ready only while its news is fresh, and a distant gateway's answer may come between such times.
    ready_until_ = std::max(around_.now + stays_ready, lease_.end());
    const Duration answer_due = cut_off_after + 2 * around_.gateways.long_wire();
    return around_.saving_since != never && lookout.passed(around_.saving_since + answer_due) ? Cause::no_replica
                                                                                              : Cause::on_trial;
}

bool Flow::outruns_escrow(Lookout& lookout) const {
    if (around_.observer()) return false;
    if (escrow_.until() != never && lookout.passed(escrow_.until() - around_.config.lateness)) return true;
    const auto room = static_cast<int>(std::clamp<std::int64_t>(escrow_.room(around_.may_seem_stopped()), 0, budget_));
    // With all the room that it asks for, its lease and its budget end the promise in time.
    return room < std::min(budget_left(), unsaved().if_cut_off) && may_miss_over(lookout, room) &&
           lookout.passed(may_await_escrow_until());
}

Instant Flow::may_await_escrow_until() const {
    return std::min(around_.gateways.majority_answered() + beat_period, around_.saving_since) + cut_off_after;
}

bool Flow::past_is_unread() const {
    return !around_.gateways.has_read_past() && around_.gateway_trouble == Cause::none && !around_.observer() &&
           past_.within_reach_of_unread();
}

Cause Flow::own_trouble(Lookout& lookout) {
    if (const Cause first = first_trouble(); first != Cause::none) return first;
    if (around_.roster.safe_boot_count(spec_.device)) return Cause::boot_counter;
    if (!lease_.ever_heard()) return Cause::never_heard;
    if (lookout.passed(lease_.end() - around_.config.lateness))
        return path_.shed() && !lookout.passed(lease_.heard() + shed_silence) ? Cause::shed : Cause::device_silent;
    // Heartbeats need no disk and have no deadline, so they also come by a gateway that can deliver nothing in time.
    const std::optional<Address> gateway = around_.outages.gateway_of(spec_.device);
    if (gateway && around_.gateways.stores_nothing(lookout, *gateway)) return Cause::device_silent;
    if (around_.wired_delays.too_slow(spec_, around_.gateway_of(spec_, path_.gateway())) !=
        WiredDelays::TooSlow::neither)
        return Cause::missing;
    const bool admitted = admission_.admitted();
    const bool failing_over = admitted && around_.gateways.failing_over(around_.now);
    const Cause verdict = path_.trouble(lookout, spec_.direction, admitted, failing_over);
    if (verdict == Cause::no_route && admission_.state() == FlowState::pending) warnings_.await_path(around_.now);
    if (admitted && is_forecast(verdict) && pace_.last() > timing::telling_pace && path_.has_leapt()) path_.believe();
    if (!lookout.passed(pace_.over_rate_until())) return Cause::over_rate;
    if (verdict != Cause::none && !refutes(verdict)) return verdict;
    if (warnings_.at_bad_hop(lookout, silence_.accounted_until(), around_.config.lateness)) return Cause::weak_link;
    calm_only_ = calm_only_ && admitted && budget_left() < reserve(budget_);
    const bool needs_reserve = !admitted || (calm_only_ && pace_.declared() < spec_.period);
    // A valve that keeps relapsing while a gateway is away saves some budget for the better path that it will bring.
    const bool saves = spec_.direction == Direction::down &&
                       around_.gateways.all().size() < around_.gateways.quorum().voters().size() &&
                       ledger_.has_relapsed();
    const int saved =
        saves ? std::clamp(static_cast<int>(notice / spec_.min_period) - reserve(budget_), 0, budget_ / 4) : 0;
    if (budget_left() < (needs_reserve ? reserve(budget_) : 1) + saved) return Cause::budget_spent;
    if (may_overdraw(lookout)) return overdraws_by_its_rate() ? Cause::over_rate : Cause::budget_spent;
    if (!admitted) return Cause::none;
    return misses_too_often(lookout) ? Cause::missing : unproven_path();
}

bool Flow::refutes(Cause verdict) const {
    if (!is_forecast(verdict) || overdue()) return false;
    if (!admission_.admitted()) return path_.refuted();
    return !test_.suspect() && (path_.refuted() || pace_.last() <= timing::telling_pace);
}

bool Flow::misses_too_often(Lookout& lookout) {
    if (test_.stands(lookout, pace_.last(), around_.config.lateness)) return true;
    if (presumed_lost(lookout, test_.misses_to_fail())) return true;
    if (warnings_.unexplained(lookout, around_.config.lateness)) return true;
    // The messages that follow may yet pay for a miss, so the mark waits for as long as it would leave that miss aside.
    const std::optional<Instant> overdrawn = ledger_.overdrawn_since();
    if (overdrawn && lookout.passed(mark_due(*overdrawn, around_.config.lateness))) return true;
    if (const std::int64_t misses = doubted(lookout); misses > 0 && !ledger_.covers(misses)) return true;
    if (const int allowance = stretches_.allowance(); allowance < budget_left() && may_miss_over(lookout, allowance))
        return true;
    if (silence_.must_mark(lookout, spec_.deadline - around_.config.lateness)) return true;
    // A slow flow would wait a whole period for a mark that is certain, and return as much later.
    return is_slow_sensor() && silence_.foresees_mark(pace_.expected(1), spec_);
}

Cause Flow::run_trial(Lookout& lookout, Cause trouble) {
    // While old misses age, or a hop warns a fast flow, the path can prove itself.
    const bool only_warned = trouble == Cause::weak_link && !path_.weak() && pace_.last() <= fast_pace;
    // A valve that sends its whole budget within its deadline and a receipt's way would lack answers on any path.
    constexpr Duration receipts_way = 200ms;
    const bool is_valve = spec_.direction == Direction::down;
    const bool outruns_answers = is_valve && budget_ * pace_.declared() <= spec_.deadline + receipts_way;
    const bool unanswered =
        trouble == Cause::budget_spent && is_valve && budget_left() >= reserve(budget_) && may_overdraw(lookout);
    const bool lacks_answers = unanswered && !outruns_answers;
    // Each answer would else begin a new trial, with air. It keeps that for as long as one answer may take.
    const bool takes_turns = unanswered && outruns_answers && spec_.priority > 0;
    if (spare_) trial_.on_spare(around_.now);
    if (takes_turns) trial_.rest_after(spec_.deadline + receipts_way, around_.now, ledger_);
    if (lacks_answers) {
        trial_.on_unanswered(around_.now, ledger_);
    } else if (trouble == Cause::none || only_warned ||
               (trouble == Cause::budget_spent && budget_left() < reserve(budget_))) {
        trial_.run(around_.now);
    } else {
        trial_.stop(around_.now);
        if (trouble == Cause::weak_link) trial_.on_weak_link(around_.now);
    }
    // A relay is deaf while it passes a command on, so lesser valves may be why a hop warns.
    const bool keeps_air = (only_warned && (!is_valve || spec_.priority == 0)) || lacks_answers || takes_turns;
    spare_ = is_spare(lookout, keeps_air ? Cause::none : trouble);
    // A small budget is the first rule that lost messages trip, but a larger one would not help.
    if (trouble == Cause::budget_spent && budget_left() >= reserve(budget_) && trial_.loses_most())
        return Cause::missing;
    if (trouble != Cause::none) return trouble;
    if (const Cause unproven = unproven_path(); unproven != Cause::none) {
        // A bound that hovers at D would else bring a flow back each time that it fits for a moment.
        if (ledger_.has_relapsed()) trial_.stop(around_.now);
        return unproven;
    }
    if (!trial_.passed(lookout, ledger_, risk())) return trial_.failing() ? Cause::missing : Cause::on_trial;
    if (!lookout.passed(around_.gateways.blackout_ended_at() + time_to_settle)) return Cause::on_trial;
    // Misses are counted only when news comes, so a lull in them may just be a lull in news.
    return lease_.fresh(around_.now) && up_to_date() ? Cause::none : Cause::on_trial;
}

Trial::Risk Flow::risk() const {
    if (stretches_.allowance() < least_allowance()) return Trial::Risk::breaks_promise;
    // A fast flow's window soon moves on.
    if (!ledger_.has_marks() || pace_.declared() <= fast_pace) return Trial::Risk::bearable;
    // A valve also needs room for its next command, which is promised before it is sent.
    const int at_the_ends = spec_.direction == Direction::down ? 2 : 1;
    const std::int64_t outage = (notice + longest_wait(spec_)) / pace_.declared() + at_the_ends;
    return budget_left() - outage <= reserve(budget_) ? Trial::Risk::spends_budget : Trial::Risk::lucky_message;
}

int Flow::least_allowance() const {
    return static_cast<int>(
        std::min<std::int64_t>((longest_wait(spec_) + late_news) / pace_.declared() + 3, reserve(budget_)));
}

bool Flow::on_trial() const { return open_ && !admission_.admitted() && trial_.running() && !spare_; }

bool Flow::is_spare(Lookout& lookout, Cause trouble) const {
    if (trouble == Cause::none) return trial_.resting(lookout);
    // A shed valve's commands are held back by being spare. A sensor may have been shed because it was spare, and must
    // get its turn when its rest is over.
    if (trouble == Cause::shed)
        return spec_.direction == Direction::down ||
               (spare_ && (trial_.resting(lookout) || budget_left() < reserve(budget_)));
    // Commands for a valve that may be dead are tried until they expire.
    if (trouble == Cause::device_silent) return spec_.direction == Direction::down;
    // A flow that is out for a fault elsewhere is on trial the moment that the fault ends, so it keeps its air.
    return is_forecast(trouble) || trouble == Cause::weak_link || trouble == Cause::over_rate ||
           trouble == Cause::budget_spent;
}

void Flow::review_grant() {
    spare_ = spare_ && open_ && !admission_.admitted();
    const Grant grant{spec_.id, admission_.state(), spare_};
    if (std::exchange(grant_, grant) != grant && !around_.observer()) around_.grants.set(grant);
}

void Flow::on_marked() {
    const Cause cause = admission_.cause();
    const bool plant_wide =
        cause == Cause::no_gateway || cause == Cause::no_replica || cause == Cause::other_controller;
    const Ledger::Mark unproven = cause == Cause::device_silent ? Ledger::Mark::silence : Ledger::Mark::trouble;
    const Ledger::Mark own = test_.failed() ? Ledger::Mark::failed_test : unproven;
    const Duration aside = notice + spec_.deadline;
    const Instant aside_from = around_.now - aside + drift_over(aside);
    // Trouble that still weighs on the window is not over.
    if (!ledger_.has_marks() && 3 * budget_left() > 2 * budget_) trial_.on_first_mark(around_.now);
    trial_.stop(around_.now);
    ledger_.marked(around_.now, aside_from, plant_wide ? Ledger::Mark::nothing : own);
    // Slow disks can mark a flow for ever with nothing changing. A gateway that returns clears the stretches.
    cause == Cause::other_controller ? stretches_.clear() : stretches_.marked(around_.now, aside_from);
    // A mark can follow its misses by this long, so they may be from before the plant changed.
    pardoned_ = around_.now <= pardoned_at_ + aside;
    marked_ = true;
    if (!plant_wide) on_own_mark();
    escrow_.lapse();
    silence_.clear();
}

void Flow::heard(Instant at) {
    lease_.renew(std::min(at, around_.now));
    around_.roster.heard(spec_.device, lease_.heard());
    warnings_.on_news(lease_.heard());
}

void Flow::heard(const Proof& proof) {
    heard(proof.sent_after);
    if (proof.weak_hop) warnings_.on_warning(around_.now, *proof.weak_hop);
}

void Flow::follow_pace(Instant sent, std::int64_t messages, std::optional<Serial> serial) {
    if (pace_.follow(sent, messages, serial)) {
        // An alarm has begun or ended.
        if (pace_.changed_sharply()) forget_relapses();
        save();
    }
    if (pace_.in_alarm()) ledger_.on_alarm();
    warnings_.set_terms(spec_.deadline, pace_.last());
}

void Flow::count_on_time(Instant sent, Duration delay) {
    path_.on_time(spec_.q, admission_.admitted());
    pace_.charge(sent, around_.now, 1);
    on_counted(1, 0);
    delays_.add(around_.now, spec_, delay);
    if (admission_.promised(sent)) {
        ledger_.on_time(around_.now);
        stretches_.on_time(sent);
    }
    if (admission_.admitted()) {
        test_.on_time();
    } else {
        trial_.on_time(spec_.q, ledger_);
    }
}

void Flow::count_missed(const MissRun& run) {
    const std::int64_t promised = run.promised_at_most;
    path_.missed(run.at_least);
    pace_.charge(run.sent_after, around_.now, run.at_least);
    warnings_.on_misses(run.sent_after, std::min(around_.now, run.last_sent), run.at_least, promised > 0);
    on_counted(run.at_least, promised);
    if (!admission_.admitted())
        trial_.missed(spec_.q, std::min(around_.now, run.last_sent), run.at_least, pace_.declared(), ledger_);
    if (promised == 0 || forced_) return;
    // Misses that come to light after a mark were sent shortly before it.
    if (marked_) {
        // Within a stretch no alarm begins, so they came at the pace that the flow had.
        const Duration span = std::max(admission_.admitted_until() - run.sent_after, 0us);
        stretches_.missed_before_mark(std::min(promised, span / pace_.present() + 1));
        return ledger_.missed_before_mark(promised);
    }
    const Instant sent = std::max(run.sent_after, admission_.admitted_from());
    test_.missed(sent, promised, spec_.direction == Direction::down && around_.gateways.failing_over(around_.now));
    ledger_.missed(sent, promised);
    stretches_.missed(sent, promised);
    delays_.add(around_.now, spec_, std::nullopt);
}

void Flow::count_opening_answered() {
    // An opening earns nothing, since what a trial has earned pays for promised misses later.
    if (!admission_.admitted()) trial_.on_time(1, ledger_);
}

void Flow::count_opening_lost(Instant sent) {
    warnings_.on_misses(sent, sent, 1, false);
    if (!admission_.admitted()) trial_.missed(spec_.q, sent, 1, timing::opening_gap, ledger_);
}

void Flow::take_back(Instant sent, bool promised) {
    if (admission_.promised(sent)) {
        ledger_.take_back();
        stretches_.take_back(sent);
    }
    path_.missed(1);
    // It has earned 1 - q, so it costs a whole miss.
    if (!admission_.admitted()) trial_.missed(1, sent, 1, pace_.declared(), ledger_);
    count_missed({sent, 0, promised ? 1 : 0, sent});
}

void Flow::on_counted(std::int64_t messages, std::int64_t misses) {
    escrow_.on_missed(misses);
    if (past_.on_messages(messages) || misses > 0) save();
}

bool Flow::is_out_on_assumption() const {
    if (admission_.cause() != Cause::budget_spent || past_is_unknown()) return false;
    // A flow that has just been given its budget back keeps the reason until its trial is over.
    if (budget_left() >= reserve(budget_)) return out_on_assumption_ && !admission_.admitted();
    return budget_left() + assumed() >= reserve(budget_);
}

std::optional<Duration> Flow::bound() const {
    const std::optional<PathReport>& report = path_.report();
    return delays_.bound(spec_.deadline, spec_.q, report ? report->bound : std::nullopt);
}

FlowStatus Flow::status() const {
    FlowStatus status{.flow = spec_.id,
                      .state = admission_.state(),
                      .since = admission_.since(),
                      .cause = admission_.cause(),
                      .deadline = spec_.deadline,
                      .q = spec_.q,
                      .change_waiting = wanted_ ? change_waiting_ : change_refused_,
                      .budget = budget_,
                      .budget_left = std::max(0, budget_left())};
    status.bound = bound();
    status.parent = around_.roster.via(spec_.device);
    if (const std::optional<PathReport>& report = path_.report()) {
        status.chebyshev_bound = report->chebyshev_bound;
        status.hops = report->hops;
        status.via = report->via;
    }
    // A router's moments leave out the time for which readings are held back, which is most of their delay.
    if (spec_.direction == Direction::up) status.chebyshev_bound = delays_.chebyshev_bound(spec_.deadline, spec_.q);
    if (status.cause == Cause::weak_link) status.blame = warnings_.culprit();
    explain(status, spec_, around_, rival(), diagnosis_);
    if (admission_.cause() == Cause::budget_spent && past_is_unknown())
        explain_unknown_past(status, around_, past_.since_loss().to_come);
    if (is_out_on_assumption())
        explain_assumed_misses(status, spec_.direction, budget_left() < reserve(budget_) ? assumed() : 0);
    return status;
}

Diagnosis Flow::diagnose() const {
    return control::diagnose({admission_.cause(), admission_.admitted_until(), lease_.heard(), path_.gateway()}, spec_,
                             around_, diagnosis_);
}

void Flow::review_culprit() {
    if (admission_.cause() == Cause::none) return;
    const Diagnosis found = diagnose();
    if (found == diagnosis_ && is_out_on_assumption() == out_on_assumption_) return;
    const bool hears =
        around_.gateways.listening_since(around_.now) != never && around_.now >= around_.gateways.back_at() + notice;
    // A lost gateway that is named as the cause is withdrawn at once. Other news waits, to keep the history short.
    const bool withdrawn =
        diagnosis_.fault && diagnosis_.fault->cause == Cause::gateway_lost && found.fault != diagnosis_.fault;
    const bool new_facts = found.fault != diagnosis_.fault || found.stall != diagnosis_.stall;
    const bool due = (hears || new_facts) && around_.now >= admission_.since() + shortest_mark;
    if (!withdrawn && !due) return;
    admission_.enter(around_.now, admission_.state(), admission_.cause());
    announce();
}

void Flow::announce() {
    diagnosis_ = diagnose();
    out_on_assumption_ = is_out_on_assumption();
    FlowStatus now = status();
    save();
    // That a valve is another controller's is no event in its history.
    if (now.state != FlowState::refused || now.cause != Cause::other_controller) write_row(now, now.since);
    if (!around_.observer()) around_.feed.add(now, last_note_);
    around_.notices.emplace_back(std::move(now));
}

void Flow::restate(Serial after) {
    last_note_ = std::max(last_note_, after);
    FlowStatus again = status();
    again.since = around_.now;
    write_row(again, again.since);
    // History holds nothing that no application was told.
    around_.notices.emplace_back(std::move(again));
}

void Flow::answer_late_mark(const wire::WrittenStatus& row, Instant writer_back) {
    // A flow that has been marked since may have no row of that, and history would then end on `admitted`.
    if (!admission_.admitted() || row.serial <= answered_mark_ || !is_mark(row.state)) return;
    // A row's serial is its date to within a millisecond, or more if the clocks have been set back.
    const UtcTime back = around_.time_of_day(writer_back);
    if (std::cmp_greater_equal(row.serial, back.time_since_epoch().count())) return;
    const Serial serial = own_place_beside(row.serial + 2 * note_places);
    const UtcTime at{Duration{serial}};
    if (!admission_.promised(writer_back - (back - at))) return;
    answered_mark_ = row.serial;
    around_.notes.add(
        {.flow = spec_.id, .kind = RowKind::status, .serial = serial, .at = at, .code = number(FlowState::admitted)});
}

Serial Flow::own_place_beside(Serial serial) const {
    // Serials order the rows, and any two controllers may see a change at once. So each has a place in every
    // millisecond. A primary's is never its standby's; two primaries share one with a chance of 1 in 512.
    const Serial parity = around_.config.role == ControllerRole::primary ? 0 : 1;
    return serial / note_places * note_places + (2 * around_.config.instance + parity) % note_places;
}

void Flow::write_row(const FlowStatus& status, Instant when) {
    const UtcTime at = around_.time_of_day(when);
    const auto microsecond = static_cast<Serial>(std::max(at.time_since_epoch(), 0us).count());
    last_note_ = std::max(last_note_, around_.notes.serial_to_pass(around_.now));
    last_note_ = own_place_beside(std::max(last_note_ + note_places, microsecond));
    around_.note({.flow = spec_.id,
                  .kind = RowKind::status,
                  .serial = last_note_,
                  .at = at,
                  .code = number(status.state),
                  .text = status.reason});
}

void Flow::save() {
    account_changed_ = true;
    save_again();
}

void Flow::save_again() {
    // A flow that waits for an unknown past or assumed misses to age, or for its path to be proved, must not start that
    // wait anew with each controller.
    const bool waits = open_ && (past_.since_loss().loss > 0 || (budget_left() < reserve(budget_) && assumed() > 0) ||
                                 unproven_path() != Cause::none);
    const bool has_record = stamp_ > 0 || may_promise() || spec_.direction == Direction::down || waits;
    if (around_.observer()) {
        // An observer saves only its own misses of a sensor, and at once, since it may exit without notice.
        const bool has_missed = stamp_ > 0 || escrow_.missed_since_saving() > 0 || unsaved().if_cut_off > 0;
        if (around_.config.mirror || spec_.direction == Direction::down || !has_missed) return;
        around_.checkpoint_awaited = true;
    } else if (!has_record) {
        return;
    }
    if (std::exchange(to_be_saved_, true)) return;
    around_.unsaved.at(number(spec_.direction)).push_back(spec_.id);
}

bool Flow::is_current(const Account& copy) const {
    return copy.stamp == stamp_ && copy.if_cut_off == escrow_.saved().if_cut_off && !copy.gone_for;
}

std::optional<wire::Checkpoint> Flow::take_checkpoint(std::uint64_t batch) {
    to_be_saved_ = false;
    // It would take the place of checkpoints that this controller has not seen.
    if (!around_.gateways.has_read_past() && past_.within_reach_of_unread()) return std::nullopt;
    Unsaved open = unsaved();
    open.if_cut_off = std::min(open.if_cut_off, budget_);
    open.if_stopped = std::min(open.if_stopped, budget_);
    const bool changed = account_changed_ || open != escrow_.saved();
    SavedBudget saving{.own = {.writer = around_.config.instance,
                               .stamp = stamp_ + (changed ? 1 : 0),
                               .if_cut_off = static_cast<std::uint16_t>(open.if_cut_off),
                               .if_stopped = static_cast<std::uint16_t>(open.if_stopped)},
                       .messages = static_cast<std::uint64_t>(ledger_.tally().messages),
                       .misses = static_cast<std::uint64_t>(ledger_.tally().misses),
                       .debt = static_cast<std::uint32_t>(std::ceil(ledger_.debt())),
                       .trial = ledger_.standing_trial(),
                       .since_loss = past_.since_loss()};
    saving.stretches = stretches_.saved();
    const std::optional<Serial> serial = complete(saving);
    if (!serial) return std::nullopt;
    stamp_ = saving.own.stamp;
    account_changed_ = false;
    escrow_.on_sent(batch, open);
    // A serial of a valve has one writer, and each checkpoint of a sensor has a new serial.
    return wire::Checkpoint{spec_.id, *serial, encoded(saving), spec_.direction == Direction::down ? batch : 0};
}

void Flow::inherit_ledger(const SavedBudget& saved) {
    ledger_.restore({static_cast<std::int64_t>(saved.messages), static_cast<std::int64_t>(saved.misses)}, saved.debt,
                    saved.trial);
    stretches_.restore(saved.stretches);
    // That controller may have marked it just before this one started.
    admission_.hold_mark(around_.started);
}

}  // namespace punctual::control
