#include "punctual/controller/flow.hpp"

#include <fmt/format.h>

#include "punctual/controller/explain/reasons.hpp"

namespace punctual::control {
namespace {

// The promises are 60 s after a cold start and 10 s after opening. The mesh may have started before the controller.
constexpr Duration decision_after_start = 45s;
constexpr Duration decision_after_opening = 9s;
// A flow that was shed reports only every 6 s.
constexpr Duration shed_silence = 15s;
// A flow that was admitted on older news than this would be marked again at once.
constexpr Duration fresh_news = 1200ms;
// At this pace, a flow's own messages show a bad path about as soon as the router can.
constexpr Duration telling_pace = 300ms;
// A pace counts once this many more messages have kept it than not.
constexpr int pace_votes = 3;
// What the mesh takes to adapt to an alarm.
constexpr Duration settling = 5s;

}  // namespace

Flow::Flow(Surroundings& around, const FlowSpec& spec) : around_(around) {
    const auto& forced = around.config.forced;
    forced_ = std::find(forced.begin(), forced.end(), spec.id) != forced.end();
    admission_.enter(around.now, FlowState::pending, Cause::none);
    adopt(spec);
}

void Flow::open() {
    if (open_) return;
    open_ = true;
    heard_ = long_ago;
    admission_.open(std::max(around_.started + decision_after_start, around_.now + decision_after_opening));
    if (admission_.state() != FlowState::closed) return;
    admission_.enter(around_.now, FlowState::pending, Cause::none);
    announce();
}

void Flow::close() {
    if (!open_) return;
    open_ = false;
    if (admission_.admitted() && !forced_ && (overdue() || rate_.overpromised_by(at_risk()))) {
        // Closing must not hide an outage that has begun, or misses that no later mark could leave aside.
        admission_.enter(around_.now, FlowState::degraded, Cause::missing);
        on_judged();
    }
    admission_.close(around_.now);
    silence_.clear();
    announce();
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
    if (granted != spec_) adopt(granted);
}

std::string Flow::obstacle(const FlowSpec& wanted) const {
    if (!admission_.admitted() || (wanted.deadline >= spec_.deadline && wanted.q <= spec_.q)) return {};
    const int budget = miss_budget(wanted.q);
    if (budget - window_.misses() < reserve(budget)) {
        return fmt::format("q = {:g} allows {} misses in a window, and {} are in it", wanted.q, budget,
                           window_.misses());
    }
    if (delays_.shows(spec_.deadline, wanted.q, wanted.deadline)) return {};
    return fmt::format("its delays do not show that {:g}% of its messages take under {:g} ms", 100 * wanted.q,
                       to_ms(wanted.deadline));
}

void Flow::adopt(const FlowSpec& spec) {
    if (spec.deadline != spec_.deadline) delays_ = {};
    if (spec.deadline != spec_.deadline || spec.q != spec_.q) rate_.reset(spec.q);
    spec_ = spec;
    spec_.min_period = std::clamp(spec.min_period, 1us, std::max(spec.period, 1us));
    spec_.period = std::max(spec.period, spec_.min_period);
    budget_ = miss_budget(spec.q);
    rate_.join(around_.classes.of(spec_, alarmed_));
}

Instant Flow::review() {
    Lookout lookout(around_.now);
    settle(lookout);
    if (open_ && !follow_other(lookout)) judge(lookout);
    // A successor must answer for the promises that are open, and for no others.
    if (saved_unaccounted_ > 0 && std::min(unaccounted(), budget_) != saved_unaccounted_) save();
    if (wanted_) change(FlowSpec(*wanted_));
    return lookout.next();
}

void Flow::judge(Lookout& lookout) {
    const auto changed = [&] {
        return admission_.judge(lookout, find_trouble(lookout),
                                {.gateway_lost = around_.gateways.lost_one(around_.now),
                                 .misses_ageing = budget_left() < reserve(budget_)});
    };
    if (forced_) {
        silence_.clear();
        if (admission_.admitted() || !changed()) return;
        admission_.enter(around_.now, FlowState::admitted, Cause::none);
        announce();
        return;
    }
    // The rules differ between states, so a change needs another look.
    while (changed()) on_judged();
}

void Flow::on_judged() {
    if (admission_.admitted()) {
        on_admitted();
    } else {
        constexpr Duration doubt_in_times = 100ms;
        if (rate_.too_high() && admission_.cause() == Cause::missing && !around_.gateways.lost_one(around_.now))
            admission_.marked_for_rate();
        rate_.marked(around_.now - notice - spec_.deadline + doubt_in_times);
        silence_.clear();
    }
    announce();
}

Cause Flow::find_trouble(Lookout& lookout) {
    if (around_.gateway_trouble != Cause::none) return around_.gateway_trouble;
    const Cause own = own_trouble(lookout);
    if (own == Cause::none || !admission_.admitted()) return own;
    // A flow may feel the gateways' trouble before their lease ends. It is not the flow's fault.
    const Cause doubt = around_.gateways.doubt(around_.now);
    return doubt != Cause::none ? doubt : own;
}

Cause Flow::own_trouble(Lookout& lookout) {
    if (const Cause first = first_trouble(); first != Cause::none) return first;
    if (heard_ == long_ago) return Cause::never_heard;
    if (lookout.passed(lease_end()))
        return path_.shed() && !lookout.passed(heard_ + shed_silence) ? Cause::shed : Cause::device_silent;
    const bool admitted = admission_.admitted();
    if (const Cause verdict = path_.trouble(lookout, spec_.direction, admitted);
        verdict != Cause::none && !refutes(verdict))
        return verdict;
    if (budget_left() < (admitted ? 1 : reserve(budget_))) return Cause::budget_spent;
    if (const Cause unseen = unseen_trouble(lookout); unseen != Cause::none) return unseen;
    if (!admitted && around_.now - heard_ > fresh_news) return Cause::on_trial;
    if (rate_.too_high() || silence_.must_mark(lookout, spec_.deadline - around_.config.lateness))
        return Cause::missing;
    return Cause::none;
}

bool Flow::refutes(Cause verdict) const {
    if (!is_forecast(verdict) || overdue()) return false;
    if (!admission_.admitted()) return static_cast<double>(admission_.streak()) * (1 - spec_.q) >= 1;
    return !rate_.suspect() &&
           (pace_ <= telling_pace || path_.has_cried_wolf() || path_.unfit_since() < admission_.admitted_from());
}

Instant Flow::lease_end() const { return heard_ + notice - drift_over(notice) - around_.config.lateness; }

void Flow::heard(Instant at) {
    heard_ = std::max(heard_, std::min(at, around_.now));
    around_.roster.heard(spec_.device, heard_);
}

void Flow::count_on_time(Instant sent, Duration delay) {
    admission_.on_time(spec_.q);
    path_.on_time(spec_.q);
    add_to_window(1, 0);
    delays_.add(around_.now, spec_, delay);
    if (admission_.promised(sent)) rate_.on_time();
}

void Flow::count_missed(const MissRun& run) {
    admission_.missed(std::min(around_.now, run.last_sent), run.at_least);
    path_.missed(run.at_least);
    const Circumstances circumstances{window_.misses(), pace_, hurried() && run.sent_after < hurried_at_ + settling};
    add_to_window(run.at_least, run.promised_at_most);
    // Misses that come to light after a mark were sent shortly before it.
    if (run.promised_at_most == 0 || !admission_.admitted() || forced_) return;
    rate_.missed(std::max(run.sent_after, admission_.admitted_from()), run.promised_at_most, circumstances);
    delays_.add(around_.now, spec_, std::nullopt);
}

void Flow::add_to_window(std::int64_t messages, std::int64_t misses) {
    const int before = window_.misses();
    window_.add(messages, misses);
    if (others_.window.misses() > 0 && checkpoint_serial() >= others_.from) others_.window.add(messages, 0);
    if (misses > 0 || window_.misses() != before) save();
}

void Flow::follow_pace(Instant sent, std::int64_t messages) {
    const bool was_hurried = hurried();
    pace_ = (sent - std::exchange(last_sent_, sent)) / messages;
    const bool fast = pace_ < spec_.period * 3 / 4;
    const auto votes = static_cast<int>(std::min<std::int64_t>(messages, pace_votes));
    hurry_ = std::clamp(hurry_ + (fast ? votes : -votes), 1 - pace_votes, pace_votes);
    if (hurried() == was_hurried) return;
    hurried_at_ = sent;
    save();
    if (!std::exchange(alarmed_, true)) rate_.join(around_.classes.of(spec_, true));
}

void Flow::told_of_gap(Instant at, Duration gap) {
    // One telling may be lost.
    const Instant until = at + 2 * std::max(gap, short_gap_repeat) + short_gap_repeat / 2;
    const bool again = heard_ < told_.stands_until;
    told_ = {again ? std::min(gap, told_.gap) : gap, std::max(until, told_.stands_until), again};
}

Duration Flow::proven_pace() const { return may_burst(spec_) && !told_.again ? spec_.min_period : fastest_pace(); }

Duration Flow::fastest_pace() const {
    return heard_ < told_.stands_until ? std::clamp(told_.gap, 1us, spec_.min_period) : spec_.min_period;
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
    explain(status, spec_, around_, rival());
    return status;
}

void Flow::announce() {
    FlowStatus now = status();
    save();
    // That a valve is another controller's is no event in its history.
    if (now.state != FlowState::refused || now.cause != Cause::other_controller) {
        const UtcTime at = around_.time_of_day(now.since);
        // History keeps one row for each serial, and both controllers may see a change in the same microsecond.
        const auto microsecond = static_cast<Serial>(std::max(at.time_since_epoch(), 0us).count());
        const Serial parity = around_.config.role == ControllerRole::primary ? 0 : 1;
        last_note_ = std::max(last_note_ + 2, microsecond) / 2 * 2 + parity;
        wire::HistoryRow row{.flow = spec_.id,
                             .kind = RowKind::status,
                             .serial = last_note_,
                             .at = at,
                             .code = number(now.state),
                             .text = now.reason};
        if (around_.keeper) {
            around_.notes.add(std::move(row));
        } else {
            around_.notes.set_aside(std::move(row));
        }
    }
    around_.notices.emplace_back(std::move(now));
}

void Flow::save() {
    if (around_.observer() || admission_.admitted_from() == long_ago || std::exchange(unsaved_, true)) return;
    around_.unsaved.push_back(spec_.id);
}

std::optional<wire::Checkpoint> Flow::take_checkpoint() {
    unsaved_ = false;
    const std::optional<Serial> serial = checkpoint_serial();
    if (!serial) return std::nullopt;
    saved_unaccounted_ = std::min(unaccounted(), budget_);
    MissWindow worse = window_;
    worse.merge(others_.window);
    // A standby saves only in a primary's place, which may have died with promises open.
    const int left_open = around_.config.role == ControllerRole::primary ? 0 : others_.unaccounted;
    const SavedBudget saved{.writer = around_.config.instance,
                            .miss_ages = worse.ages(),
                            .unaccounted = static_cast<std::uint16_t>(saved_unaccounted_),
                            .left_open = static_cast<std::uint16_t>(left_open),
                            .messages = static_cast<std::uint64_t>(rate_.tally().messages),
                            .misses = static_cast<std::uint64_t>(rate_.tally().misses)};
    return wire::Checkpoint{spec_.id, *serial, encoded(saved)};
}

MissWindow Flow::window_now(const SavedBudget& saved, Serial saved_at) const {
    return {saved.miss_ages, sent_between(saved_at, checkpoint_serial())};
}

void Flow::keep_for_other(const SavedBudget& saved, Serial saved_at) {
    others_ = {window_now(saved, saved_at), std::max(saved.unaccounted, saved.left_open), saved_at};
}

void Flow::restore(const SavedBudget& saved, Serial saved_at, Since since) {
    const MissWindow own = std::exchange(window_, window_now(saved, saved_at));
    rate_.restore({static_cast<std::int64_t>(saved.messages), static_cast<std::int64_t>(saved.misses)});
    admission_.inherit(around_.started);
    // An observer promises nothing, and shows the budget as it was written.
    if (around_.observer()) return;
    // The other may have started with no record at all, or taken over before it heard of this one's last misses.
    if (since == Since::watched || admission_.admitted_from() != long_ago) window_.merge(own);
    // What nobody can account for has missed.
    if (since != Since::watched)
        window_.add(0, std::max<int>(saved.left_open, since == Since::unknown ? saved.unaccounted : 0));
    others_.unaccounted = since == Since::unknown ? 0 : saved.unaccounted;
}

}  // namespace punctual::control
