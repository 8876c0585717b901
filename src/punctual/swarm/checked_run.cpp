#include "punctual/swarm/checked_run.hpp"

#include "punctual/report/findings.hpp"
#include "punctual/report/flow_case.hpp"
#include "punctual/scenario/flow_events.hpp"
#include "punctual/swarm/limits_of_promises.hpp"
#include "punctual/swarm/lost_pasts.hpp"
#include "punctual/swarm/lost_stores.hpp"
#include "punctual/swarm/recovery_checker.hpp"
#include "punctual/swarm/standby.hpp"

namespace punctual::swarm {

CheckedRun::CheckedRun(Trial trial) : trial_(std::move(trial)) {
    if (trial_.standby) {
        const sim::MakeControlProgram program =
            standbys_lives_.watch(trial_.standby_only_reads ? reading_standby_program : standby_program);
        standby_ = &simulation_.add_controller({.name = "standby", .role = ControllerRole::standby},
                                               witness_.watch(Party::standby, shared_budget_.watch(program)));
    }
    for (const Mishap& mishap : trial_.mishaps) schedule(mishap);
    schedule_lost_stores();
    schedule_history_queries();
}

sim::Options CheckedRun::watched_options() {
    sim::Options options = trial_.options;
    options.taps.insert(options.taps.end(), {&ledger_, &tags_, &replayer_, &rollback_witnesses_});
    options.row_sinks.push_back(&states_);
    options.device_program = witness_.watch(options.device_program);
    options.control_program = witness_.watch(Party::primary, primarys_lives_.watch(options.control_program));
    return options;
}

/// A mishap ends a steady stretch as any event does, so the report is given an event without effect for each.
Scenario CheckedRun::scenario_to_judge() const {
    Scenario scenario = trial_.scenario;
    for (const Mishap& mishap : trial_.mishaps) scenario.events.push_back({mishap.at, mishap.lasts, event::Pause{}});
    // Without any, a spare gateway is one that is added while the plant runs.
    if (trial_.relistings.empty()) return scenario;
    for (const Event& outage : outages_of_unlisted(trial_)) scenario.events.push_back(outage);
    return scenario;
}

void CheckedRun::schedule_cut(const Mishap& mishap, sim::ControllerNode& controller, const DeviceIndexes& gateways) {
    const bool deaf = mishap.kind == Mishap::Kind::controller_deaf;
    const bool one_way = deaf || mishap.kind == Mishap::Kind::controller_mute;
    sim::Network::Sides sides{{&controller.port(), deaf ? 2 : 0}};
    for (const std::size_t gateway : gateways) sides[&simulation_.gateway(gateway).port()] = 1;
    simulation_.at(mishap.span().from, [this, sides, one_way, until = mishap.span().until] {
        const std::size_t cut = simulation_.network().partition(sides, one_way);
        simulation_.at(until, [this, cut] { simulation_.network().heal(cut); });
    });
}

void CheckedRun::schedule(const Mishap& mishap) {
    const TrueTime until{mishap.at + mishap.lasts};
    const auto during = [&](std::function<void()> begin, std::function<void()> end) {
        simulation_.at(TrueTime{mishap.at}, std::move(begin));
        simulation_.at(until, std::move(end));
    };
    sim::ControllerNode* primary = &simulation_.controller();
    sim::GatewayNode* gateway = &simulation_.gateway(mishap.gateway);
    const auto restate = [this, primary] {
        if (primary->running()) primary->act([this](ControlPort& port) { witness_.restate_promises(port); });
    };
    switch (mishap.kind) {
        case Mishap::Kind::full_disk:
            return during([gateway] { gateway->disk().fill(); }, [gateway] { gateway->disk().free(); });
        case Mishap::Kind::failing_reads:
            return during([gateway] { gateway->disk().fail_reads(true); },
                          [gateway] { gateway->disk().fail_reads(false); });
        case Mishap::Kind::broken_links:
            return during([this, gateway] { simulation_.network().reset_links(gateway->port()); }, [] {});
        case Mishap::Kind::planned_stop:
            return during([gateway] { gateway->begin_planned_stop(); }, [] {});
        case Mishap::Kind::replays:
            return during([this, until] { replayer_.play(simulation_, until); }, [] {});
        case Mishap::Kind::controller_off:
            during([this] { witness_.withdraw_promises(); }, [] {});
            return during([primary] { primary->power_off(); }, [primary] { primary->power_on(); });
        case Mishap::Kind::controller_paused:
            during([primary] { primary->pause(); }, [primary] { primary->resume(); });
            return during([this] { witness_.withdraw_promises(); }, restate);
        case Mishap::Kind::replaced:
            if (!installer_) installer_.emplace(simulation_);
            for (const std::size_t device : mishap.devices)
                simulation_.at(mishap.span().from, [this, device] { installer_->replace(device); });
            return;
        case Mishap::Kind::standby_apart:
            return schedule_cut(mishap, *standby_, mishap.devices);
        case Mishap::Kind::controller_mute:
        case Mishap::Kind::controller_deaf:
            return schedule_cut(mishap, *primary, simulation_.gateways());
        case Mishap::Kind::standby_paused:
            return during([this] { standby_->pause(); }, [this] { standby_->resume(); });
        case Mishap::Kind::historian_off:
            return during([this] { history_.stop_observer(); }, [this] { history_.start_observer(); });
        default:
            // A moment later, so that its last cause can still be read at the instant of its end.
            simulation_.at(mishap.span().from + 1us,
                           [this] { shared_budget_.withdraw_promises(trial_.plant.directory); });
            return during([this] { standby_->power_off(); }, [this] { standby_->power_on(); });
    }
}

void CheckedRun::schedule_lost_stores() {
    for (const FolderFault& fault : trial_.folder_faults) {
        simulation_.at(TrueTime{fault.at}, [this, &fault] {
            using Kind = FolderFault::Kind;
            inflict(fault, simulation_.gateway(fault.gateway));
            if (fault.kind == Kind::backed_up) backed_up_at_[fault.gateway] = simulation_.now();
            if (fault.kind == Kind::rolled_back) history_.note_rollback(fault.gateway, backed_up_at_[fault.gateway]);
            if (fault.kind == Kind::restored || fault.kind == Kind::new_machine)
                rollback_witnesses_.forget(fault.gateway);
        });
    }
    // The simulation has scheduled these itself, so it has spoiled the disks by then.
    for (const Event& event : trial_.scenario.events) {
        using Disk = event::PowerOff::Disk;
        const auto* off = std::get_if<event::PowerOff>(&event.what);
        if (off == nullptr || off->disk == Disk::kept) continue;
        simulation_.at(TrueTime{event.at}, [this, off] {
            for (const std::size_t gateway : off->devices) {
                rollback_witnesses_.forget(gateway);
                if (off->disk == Disk::old) history_.note_rollback(gateway, simulation_.now() - sim::Disk::old_age);
            }
        });
    }
    // A gateway that comes in starts at this instant, by an event that was scheduled earlier.
    for (const Relisting& relisting : trial_.relistings) {
        simulation_.at(TrueTime{relisting.at - 1us}, [this, &relisting] { relist(relisting.gateways); });
    }
}

void CheckedRun::relist(const DeviceIndexes& listed) {
    const DeviceIndexes before = simulation_.listed_gateways();
    simulation_.list_gateways(listed);
    for (const std::size_t gateway : listed) {
        if (std::ranges::count(before, gateway) == 0) came_in_at_[gateway] = simulation_.now();
    }
    for (const std::size_t gateway : before) {
        if (std::ranges::count(listed, gateway) > 0) continue;
        rollback_witnesses_.forget(gateway);
        if (came_in_at_.contains(gateway)) history_.note_rollback(gateway, came_in_at_[gateway]);
    }
}

void CheckedRun::schedule_history_queries() {
    const std::vector<FlowEntry>& flows = trial_.plant.directory.flows;
    Dice dice(trial_.scenario.seed);
    for (const Duration at : trial_.history_queries) {
        const FlowId flow = dice.one_of(flows).spec.id;
        const TrueTime from = dice.chance(0.5) ? TrueTime::min() : TrueTime{dice.between(0s, at)};
        simulation_.at(TrueTime{at}, [this, flow, from] { history_.ask(flow, from); });
    }
    // Each question reads every disk from end to end, so they take turns, all within the closing calm.
    const Duration turn = std::min<Duration>(200ms, Duration{60s} / std::ssize(flows));
    TrueTime at = end_of_sending(trial_.scenario);
    for (const FlowEntry& flow : flows) {
        // An answer that reaches past the retention warns, and then nothing that it lacks would count.
        const TrueTime kept_from = end_of_sending(trial_.scenario) - trial_.options.gateway.retention.age;
        const TrueTime from = kept_from > TrueTime{} ? kept_from + 3s : TrueTime::min();
        simulation_.at(at, [this, id = flow.spec.id, from] { history_.ask(id, from); });
        at -= turn;
    }
    // A loss must not spoil the answers about what was stored after it.
    if (loses_two_disks(trial_) && !trial_.steps_a_clock()) {
        const TrueTime end = end_of_sending(trial_.scenario);
        simulation_.at(end, [this, id = flows.front().spec.id, end] { history_.ask(id, end - 5s); });
    }
}

Outcome CheckedRun::finish() {
    Outcome outcome;
    try {
        outcome.report = simulation_.finish();
    } catch (const std::logic_error& error) {
        failures_.add("crash", fmt::format("{}: {}", at_time(simulation_.now()), error.what()));
        return {failures_};
    }
    history_.finish();
    shared_budget_.check(trial_.plant.directory, ledger_, states_, failures_);
    RecoveryChecker recovery(trial_, ledger_, states_, shared_budget_.standbys_states(), failures_);
    recovery.check();
    // The history's checker has then judged each row that is not on two disks.
    const bool may_lack_rows =
        loses_two_disks(trial_) || trial_.options.gateway.retention.age < trial_.scenario.duration;
    const report::Findings& findings = *outcome.report.findings;
    for (std::uint8_t rule = 0; rule < number(report::Rule::count); ++rule) {
        const report::Breach& breach = findings.breaches.of(report::Rule{rule});
        for (const std::string& subject : breach.subjects) {
            if (!applies(report::Rule{rule}, subject, trial_)) continue;
            if (report::Rule{rule} == report::Rule::unreplicated && may_lack_rows && history_.found_short(subject))
                continue;
            if (report::Rule{rule} == report::Rule::window &&
                overdrawn_only_by_its_excess(trial_, subject, ledger_, states_)) {
                ++outcome.tally["windows_overdrawn_by_excess"];
                continue;
            }
            const auto example = std::ranges::find_if(
                breach.examples, [&](const std::string& text) { return text.starts_with(subject + ":"); });
            failures_.add(std::string(report::rule_names.at(rule)),
                          example == breach.examples.end() ? subject : *example);
        }
    }
    outcome.failures = failures_;
    for (const FlowEntry& flow : trial_.plant.directory.flows)
        outcome.tally["flows_filling_a_window"] +=
            ledger_.messages(flow.spec.id).size() > report::window_messages ? 1 : 0;
    outcome.tally.insert({{"faults", trial_.scenario.events.size() + trial_.mishaps.size()},
                          {"messages", findings.all.counts.sent},
                          {"messages_on_time", findings.all.counts.on_time},
                          {"messages_promised", findings.all.counts.promised},
                          {"flows_still_shed", recovery.still_shed()},
                          {"frames", tags_.frames()},
                          {"frames_replayed", replayer_.played()},
                          {"folder_faults", trial_.folder_faults.size()},
                          {"torn_writes", ledger_.torn_entries()}});
    tally_history(outcome);
    return outcome;
}

void CheckedRun::tally_history(Outcome& outcome) const {
    HistoryChecker::Tally history = history_.tally();
    const bool owes_whole = history.by_duty[Whole::no_two_disks_lost] > 0;
    const bool loses_two = loses_two_disks(trial_);
    outcome.tally.insert({{"history_answers", history.answers},
                          {"history_answers_unsure", history.unsure},
                          {"history_rows", history.rows},
                          {"history_fail_safes", history.fail_safes},
                          {"history_fail_safes_due", history.fail_safes_due},
                          {"history_answers_of_forgetting", history.forgetting},
                          {"history_rows_gone", history.gone},
                          {"trials_losing_two_disks", loses_two},
                          {"trials_relisting", !trial_.relistings.empty()},
                          {"trials_owing_a_warning", history.lacking > 0},
                          {"trials_excused_unwitnessed", history.unwitnessed > 0},
                          {"trials_owing_whole", owes_whole && !loses_two},
                          {"trials_owing_whole_blackout", owes_whole && !loses_two && has_a_blackout(trial_)},
                          {"trials_owing_whole_later", history.by_duty[Whole::after_the_losses] > 0}});
}

}  // namespace punctual::swarm
