#include "punctual/controller/delivery/valve_flow.hpp"

#include <fmt/core.h>

#include "punctual/controller/explain/hearsay.hpp"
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
// A valve that took a command this lately has not had the time to restart, rejoin and forget its serials' block.
constexpr Duration valve_memory = 1300ms;
// A checkpoint allows for this many commands in flight, if they can overlap. With more, it is written again.
constexpr int usually_in_flight = 2;
// It also allows for the commands of this time, in which the next one has to be kept, and for this many at least.
constexpr Duration time_to_save = 3 * beat_period;
constexpr int least_while_cut_off = 2;
// So often, while a command waits for a gateway that restarts.
constexpr Duration look_for_gateway = 1ms;
constexpr Duration rival_memory = 1s;
// A primary that starts at about the same time as its standby goes first.
constexpr Duration standby_courtesy = 2s;
// So does one that opens a valve at the same moment. This is time for its first claim to be heard.
constexpr Duration opening_courtesy = 150ms;
// Long enough to hear another controller's claims.
constexpr Duration shortest_listening = 250ms;
// A takeover that can't be made in this time lapses. Later, it would oust whoever has the valve by then.
constexpr Duration insistence = 2s;
// Controllers may learn of a new way down one repeat apart, so only after two does one give way for lack of it.
constexpr Duration longest_stranding = 2 * timing::way_down_gap;
// A hop rounds a receipt's age up by 4 ms on average and 8 ms at most. The average would hide half of the slow
// commands.
constexpr Duration receipt_rounding = 6ms;

// For this long after a valve has got its file, the commands that it refused explain its mark.
constexpr Duration refusals_memory = 60s;

bool comes_of_misses(Cause cause) {
    return cause == Cause::missing || cause == Cause::budget_spent || cause == Cause::on_trial;
}

}  // namespace

void ValveFlow::send(CommandId id, const Payload& payload, Instant issued, bool is_unsound) {
    const Sent command{.id = id, .payload = payload, .issued = issued, .promised = admission().promised(issued)};
    last_issued_ = issued;
    accounts_.on_offered();
    if (is_unsound) {
        leave_unsent(command, DropReason::bad_value, "it is outside the flow's min and max, or is no sound value");
    } else if (expects_gain_ && is_wanted() && awaiting_bid_.size() < max_unsettled) {
        awaiting_bid_.push_back(command);
        ++around().commands_in_flight;
    } else {
        dispatch(command, is_open() && charge_.held() && !gain_untold_);
    }
}

void ValveFlow::on_gain_known() {
    gain_untold_ = false;
    expects_gain_ = around().bids.stands(spec().id);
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
        const bool urgent = sent.urgent || awaits_trial || (served && is_pressed);
        const bool answers =
            sent.payload.size() == opening_bytes
                ? issued < downlink_.lease().end()
                : sent.serial <= last_confirmed_ + outage_run || issued <= downlink_.lease().heard() + valve_memory;
        // The valve then checks that it has obeyed this term since it started.
        const bool cut_off = (charge_.obeyed() || may_have_restarted_ || has_lost_sight()) && is_cut_off();
        around().gateways.send(route->gateway->link, wire::Command{spec().id,
                                                                   sent.serial,
                                                                   sent.payload,
                                                                   route->gateway->clock.earliest_there(expires),
                                                                   {served, in_doubt(sent), urgent, answers, cut_off}});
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

void ValveFlow::on_arrival(Address /*gateway*/, const Arrival& receipt) {
    heard(receipt.sent_after);
    charge_.on_valve(around().now, receipt.serial + 1, around().now - receipt.sent_after);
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
    charge_.on_valve(around().now, proof.next_serial, around().now - proof.sent_after);
    const bool restarted = proof.boot && life_ && life_ != proof.boot->life;
    may_have_restarted_ = may_have_restarted_ || restarted || (has_lost_sight() && !charge_.obeyed());
    if (proof.boot) life_ = proof.boot->life;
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
    routes_ = {};
}

Cause ValveFlow::first_trouble() {
    if (!charge_.held()) return Cause::other_controller;
    return trips_ && around().now < lease().end() - around().config.lateness ? Cause::over_rate : Cause::none;
}

void ValveFlow::on_checkpoint(const wire::Checkpoint& checkpoint) {
    charge_.on_record(around().now, checkpoint.next_serial);
    // A gateway's own note of the serials in use has no state.
    const std::optional<SavedBudget> saved = saved_in(checkpoint);
    if (!saved || saved->own.writer == around().config.instance) return;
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
    const Instant now = around().now;
    const Instant stranded_since = claim.stranded && has_way() ? std::min(rival_stranded_since_, now) : never;
    if (!charge_.on_claim(now, claim.next_serial, stranded_since <= now - longest_stranding)) return;
    rival_stranded_since_ = stranded_since;
    rival_name_ = controller;
    rival_claim_ = claim;
    rival_heard_ = now;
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
                       !has_way()};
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
    } else if (status.cause == Cause::missing && is_heard_but_not_reached()) {
        status.blame = spec().device;
        status.reason = fmt::format("{} is heard, but nothing sent to it has arrived for 2 s: check its receiver",
                                    around().roster.name(spec().device));
        if (const std::optional<Address> gateway = path().gateway())
            status.reason += fmt::format(", and the antennas of {}", around().roster.name(*gateway));
    }
    // One that is off may have been given another file since.
    if (around().now < lease().end()) status.watchdog = watchdog_.reported();
    status.in_charge = charge_.held();
    Lookout lookout(around().now);
    status.vacant = around().last_receipt == never && may_take(lookout);
    const auto route = routes_.best(around().now, around().gateways);
    status.reachable = route && !may_be_fenced() && sent_.size() < max_unsettled && !awaits_opening();
    if (!rival().empty()) {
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
    hand_over_again(lookout);
    for (auto waiting = awaiting_bid_.begin(); waiting != awaiting_bid_.end();) {
        if (!lookout.passed(receipt_due(*waiting))) {
            ++waiting;
            continue;
        }
        --around().commands_in_flight;
        dispatch(*waiting, false);
        waiting = awaiting_bid_.erase(waiting);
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

void ValveFlow::take_over() { insisting_until_ = around().now + insistence; }

bool ValveFlow::has_listened(Lookout& lookout) const {
    const Instant listening = around().gateways.listening_since(around().now);
    return listening != never && lookout.passed(listening + shortest_listening);
}

bool ValveFlow::may_be_fenced() const { return around().now < around().gateways.back_at() + shortest_listening; }

bool ValveFlow::is_cut_off() const { return !around().gateways.all_answered(around().now - valve_memory); }

bool ValveFlow::has_lost_sight() const { return around().now > std::max(took_charge_, lease().heard()) + notice; }

bool ValveFlow::has_way() const {
    const Instant now = around().now;
    const auto is_usable = [&](const GatewayLink& link) {
        return link.ready && link.answering(now) && link.lag.least(Direction::down) <= spec().deadline;
    };
    return routes_.any_from(now, around().gateways.with_link(is_usable));
}

bool ValveFlow::hears_enough_gateways() const {
    const Instant now = around().now;
    const auto is_heard = [&](Address gateway) {
        return around().gateways.listening_since(now, gateway) <= now - shortest_listening;
    };
    return around().gateways.quorum().is_majority(is_heard) || routes_.any_from(now, is_heard);
}

bool ValveFlow::may_take(Lookout& lookout) const {
    if (charge_.held() || around().observer() || !around().gateways.serve(around().now)) return false;
    // It could not move the valve, and would only oust the controller that can as the split heals.
    if (!hears_enough_gateways()) return false;
    const Duration long_wire = around().gateways.long_wire();
    const bool may = is_primary() || lookout.passed(around().started + standby_courtesy + 2 * long_wire);
    const Instant listening_since = around().gateways.listening_since(around().now);
    return insisting() ? has_listened(lookout)
                       : may && charge_.vacant(lookout, listening_since, around().others, long_wire);
}

bool ValveFlow::has_let_a_primary_go_first(Lookout& lookout) const {
    return is_primary() || insisting() ||
           lookout.passed(opened() + opening_courtesy + 2 * around().gateways.long_wire());
}

void ValveFlow::review_charge(Lookout& lookout) {
    const bool wanted = is_wanted();
    // After a break, the gateways come back one by one.
    const bool is_settled = around().gateways.listening_since(around().now) <= around().now - valve_memory;
    if (may_have_restarted_ && (is_settled || !is_cut_off())) {
        may_have_restarted_ = false;
        charge_.on_restart(is_cut_off());
    }
    // It has gone on in a new term, and gateways keep only the checkpoint of the highest.
    if (charge_.held() && std::exchange(reached_, charge_.next_serial()) != charge_.next_serial()) save();
    if ((wanted || !awaiting_bid_.empty()) && may_take(lookout) && has_let_a_primary_go_first(lookout)) {
        // One that insists is in no race.
        if (insisting() || around().bids.contend(spec().id, lookout)) take_charge();
    } else {
        around().bids.withdraw(spec().id);
        // Until then, it might only have believed that it had the valve.
        if (insisting() && charge_.held() && has_listened(lookout)) insisting_until_ = long_ago;
    }
    const bool expected = expects_gain_;
    if (expected && !around().bids.stands(spec().id)) end_wait_for_bid(lookout);
    if (!wanted) {
        charge_.release();
        insisting_until_ = long_ago;
    }
    if (std::exchange(told_in_charge_, charge_.held()) != charge_.held()) {
        around().notices.emplace_back(ChargeChange{spec().id, charge_.held()});
        gain_untold_ = charge_.held() && !expected;
    }
}

void ValveFlow::end_wait_for_bid(Lookout& lookout) {
    expects_gain_ = false;
    for (const Sent& command : std::exchange(awaiting_bid_, {})) {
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
    charge_.take(around().now <= around().gateways.majority_answered() + valve_memory);
    may_have_restarted_ = false;
    took_charge_ = around().now;
    downlink_.start();
    rival_stranded_since_ = never;
    around().bids.withdraw(spec().id);
    insisting_until_ = long_ago;
    reached_ = charge_.next_serial();
    save();
}

bool ValveFlow::awaits_opening() const {
    return around().config.sends_openings && charge_.held() && !unreadable_ &&
           downlink_.awaits_first_answer(around().now);
}

void ValveFlow::review_openings(Lookout& lookout) {
    const bool can_send = review_route() && !may_be_fenced();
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
                        .at = around().time_of_day(command.issued),
                        .payload = command.payload,
                        .code = number(outcome),
                        .text = around().config.name});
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
