#include "punctual/controller/delivery/valve_flow.hpp"

#include <fmt/core.h>

#include "punctual/controller/explain/hearsay.hpp"
#include "punctual/controller/history/plant_date.hpp"
#include "punctual/core/instrument.hpp"
#include "punctual/core/valve_verdict.hpp"

namespace punctual::control {
namespace {

// More commands than this without an outcome are not sent.
constexpr std::size_t max_unsettled = 1024;
// A failover holds receipts up for a second. A run of this many commands without one is an outage.
constexpr std::int64_t outage_run = 7;
// With less, receipts that are merely late would soon have the valve marked again. A slow one has fewer in flight.
constexpr int least_reserve = 4;
constexpr int most_reserve = 6;
// Receipts are seldom this slow, and never more than one bundle of them running.
constexpr Duration slow_receipt = 500ms;
// A receipt that has waited for the next ones, and then for company on its way, is seldom later than this.
constexpr Duration bundled_receipt = longest_receipt_hold + 240ms;
// What is left of a budget that lasts less than this has no room for such receipts.
constexpr Duration urgent_budget = bundled_receipt + 100ms;
// A receipt this late may be lost, and there is just time for the valve to repeat it.
constexpr Duration doubtful_receipt = 700ms;
// A checkpoint allows for this many commands in flight, if they can overlap. With more, it is written again.
constexpr int usually_in_flight = 2;
// It also allows for the commands of this time, in which the next one has to be kept, and for this many at least.
constexpr Duration time_to_save = 3 * beat_period;
constexpr int least_while_cut_off = 2;
// So often, while a command waits for a gateway that restarts.
constexpr Duration look_for_gateway = 1ms;
constexpr Duration rival_memory = 1s;
// A hop rounds a receipt's age up by 4 ms on average and 8 ms at most. The average would hide half of the slow
// commands.
constexpr Duration receipt_rounding = 6ms;
// A short frame and the radio's turn, with no wait for a slot.
constexpr Duration shortest_hop = 1ms;

// For this long after a valve has got its file, the commands that it refused explain its mark.
constexpr Duration refusals_memory = 60s;

bool comes_of_misses(Cause cause) {
    return cause == Cause::missing || cause == Cause::budget_spent || cause == Cause::on_trial;
}

}  // namespace

void ValveFlow::send(CommandId id, const Payload& payload, Instant issued, bool is_unsound, const std::string& caller) {
    const Sent command{
        .id = id, .payload = payload, .issued = issued, .promised = admission().promised(issued), .caller = caller};
    last_issued_ = issued;
    accounts_.on_offered();
    if (is_unsound) {
        leave_unsent(command, DropReason::bad_value, "it is outside the flow's min and max, or is no sound value");
    } else if (expects_gain_ && is_wanted() && awaiting_votes_.size() < max_unsettled) {
        awaiting_votes_.push_back(command);
        ++around().commands_in_flight;
    } else {
        dispatch(command, is_open() && charge_.held() && !gain_untold_);
    }
}

void ValveFlow::on_gain_known() {
    gain_untold_ = false;
    Lookout lookout(around().now);
    expects_gain_ = is_wanted() && charge_.expects_gain(lookout, opened());
}

void ValveFlow::leave_unsent(const Sent& command, DropReason reason, std::string_view why) {
    if (command.promised) {
        add_to_window(true);
        count_missed({command.issued, 1, 1});
    } else {
        age_window(0, 1);
    }
    if (admission().admitted()) silence().add(command.issued, Fate::missing);
    around().drops.on_drop(spec().id, reason);
    report(command, CommandOutcome::not_sent, why);
}

void ValveFlow::dispatch(Sent command, bool in_charge) {
    if (!in_charge) return leave_unsent(command, DropReason::fenced, "this controller is not in charge of the valve");
    if (sent_.size() == max_unsettled)
        return leave_unsent(command, DropReason::over_rate, "too many commands await receipts");
    const Instant issued = command.issued;
    command.serial = charge_.use_serial();
    follow_pace(issued, 1);
    sent_rate_.add(around().now, 1);
    downlink_.on_command(around().now);
    if (admission().admitted()) silence().add(issued, Fate::missing);
    reached_ = charge_.next_serial();
    const int inherited = accounts_.misses();
    accounts_.age();
    // Their writer may be only paused, and would bring them back.
    if (accounts_.misses() < inherited) save();
    Lookout lookout(around().now);
    hand_over_again(lookout);
    ++around().commands_in_flight;
    hand_over(sent_.emplace_back(command));
}

void ValveFlow::hand_over_again(Lookout& lookout) {
    for (Sent& sent : sent_) {
        if (sent.outcome) continue;
        // The valve takes a serial only once.
        const bool may_be_lost = sent.way && around().gateways.is_restarting(around().now, sent.way->first) &&
                                 around().gateways.find(sent.way->second) == nullptr;
        if ((!sent.way || may_be_lost) && !hand_over(sent)) lookout.passed(around().now + look_for_gateway);
    }
}

bool ValveFlow::hand_over(Sent& sent) {
    const Instant now = around().now;
    const Instant issued = sent.issued;
    const auto give_up = [&](DropReason reason, std::string_view why) {
        if (sent.way || sent.payload.size() == opening_bytes) return;
        around().drops.on_drop(spec().id, reason);
        end(sent, CommandOutcome::not_sent, why);
    };
    // A valve works out from the time left whether a command is older than its own start, so the part of a long
    // deadline that the air can't express is taken off the end.
    const Duration life = std::min(spec().deadline, longest_life);
    const Instant expires = issued + life - drift_over(life);
    const auto route = review_route();
    const auto restarts = [&](Address gateway) { return around().gateways.is_restarting(now, gateway); };
    if (!charge_.held()) {
        give_up(DropReason::fenced, "this controller is not in charge of the valve");
    } else if (!route) {
        if (now < expires && routes_.any_from(now, restarts)) return false;
        give_up(around().gateways.serve(now) ? DropReason::no_route : DropReason::no_gateway,
                "no answering gateway has a way to the valve");
    } else if (!charge_.may_use_term()) {
        give_up(DropReason::no_route, "no answering gateway has heard the valve since it started");
    } else if (may_be_fenced()) {
        give_up(DropReason::no_gateway, "another controller may have taken over while its gateway was not heard");
    } else if (expires <= now) {
        give_up(DropReason::late_at_handover, "its deadline had passed");
    } else {
        // A valve on trial needs the service that it would get if admitted, or it could never prove itself under load.
        const bool served = admission().admitted() || on_trial();
        // No trial begins while receipts that are held for a bundle leave a budget's worth of commands unanswered.
        const bool awaits_trial = !served && budget_left() >= reserve(budget()) && unanswered(budget_left()) != nullptr;
        const bool is_pressed = around().config.prompt_receipts || pace().last() * (budget_left() - 1) < urgent_budget;
        // A miss brings a mark unless later news comes in time to show that no hop warns. A bundle may come too late.
        const bool owes_news = admission().admitted() && now < last_missed_issued_ + notice;
        const bool urgent = sent.urgent || awaits_trial || owes_news || (served && is_pressed);
        const bool answers =
            sent.payload.size() == opening_bytes
                ? issued < downlink_.lease().end()
                : sent.serial <= last_confirmed_ + outage_run || issued <= downlink_.lease().heard() + valve_memory;
        // The valve then checks that it has obeyed this term since it started.
        const bool cut_off = !charge_.is_confirmed();
        around().gateways.send(route->gateway->link, wire::Command{spec().id,
                                                                   sent.serial,
                                                                   sent.payload,
                                                                   route->gateway->clock.earliest_there(expires),
                                                                   {served, in_doubt(sent), urgent, answers, cut_off},
                                                                   sent.caller});
        sent.way = {route->gateway->gateway, route->gateway->link};
    }
    return true;
}

bool ValveFlow::in_doubt(const Sent& next) const {
    // An opening has its term's first serial, which may be many blocks back.
    if (next.payload.size() == opening_bytes) return true;
    const Sent& oldest = *std::ranges::find_if(sent_, [](const Sent& sent) { return !sent.outcome; });
    return next.serial / serial_block != last_confirmed_ / serial_block ||
           next.issued > last_confirmed_issued_ + valve_memory || next.issued > oldest.issued + doubtful_receipt;
}

void ValveFlow::on_recalled(const wire::HistoryRow& row, Instant happened) {
    if (row.kind == RowKind::fail_safe) return state_.on_recalled_action(around().now, row, happened);
    if (row.kind == RowKind::valve_start) return state_.on_start(row.serial, happened);
    charge_.on_serial(row.serial + 1);
    state_.on_recalled_receipt(row, happened);
}

void ValveFlow::on_action(const wire::HistoryRow& action) {
    const Instant now = around().now;
    const Duration age = around().time_of_day(now) - (action.at + action.uncertainty);
    state_.on_action(now, action, now - std::clamp<Duration>(age, 0us, std::chrono::years{1}));
}

void ValveFlow::describe(FlowStatus& status) const {
    const Duration by_row = listed_watchdog_ > 0us ? listed_watchdog_ : default_watchdog(listed());
    state_.describe(status, around().now, spec().deadline, watchdog_.reported().value_or(by_row));
}

void ValveFlow::on_arrival(Address /*gateway*/, const Arrival& receipt) {
    heard(receipt.sent_after);
    charge_.on_shown(receipt.serial + 1);
    state_.on_receipt({.serial = receipt.serial,
                       .at = around().time_of_day(receipt.sent_after),
                       .uncertainty = receipt.uncertainty,
                       .payload = receipt.payload},
                      std::min(receipt.sent_after, around().now));
    const auto found = std::partition_point(sent_.begin(), sent_.end(),
                                            [&](const Sent& sent) { return sent.serial < receipt.serial; });
    if (found == sent_.end() || found->serial != receipt.serial || found->outcome || found->payload != receipt.payload)
        return;
    if (around().now >= receipt_due(*found)) return;
    // The valve sends its receipt as it hands the command over.
    const Duration rounded = std::min(receipt.uncertainty, receipt_rounding * hops_up_);
    found->delay = std::min(receipt.sent_after + rounded, around().now) - found->issued;
    silence().confirm(found->issued);
    downlink_.on_receipt(std::min(receipt.sent_after, around().now));
    end(*found, CommandOutcome::confirmed, {});
    if (receipt.serial < last_confirmed_) return;
    last_confirmed_ = receipt.serial;
    last_confirmed_issued_ = found->issued;
    set_unreadable(false);
}

void ValveFlow::set_unreadable(bool unreadable) {
    if (std::exchange(unreadable_, unreadable) == unreadable) return;
    if (!unreadable) readable_again_ = around().now;
    if (!comes_of_misses(admission().cause())) return;
    admission().enter(around().now, admission().state(), admission().cause());
    announce();
}

void ValveFlow::on_proof(const Proof& proof) {
    charge_.on_shown(proof.next_serial);
    heard(proof);
    if (const auto verdict = proof.path ? proof.path->verdict : proof.verdict)
        set_unreadable(verdict == commands_unreadable);
    if (proof.weak_hop) downlink_.on_warning(around().now);
    if (proof.verdict == opening_answered) on_answer(proof);
    if (proof.watchdog) on_watchdog(proof.sent_after, *proof.watchdog);
    if (!proof.path) return;
    around().roster.set_via(spec().device, proof.path->via);
    hops_up_ = proof.path->hops;
}

void ValveFlow::on_answer(const Proof& answer) {
    // Every controller hears the answers to every other's openings.
    const std::optional<Serial> next = charge_.next_serial();
    if (!next || term_of(*next) != term_of(answer.next_serial)) return;
    if (downlink_.on_answer(std::min(answer.sent_after, around().now))) count_opening_answered();
}

void ValveFlow::on_replaced() {
    Flow::on_replaced();
    watchdog_.forget();
    state_.on_replaced();
    routes_ = {};
}

Cause ValveFlow::first_trouble() {
    if (!charge_.held()) return Cause::other_controller;
    return trips_ && around().now < lease().end() - around().config.lateness ? Cause::over_rate : Cause::none;
}

void ValveFlow::on_checkpoint(const wire::Checkpoint& checkpoint) {
    charge_.on_serial(checkpoint.next_serial);
    // A gateway's own note of the serials in use has no state.
    const std::optional<SavedBudget> saved = saved_in(checkpoint);
    if (!saved || saved->own.writer == around().config.instance) return;
    charge_.on_holder(saved->own.writer, checkpoint.next_serial);
    learn_past(*saved);
    const bool news = accounts_.merge(*saved, around().config.instance);
    // Gateways keep only the checkpoint of the controller in charge, so that one has to hold every account.
    if (news && charge_.held()) save();
    if (charge_.held() || checkpoint.next_serial < reached_ ||
        (predecessor_ && checkpoint.precedes(predecessor_->first)))
        return;
    predecessor_ = {checkpoint, *saved};
    on_own_account(copy_in(*saved, around().config.instance));
}

void ValveFlow::on_own_account(const Account& copy) {
    if (copy.stamp == stamp()) {
        // Under an escrow, this controller may have had misses until it was found gone.
        const std::int64_t followed = copy.if_cut_off > 0 ? copy.gone_for.value_or(0) : copy.later;
        const std::int64_t later = std::max(followed, aged_since_saving_);
        age_window(later - std::exchange(aged_since_saving_, later));
    } else if (window_.misses() > 0 || copy.if_cut_off > 0) {
        save();
    }
}

void ValveFlow::on_claim(const std::string& controller, const wire::Claim& claim) {
    const auto hears_it = around().gateways.with_link(std::bind_front(&Charge::may_hear_holder, &charge_));
    if (!charge_.on_claim(claim, has_way(), routes_.any_from(around().now, hears_it))) return;
    rival_name_ = controller;
    rival_claim_ = claim;
    rival_heard_ = around().now;
}

std::optional<wire::Claim> ValveFlow::claim() const {
    const std::optional<Serial> next = charge_.next_serial();
    if (!next) return std::nullopt;
    return wire::Claim{spec().id,
                       *next,
                       number(admission().state()),
                       number(admission().cause()),
                       static_cast<std::uint16_t>(std::max(0, budget_left())),
                       bound(),
                       spec().deadline,
                       spec().q,
                       !has_way(),
                       commands_per_second()};
}

FlowStatus ValveFlow::status() const {
    FlowStatus status = Flow::status();
    if (comes_of_misses(status.cause) && (unreadable_ || around().now < readable_again_ + refusals_memory)) {
        const std::string device = around().roster.name(spec().device);
        status.blame = spec().device;
        status.reason =
            unreadable_
                ? fmt::format(
                      "{0} refuses its commands, whose values, units or key are not those of its file: give it the "
                      "current {0}.device",
                      device)
                : fmt::format("{} refused commands that did not fit its file: it returns once later ones are on time",
                              device);
    } else if (status.cause == Cause::other_controller && rival().empty() && !around().observer()) {
        explain_vacancy(status);
    } else if (status.cause == Cause::missing && is_heard_but_not_reached()) {
        status.blame = spec().device;
        status.reason = fmt::format("{} is heard, but nothing sent to it has arrived for 2 s: check its receiver",
                                    around().roster.name(spec().device));
        if (const std::optional<Address> gateway = path().gateway())
            status.reason += fmt::format(", and the antennas of {}", around().roster.name(*gateway));
    } else if (status.cause == Cause::missing && downlink_.last_lost() > last_missed_issued_) {
        status.reason = fmt::format(
            "{} did not answer some of the openings that test its way down: look for interference or overload, or add "
            "a repeater",
            around().roster.name(spec().device));
    }
    // One that is off may have been given another file since.
    if (around().now < lease().end()) status.watchdog = watchdog_.reported();
    status.in_charge = charge_.held();
    Lookout lookout(around().now);
    status.vacant = around().last_receipt == never && charge_.may_ask(lookout, has_way());
    const auto route = routes_.best(around().now, around().gateways);
    status.reachable =
        route && charge_.may_use_term() && !may_be_fenced() && sent_.size() < max_unsettled && !awaits_opening();
    if (route) status.least_delay = route->gateway->lag.measured(Direction::down) + route->path.hops * shortest_hop;
    if (charge_.held()) status.commands_per_second = commands_per_second();
    if (!rival().empty()) {
        status.commands_per_second = rival_claim_.commands_per_second;
        status.budget_left = rival_claim_.budget_left;
        status.bound = rival_claim_.bound;
        // Only that controller sees the delays that a stricter pair waits for.
        if (around().observer() && (status.deadline != rival_claim_.deadline || status.q != rival_claim_.q)) {
            status.deadline = rival_claim_.deadline;
            status.q = rival_claim_.q;
            status.change_waiting.clear();
        }
    }
    return status;
}

void ValveFlow::explain_vacancy(FlowStatus& status) const {
    const bool lacks_voters = charge_.lacks_voters();
    if (!lacks_voters && !charge_.awaits_way(has_way())) return;
    const std::vector<Address> missed = around().gateway_states.without_disk(around().now, around().gateways);
    if (!missed.empty()) status.blame = missed.front();
    const std::string device = around().roster.name(spec().device);
    const std::string cure =
        status.blame ? "bring back " + around().roster.name(*status.blame) : "let the gateways reach each other";
    status.reason =
        lacks_voters
            ? fmt::format("too few gateways have a working disk that has caught up to grant {} to a controller: {}",
                          device, cure)
            : fmt::format("no gateway that answers has a way to {}, so this controller does not take it: {}", device,
                          cure);
}

bool ValveFlow::is_heard_but_not_reached() const {
    const Lease& reached = downlink_.lease();
    return charge_.held() && reached.ever_heard() && around().now >= reached.end() - around().config.lateness &&
           lease().heard() > reached.heard() + timing::opening_gap;
}

std::optional<std::string> ValveFlow::rivals_obstacle(const FlowSpec& wanted) const {
    if (charge_.held() || (wanted.deadline >= spec().deadline && wanted.q <= spec().q)) return "";
    if (rival().empty()) {
        Lookout lookout(around().now);
        return has_listened(lookout) ? std::optional<std::string>("") : std::nullopt;
    }
    if (rival_claim_.state != number(FlowState::admitted)) return "";
    return obstacle_to_commanded(status(), wanted);
}

void ValveFlow::settle(Lookout& lookout) {
    // Gateways let no command live longer than the deadline in the lists.
    trips_ = watchdog_.is_too_short(lookout, listed());
    for (FailSafe& action :
         state_.take_news(lookout, spec().deadline, is_open() ? std::optional(opened()) : std::nullopt))
        around().notices.emplace_back(std::move(action));
    hand_over_again(lookout);
    for (auto waiting = awaiting_votes_.begin(); waiting != awaiting_votes_.end();) {
        if (!lookout.passed(receipt_due(*waiting))) {
            ++waiting;
            continue;
        }
        --around().commands_in_flight;
        dispatch(*waiting, false);
        waiting = awaiting_votes_.erase(waiting);
    }
    // An application may date a command before the one ahead of it.
    for (Sent& sent : sent_) {
        if (sent.outcome || !lookout.passed(receipt_due(sent))) continue;
        end(sent, CommandOutcome::unknown,
            unreadable_ ? "no receipt came, and the valve refuses commands that do not fit its .device file"
                        : "no receipt came in time");
    }
    for (; !sent_.empty() && sent_.front().outcome; sent_.pop_front()) {
        const Sent& first = sent_.front();
        add_to_window(first.promised && first.outcome != CommandOutcome::confirmed);
        if (first.outcome == CommandOutcome::confirmed) {
            count_on_time(first.issued, first.delay);
        } else {
            last_missed_issued_ = first.issued;
            count_missed({first.issued, 1, first.promised ? 1 : 0});
        }
    }
    silence().account_until(around().now);
    if (accounts_.settle(around().others) && charge_.held()) save();
    review_charge(lookout);
    review_openings(lookout);
}

void ValveFlow::age_window(std::int64_t others, std::int64_t own) {
    // A miss leaves once it is out of both the valve's window and this controller's own.
    const int before = window_.misses();
    window_.add(others_ahead_ > 0 ? std::min(others + others_ahead_, own) : std::min(others, own - others_ahead_), 0);
    others_ahead_ += others - own;
    if (window_.misses() < before) save();
}

void ValveFlow::add_to_window(bool missed) {
    others_ahead_ = 0;
    const int before = window_.misses();
    window_.add(1, missed ? 1 : 0);
    if (window_.misses() < before) save();
}

void ValveFlow::on_admitted() {
    readable_again_ = long_ago;
    // A command's own sending may end the trial. No record can show that it went first, so it is promised.
    for (Sent& sent : sent_) {
        if (sent.issued < around().now - drift_over(0us) || std::exchange(sent.promised, true)) continue;
        silence().add(sent.issued, Fate::missing);
    }
}

void ValveFlow::wind_up() {
    if (!charge_.held() || is_handing_over()) return;
    // A promise that stayed open would count each command that is turned down from now on as a miss.
    if (!charge_.offer()) return close();
    hands_over_by_ = around().now + (around().last_receipt - around().now) / 2;
}

bool ValveFlow::has_listened(Lookout& lookout) const {
    const Instant listening = around().gateways.listening_since(around().now);
    return listening != never && lookout.passed(listening + shortest_listening);
}

bool ValveFlow::may_be_fenced() const {
    const Instant back = around().gateways.back_at();
    // A term that was won since then is the latest.
    return around().now < back + shortest_listening && !(charge_.held() && took_charge_ >= back);
}

bool ValveFlow::has_way() const {
    const Instant now = around().now;
    const auto is_usable = [&](const GatewayLink& link) {
        // As a split heals, the holder may be behind the very gateway that brings the way.
        return link.working(now) && around().owners.has_named_owners(link) &&
               link.lag.least(Direction::down) <= spec().deadline;
    };
    return routes_.any_from(now, around().gateways.with_link(is_usable));
}

void ValveFlow::review_charge(Lookout& lookout) {
    const bool needs_it = is_wanted() || !awaiting_votes_.empty();
    if (charge_.review(lookout, {needs_it, !charge_.held() && has_way(), opened(), past_is_unknown()})) take_charge();
    const bool expected = expects_gain_;
    if (expected && !charge_.expects_gain(lookout, opened())) end_wait_for_votes(lookout);
    if (is_handing_over() && (!is_open() || !charge_.held() || lookout.passed(hands_over_by_))) {
        hands_over_by_ = never;
        close();
    }
    if (!is_wanted() && awaiting_votes_.empty() && !is_handing_over()) {
        if (charge_.held()) around().checkpoint_awaited = true;
        charge_.release();
    }
    if (std::exchange(told_in_charge_, charge_.held()) != charge_.held()) {
        around().notices.emplace_back(ChargeChange{spec().id, charge_.held()});
        gain_untold_ = charge_.held() && !expected;
    }
}

void ValveFlow::end_wait_for_votes(Lookout& lookout) {
    expects_gain_ = false;
    for (const Sent& command : std::exchange(awaiting_votes_, {})) {
        --around().commands_in_flight;
        dispatch(command, charge_.held());
    }
    // They have yet to be settled.
    if (!sent_.empty()) lookout.passed(around().now + 1us);
}

void ValveFlow::take_charge() {
    // A controller that takes its own valve again inherits nobody's sensors.
    if (!reached_ || predecessor_ || rival_heard_ > took_charge_) around().took_over = around().now;
    if (predecessor_) {
        const auto& [checkpoint, saved] = *predecessor_;
        const std::int64_t sent_since = charge_.sent_since(checkpoint.next_serial);
        accounts_.age_by_writer(saved, sent_since);
        age_window(sent_since);
        inherit_ledger(saved);
        predecessor_.reset();
    }
    charge_.take();
    took_charge_ = around().now;
    downlink_.start();
    reached_ = charge_.next_serial();
    save();
}

bool ValveFlow::awaits_opening() const {
    return around().config.sends_openings && charge_.held() && !unreadable_ &&
           downlink_.awaits_first_answer(around().now);
}

void ValveFlow::review_openings(Lookout& lookout) {
    const bool can_send = review_route() && charge_.may_use_term() && !may_be_fenced();
    const std::optional<Serial> next = charge_.next_serial();
    if (!next) return;
    lookout.passed(around().gateways.back_at() + shortest_listening);
    if (const auto due = can_send ? downlink_.take_due(lookout) : std::nullopt) {
        Sent opening{.serial = first_serial_of(term_of(*next)), .issued = around().now, .urgent = due->is_retry};
        put_uint(opening.payload, due->number, opening_bytes);
        hand_over(opening);
    }
    while (const auto sent = downlink_.take_lost(lookout, longest_wait(spec()) + receipt_wait)) {
        // One that a silent valve or an outdated file explains says nothing of the path.
        if (around().now < lease().end() && !unreadable_) count_opening_lost(*sent);
    }
}

std::optional<RoutesDown::Choice> ValveFlow::review_route() {
    auto route = routes_.best(around().now, around().gateways);
    path().set_gateway(route ? std::optional(route->gateway->gateway) : std::nullopt);
    if (route) {
        path().on_report(around().now, route->path);
    } else {
        path().on_verdict(around().now, Cause::no_route);
    }
    return route;
}

bool ValveFlow::follow_other(Lookout& lookout) {
    if (!around().observer() || lookout.passed(rival_heard_ + rival_memory)) return false;
    if (rival_claim_.state > number(FlowState::closed) || rival_claim_.cause >= number(Cause::count)) return false;
    if (follow_claim(lookout, rival_claim_, admission())) announce();
    return true;
}

bool ValveFlow::may_overdraw(Lookout& /*lookout*/) const {
    // There must be room for the next command, which is promised before it gets here. A trial asks the same of its own.
    if (!admission().admitted()) return unanswered(budget_left()) != nullptr;
    return at_risk() >= budget_left();
}

Instant ValveFlow::may_await_escrow_until() const {
    // The mark has to come before the next command, which may be early by some jitter.
    return std::min(last_issued_ + spec().min_period / 2, Flow::may_await_escrow_until());
}

bool ValveFlow::may_miss_over(Lookout& lookout, int misses) const {
    // While no gateway answers, the next command would be a miss and bring the mark at once. So the mark goes first.
    return at_risk() >= misses || (at_risk() + 1 == misses && lookout.passed(Flow::may_await_escrow_until()) &&
                                   lookout.passed(last_issued_ + pace().present()));
}

const ValveFlow::Sent* ValveFlow::unanswered(std::int64_t nth) const {
    const auto first =
        std::ranges::partition_point(sent_, [&](const Sent& sent) { return sent.serial <= last_confirmed_; });
    return nth <= sent_.end() - first ? &first[nth - 1] : nullptr;
}

bool ValveFlow::overdue() const {
    const Sent* third = unanswered(3);
    return third != nullptr && around().now > third->issued + std::min(spec().deadline, slow_receipt) &&
           around().now > unanswered(1)->issued + bundled_receipt;
}

bool ValveFlow::presumed_lost(Lookout& lookout, std::int64_t messages) const {
    if (lookout.passed(downlink_.lease().end() - around().config.lateness)) return true;
    // Those of the trial cost no budget, so they are no reason for a mark.
    const auto first = std::ranges::partition_point(sent_, [&](const Sent& sent) {
        return sent.serial <= last_confirmed_ || sent.issued < admission().admitted_from();
    });
    if (messages > sent_.end() - first) return false;
    // The command that completes the run would be one more miss and bring the mark at once. So the mark goes first.
    const Serial run = sent_.back().serial - last_confirmed_;
    return (std::cmp_greater_equal(run, outage_run) ||
            (std::cmp_equal(run + 1, outage_run) && lookout.passed(last_issued_ + pace().present()))) &&
           lookout.passed(first[messages - 1].issued + longest_wait(spec()) + slow_receipt);
}

std::int64_t ValveFlow::doubted(Lookout& lookout) const {
    if (spec().deadline + receipt_wait <= notice) return 0;
    return std::ranges::count_if(sent_, [&](const Sent& sent) {
        return sent.promised && sent.outcome != CommandOutcome::confirmed && lookout.passed(sent.issued + notice);
    });
}

bool ValveFlow::up_to_date() const {
    if (unreadable_ || !downlink_.is_proven(around().now)) return false;
    // A miss is found only after the shortest trial would be over. So something later must show that the way works.
    if (last_missed_issued_ > std::max(last_confirmed_issued_, downlink_.lease().heard())) return false;
    // The oldest command without an outcome may be a miss that has yet to be counted.
    const Duration patience = spec().deadline + std::max(spec().period, bundled_receipt);
    return at_risk() == 0 && (sent_.empty() || around().now <= sent_.front().issued + patience);
}

int ValveFlow::reserve(int budget) const {
    // Its budget went on a path that has changed since. With so little left, it asks for each receipt at once.
    // In an alarm it would be marked again as soon as it was admitted.
    if (pardoned() && pace().declared() >= spec().period) return 2;
    const auto in_flight = static_cast<int>(bundled_receipt / pace().declared() + 1);
    return std::clamp(budget, 2, std::clamp(in_flight, least_reserve, most_reserve));
}

Unsaved ValveFlow::unsaved() const {
    if (!may_promise()) return {at_risk(), at_risk()};
    const auto on_the_wire = static_cast<int>((around().gateways.long_wire() + around().disk_wait) / pace().declared());
    const bool may_overlap = spec().min_period <= longest_wait(spec()) + receipt_wait;
    const int in_flight = std::max(at_risk(), (may_overlap ? usually_in_flight : 1) + on_the_wire);
    // A successor has to assume them all, and needs budget left. So a fast valve is marked sooner when it is cut off.
    const int while_cut_off = std::min(static_cast<int>(time_to_save / pace().declared() + 1), budget() / 4);
    const int if_cut_off = in_flight + std::max(least_while_cut_off, while_cut_off);
    // If one more link's break would look like this controller's stop, a stop has to allow for as much.
    const std::size_t voters = around().gateways.quorum().voters().size();
    const bool has_no_spare_link = voters > 2 && around().gateways.all().size() <= read_quorum_of(voters);
    return {if_cut_off, has_no_spare_link ? if_cut_off : in_flight};
}

std::optional<Serial> ValveFlow::complete(SavedBudget& saving) {
    saving.own.miss_ages = window_.ages();
    saving.own.later = static_cast<std::uint16_t>(std::clamp<std::int64_t>(others_ahead_, 0, window_messages));
    saving.own.counted_to = none_offered(around().config.role);
    accounts_.pass_on(saving);
    aged_since_saving_ = saving.own.later;
    return reached_;
}

std::string_view ValveFlow::rival() const {
    return !charge_.held() && around().now < rival_heard_ + rival_memory ? std::string_view(rival_name_)
                                                                         : std::string_view();
}

void ValveFlow::end(Sent& command, CommandOutcome outcome, std::string_view why) {
    command.outcome = outcome;
    --around().commands_in_flight;
    around().notes.add({.flow = spec().id,
                        .kind = RowKind::command,
                        .serial = command.serial,
                        .at = date_of_command(around().gateways, around().now, around().time_of_day(command.issued)),
                        .payload = command.payload,
                        .code = number(outcome),
                        .text = wire::issuer_name(around().config.name, command.caller)});
    report(command, outcome, why);
}

void ValveFlow::report(const Sent& command, CommandOutcome outcome, std::string_view why) {
    around().notices.emplace_back(
        CommandResult{command.id, spec().id, command.payload, outcome, why, command.issued, around().now});
}

Instant ValveFlow::receipt_due(const Sent& command) const {
    const Duration wait = longest_wait(spec()) + receipt_wait;
    return std::min(command.issued + wait - drift_over(wait), around().last_receipt);
}

int ValveFlow::at_risk() const {
    return static_cast<int>(std::count_if(sent_.begin(), sent_.end(), [](const Sent& sent) {
        return sent.promised && sent.outcome != CommandOutcome::confirmed;
    }));
}

}  // namespace punctual::control
