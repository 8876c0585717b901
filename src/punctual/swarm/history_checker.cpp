#include "punctual/swarm/history_checker.hpp"

#include "punctual/gateway/stored_messages.hpp"
#include "punctual/swarm/lost_stores.hpp"

namespace punctual::swarm {
namespace {

/// A reading that was sent this soon after a range begins may be stated to be before it.
constexpr Duration range_edge = 1s;
constexpr std::size_t page_rows = 5000;
constexpr Duration time_per_page = 100ms;
constexpr Duration longest_answer = 10s;
/// A valve repeats a report within 32 s. It has had time for that once over so many steps have had a receipt.
constexpr Duration reporting_step = 5s;
constexpr std::size_t steps_to_report = 8;
/// A report's time on the way widens the span that it gives.
constexpr Duration longest_report = 3s;
/// After more, a valve may spare its flash and leave its note set, or have no room for them.
constexpr std::size_t few_firings = 12;

UtcTime utc(TrueTime time) { return sim::midnight + time.time_since_epoch(); }

bool loses_a_disk(const Event& event) {
    const auto* off = std::get_if<event::PowerOff>(&event.what);
    return off != nullptr && off->disk != event::PowerOff::Disk::kept;
}

}  // namespace

HistoryChecker::HistoryChecker(const Trial& trial, sim::Simulation& simulation, const Ledger& ledger,
                               RollbackWitnesses& witnesses, Failures& failures)
    : trial_(trial),
      simulation_(simulation),
      ledger_(ledger),
      witnesses_(witnesses),
      failures_(failures),
      observer_(simulation.add_controller({.name = "historian", .role = ControllerRole::observer})),
      clocks_step_(trial.steps_a_clock()) {}

void HistoryChecker::ask(FlowId flow, TrueTime from, TrueTime to) {
    if (!observer_.running()) return;
    // A gateway whose time of day is wrong labels its rows wrongly, so then no range says which rows are due.
    const Question question{flow, clocks_step_ ? TrueTime::min() : from, simulation_.now(),
                            clocks_step_ ? TrueTime::max() : to};
    HistoryQuery query{.flow = flow};
    if (question.from != TrueTime::min()) query.from = utc(from);
    if (question.to != TrueTime::max()) query.to = utc(to);
    const std::uint64_t id = questions_++;
    open_.emplace(id, question);
    observer_.act([&](ControlPort& port) {
        port.history(query, [this, id, question](const History& history) {
            if (open_.erase(id) == 0) fail("history_answered_twice", question, "");
            check_answer(question, history);
        });
    });
}

void HistoryChecker::stop_observer() {
    observer_.power_off();
    open_.clear();
}

void HistoryChecker::note_rollback(std::size_t gateway, TrueTime back_to) {
    const bool is_listed = std::ranges::count(simulation_.listed_gateways(), gateway) > 0;
    const auto left = is_listed ? rows_on(gateway) : std::set<RollbackWitnesses::Row>{};
    std::set<RollbackWitnesses::Row> lost;
    for (const auto& [name, loop, spec] : trial_.plant.directory.flows) {
        const auto& messages = ledger_.messages(spec.id);
        for (std::size_t i = 0; i < messages.size(); ++i) {
            if (messages[i].disks.contains(gateway) && !left.contains({spec.id, i})) lost.emplace(spec.id, i);
        }
    }
    witnesses_.rolled_back(simulation_.now(), gateway, back_to, std::move(lost));
}

std::set<RollbackWitnesses::Row> HistoryChecker::rows_on(std::size_t gateway) const {
    std::set<RollbackWitnesses::Row> rows;
    simulation_.gateway(gateway).disk().for_each_entry([&](ByteView entry) {
        for_each_stored_message(entry, [&](FlowId flow, Serial /*serial*/, const Payload& payload) {
            if (const auto index = ledger_.find(flow, view(payload))) rows.emplace(flow, *index);
        });
    });
    return rows;
}

std::set<RollbackWitnesses::Row> HistoryChecker::rows_at_hand() const {
    std::set<RollbackWitnesses::Row> rows;
    for (const std::size_t gateway : simulation_.listed_gateways()) {
        if (simulation_.gateway(gateway).running()) rows.merge(rows_on(gateway));
    }
    return rows;
}

void HistoryChecker::finish() {
    // An answer is read page by page, so a long one may outlast the run. Each has the time for its own pages only.
    std::multimap<std::size_t, std::uint64_t> by_pages;
    for (const auto& [id, question] : open_) by_pages.emplace(ledger_.messages(question.flow).size() / page_rows, id);
    const TrueTime end = simulation_.now();
    for (const auto& [pages, id] : by_pages) {
        const TrueTime due = end + time_per_page * static_cast<int>(pages);
        if (due > simulation_.now()) simulation_.run_for(due - simulation_.now());
        if (open_.contains(id)) fail("history_unanswered", open_.at(id), "no answer by the end");
    }
    const bool trims = trial_.options.gateway.retention.age < end.time_since_epoch();
    if (trims || !trial_.folder_faults.empty() || !trial_.relistings.empty() ||
        std::ranges::any_of(trial_.scenario.events, loses_a_disk))
        check_copies(simulation_.now());
}

// A row has two copies again, unless it is old enough to be trimmed, or two disks were lost and it has none.
// Of one that has none, an answer for its very time must warn.
void HistoryChecker::check_copies(TrueTime end) {
    std::map<RollbackWitnesses::Row, std::size_t> disks;
    for (const std::size_t gateway : simulation_.listed_gateways()) {
        for (const RollbackWitnesses::Row& row : rows_on(gateway)) ++disks[row];
    }
    const bool may_lose = loses_two_disks(trial_);
    const TrueTime kept_from = end - trial_.options.gateway.retention.age + range_edge;
    std::map<std::int64_t, std::pair<FlowId, std::size_t>> gone;  // One for each second.
    for (const auto& [name, loop, spec] : trial_.plant.directory.flows) {
        const auto& messages = ledger_.messages(spec.id);
        for (std::size_t i = 0; i < messages.size(); ++i) {
            const std::size_t copies = disks[{spec.id, i}];
            if (!messages[i].acknowledged || copies > 1) continue;
            short_flows_.insert(name);
            if (copies == 0) gone[messages[i].sent.time_since_epoch() / 1s] = {spec.id, i};
            if (messages[i].sent < kept_from || (copies == 0 && may_lose)) continue;
            fail(copies == 0 ? "no_copy" : "single_copy", {spec.id, {}, end},
                 fmt::format("{} of the disks have what was sent {}", copies, at_time(messages[i].sent)));
        }
    }
    asks_about_gone_ = true;
    tally_.gone = gone.size();
    for (const auto& [second, row] : gone) ask_about(row.first, ledger_.messages(row.first)[row.second]);
}

void HistoryChecker::ask_about(FlowId flow, const Ledger::Message& message) {
    const std::uint64_t id = questions_;
    ask(flow, message.sent - range_edge - 1us, message.acknowledged.value() + range_edge + 1us);
    const TrueTime due = simulation_.now() + longest_answer;
    while (open_.contains(id) && simulation_.now() < due) simulation_.run_for(1ms);
    if (open_.contains(id)) fail("history_unanswered", open_.at(id), "no answer about a row that is on no disk");
}

void HistoryChecker::check_answer(const Question& question, const History& history) {
    if (!asks_about_gone_) {
        ++tally_.answers;
        tally_.rows += history.rows.size();
        tally_.unsure += history.gaps.empty() ? 0 : 1;
    }

    const auto& messages = ledger_.messages(question.flow);
    std::vector<bool> returned(messages.size());
    std::array<std::size_t, 2> newest{};
    for (const HistoryRow& row : history.rows) {
        if (row.kind == RowKind::fail_safe) continue;
        const auto index = ledger_.find(question.flow, view(row.payload));
        if (!index) return fail("history_altered", question, "a row was never sent");
        const Ledger::Message& message = messages[*index];
        std::size_t& last = newest.at(number(message.issuer));
        if (returned[*index] || *index < last) fail("history_order", question, "the row sent " + at_time(message.sent));
        returned[*index] = true;
        last = *index;
        check_time(question, row, message.sent);
    }
    // A valve's forgetting excuses no missing receipt.
    std::vector<HistoryGap> gaps = history.gaps;
    const bool has_forgotten = std::erase_if(gaps, [](const HistoryGap& gap) {
                                   return gap.cause == HistoryGap::Cause::forgotten_fail_safes;
                               }) > 0;
    const auto is_unreported = [](const HistoryGap& gap) {
        return gap.cause == HistoryGap::Cause::unreported_fail_safes;
    };
    if (std::erase_if(gaps, is_unreported) > 0) check_silence(question);
    const std::string warning = reasons_of(gaps);
    check_gaps(question, returned, !warning.empty());
    check_warning(question, warning);
    check_fail_safes(question, history);
    if (has_forgotten) check_forgetting(question);
    // An overdue report excuses no firing that the valve has had time to report.
    if (gaps.empty() && !has_forgotten)
        check_missing_fail_safes(question, std::ranges::count(history.rows, RowKind::fail_safe, &HistoryRow::kind));
}

bool HistoryChecker::has_had_time_to_report(FlowId valve, TrueTime time) const {
    TrueTime since = TrueTime::min();
    for (const std::vector<TrueTime>* events : {&ledger_.fail_safes(valve), &ledger_.starts(valve)}) {
        const auto later = std::ranges::lower_bound(*events, time);
        if (later != events->begin()) since = std::max(since, later[-1]);
    }
    std::set<std::int64_t> steps;
    for (const Ledger::Message& command : ledger_.messages(valve)) {
        if (command.sent > since && command.acknowledged.value_or(time) < time)
            steps.insert(command.sent.time_since_epoch() / reporting_step);
    }
    return steps.size() > steps_to_report;
}

void HistoryChecker::check_missing_fail_safes(const Question& question, std::size_t returned) {
    if (!has_had_time_to_report(question.flow, question.asked) || loses_two_disks(trial_)) return;
    const auto due = std::ranges::count_if(ledger_.fail_safes(question.flow), [&](TrueTime fired) {
        return fired - range_edge > question.from && fired < question.asked && fired + range_edge < question.to;
    });
    tally_.fail_safes_due += due;
    if (std::cmp_less(returned, due))
        fail("history_lacks_fail_safe", question,
             fmt::format("it has {} of {} firings, and no warning", returned, due));
}

void HistoryChecker::check_silence(const Question& question) {
    const auto is_fresh = [&](const Ledger::Message& command) {
        return command.acknowledged && *command.acknowledged < question.asked && command.sent > simulation_.now() - 1s;
    };
    if (std::ranges::any_of(ledger_.messages(question.flow), is_fresh) && !clocks_step_ &&
        must_be_whole(trial_, question.from, {question.asked, simulation_.now()}) != Whole::need_not_be)
        fail("history_needless_warning", question, "the valve has just given a receipt");
}

void HistoryChecker::check_forgetting(const Question& question) {
    ++tally_.forgetting;
    const std::vector<TrueTime>& firings = ledger_.fail_safes(question.flow);
    const std::vector<TrueTime>& starts = ledger_.starts(question.flow);
    const auto may_forget = [&](TrueTime start) {
        return !firings.empty() && firings.front() < start && !has_had_time_to_report(question.flow, start);
    };
    const bool restarted = std::ranges::any_of(starts, may_forget) && starts.back() + longest_report > question.from;
    if (!restarted && firings.size() <= few_firings)
        fail("history_needless_warning", question, "the valve forgot nothing");
}

void HistoryChecker::check_fail_safes(const Question& question, const History& history) {
    const std::vector<TrueTime>& firings = ledger_.fail_safes(question.flow);
    auto next = firings.begin();
    TrueTime last_move = TrueTime::min();
    bool follows_firing = false;
    for (const HistoryRow& row : history.rows) {
        if (row.kind != RowKind::fail_safe) {
            const Ledger::Message& message =
                ledger_.messages(question.flow)[ledger_.find(question.flow, view(row.payload)).value()];
            const TrueTime obeyed = message.handed_over.at(number(message.issuer)).value_or(last_move);
            if (std::exchange(follows_firing, false) && obeyed < last_move)
                fail("history_order", question, "the watchdog fired after the command obeyed " + at_time(obeyed));
            last_move = obeyed;
            continue;
        }
        ++tally_.fail_safes;
        next = std::find_if(next, firings.end(), [&](TrueTime fired) {
            const Duration drift = drift_by(simulation_.now());
            return clocks_step_ || (fired >= last_move && utc(fired) >= row.at - drift &&
                                    utc(fired) <= row.at + row.uncertainty + drift);
        });
        if (next == firings.end()) {
            return fail("history_fail_safe", question,
                        fmt::format("the watchdog did not fire {}, or not at that place among the receipts",
                                    at_time(TrueTime{row.at - sim::midnight})));
        }
        follows_firing = !clocks_step_;
        last_move = *next++;
    }
}

Duration HistoryChecker::drift_by(TrueTime time) const {
    return scaled(time.time_since_epoch(), simulation_.plant().radio.hardware.clock_ppm * 1e-6) + 2us;
}

void HistoryChecker::check_gaps(const Question& question, const std::vector<bool>& returned, bool warns) {
    const auto& messages = ledger_.messages(question.flow);
    const TrueTime kept_from = simulation_.now() - trial_.options.gateway.retention.age;
    bool lacks = false;
    bool excused = false;
    std::optional<std::set<RollbackWitnesses::Row>> at_hand;
    const auto is_excused = [&](const RollbackWitnesses::Row& row) {
        if (!witnesses_.lost_unwitnessed(row)) return false;
        if (!at_hand) at_hand = rows_at_hand();
        return !at_hand->contains(row);
    };
    for (std::size_t i = 0; i < messages.size(); ++i) {
        const auto& acknowledged = messages[i].acknowledged;
        const bool due = acknowledged && *acknowledged < question.asked &&
                         messages[i].sent - range_edge > question.from && *acknowledged + range_edge < question.to;
        if (!due || returned[i]) continue;
        lacks = lacks || messages[i].sent > kept_from;
        if (warns) continue;
        if (is_excused({question.flow, i})) {
            excused = true;
        } else {
            fail("history_gap", question, "it lacks what was sent " + at_time(messages[i].sent));
        }
    }
    tally_.lacking += lacks ? 1 : 0;
    tally_.unwitnessed += excused ? 1 : 0;
}

void HistoryChecker::check_warning(const Question& question, const std::string& warning) {
    const Whole duty = must_be_whole(trial_, question.from, {question.asked, simulation_.now()});
    ++tally_.by_duty[duty];
    if (warning.empty() || duty == Whole::need_not_be) return;
    fail(duty == Whole::no_two_disks_lost ? "history_needless_warning" : "history_endless_warning", question, warning);
}

void HistoryChecker::check_time(const Question& question, const HistoryRow& row, TrueTime sent) {
    const auto& directory = simulation_.plant().directory;
    if (clocks_step_ || directory.flows[number(question.flow)].spec.direction == Direction::down) return;
    const Duration drift = drift_by(sent);
    if (utc(sent) < row.at - drift || utc(sent) > row.at + row.uncertainty + drift) {
        fail("history_time", question,
             fmt::format("the reading sent {} is {} ms after its stated time, with an uncertainty of {} ms",
                         at_time(sent), to_ms(utc(sent) - row.at), to_ms(row.uncertainty)));
    }
}

void HistoryChecker::fail(const char* kind, const Question& question, const std::string& detail) {
    const std::string& flow = simulation_.plant().directory.flows[number(question.flow)].name;
    failures_.add(kind, fmt::format("{}, asked {}: {}", flow, at_time(question.asked), detail));
}

}  // namespace punctual::swarm
