#pragma once

#include "punctual/sim/simulation.hpp"
#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/needless_warnings.hpp"
#include "punctual/swarm/rollback_witnesses.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Asks for history through an observer of its own. An answer must hold every reading or receipt that had been
/// acknowledged when it was asked for, once and in order, or else say that it may be incomplete. It may say so
/// only when the fault model gives it cause.
class HistoryChecker {
public:
    struct Tally {
        std::uint64_t answers = 0;
        std::uint64_t rows = 0;
        std::uint64_t fail_safes = 0;
        std::uint64_t fail_safes_due = 0;  ///< Firings that an answer had to have.
        std::uint64_t forgetting = 0;      ///< Answers that said that a valve has forgotten some.
        std::uint64_t unsure = 0;          ///< Answers that said that they may be incomplete.
        std::uint64_t gone = 0;     ///< Rows on no disk that were asked about. The others leave those answers out.
        std::uint64_t lacking = 0;  ///< Answers that lacked an acknowledged row within the retention, so had to warn.
        std::uint64_t unwitnessed = 0;  ///< Those of them that did not, and were excused.
        std::map<Whole, std::uint64_t> by_duty;
    };

    /// `witnesses` must be among the simulation's taps.
    HistoryChecker(const Trial& trial, sim::Simulation& simulation, const Ledger& ledger, RollbackWitnesses& witnesses,
                   Failures& failures);

    /// Asks for what was sent from `from` on, and acknowledged before `to`.
    void ask(FlowId flow, TrueTime from = TrueTime::min(), TrueTime to = TrueTime::max());
    /// The observer's open questions go with it, and none is asked until it is back.
    void stop_observer();
    void start_observer() { observer_.power_on(); }
    /// Call it once the gateway's disk is in its state of `back_to` again, with no sign of that, or once a
    /// gateway that came into the lists at that time has left them.
    void note_rollback(std::size_t gateway, TrueTime back_to);
    /// Fails each question that has no answer, and each row that has too few copies.
    void finish();
    /// Whether `finish` has judged rows of this flow that are not on two disks.
    [[nodiscard]] bool found_short(const std::string& flow) const { return short_flows_.contains(flow); }

    [[nodiscard]] const Tally& tally() const { return tally_; }

private:
    struct Question {
        FlowId flow;
        TrueTime from;
        TrueTime asked;
        TrueTime to = TrueTime::max();
    };

    void check_answer(const Question& question, const History& history);
    /// Each such row must be a firing of its own of the valve's watchdog, at its time and between the right receipts.
    void check_fail_safes(const Question& question, const History& history);
    /// An answer lacks no firing that the valve has had time to report, unless it warns.
    void check_missing_fail_safes(const Question& question, std::size_t returned);
    /// That a report is overdue needs a valve that has not just given a receipt.
    void check_silence(const Question& question);
    /// That the valve has forgotten firings needs a restart before it had time to report one, or many firings.
    void check_forgetting(const Question& question);
    /// Whether its receipts have come through for long enough, from its last firing or start before `time` until then.
    [[nodiscard]] bool has_had_time_to_report(FlowId valve, TrueTime time) const;
    void check_gaps(const Question& question, const std::vector<bool>& returned, bool warns);
    void check_warning(const Question& question, const std::string& warning);
    void check_copies(TrueTime end);
    [[nodiscard]] std::set<RollbackWitnesses::Row> rows_on(std::size_t gateway) const;
    /// Those on the disks of the gateways that run.
    [[nodiscard]] std::set<RollbackWitnesses::Row> rows_at_hand() const;
    void ask_about(FlowId flow, const Ledger::Message& message);
    /// Nothing corrects a gateway's time of day in the simulator, so that may be this far off by then.
    [[nodiscard]] Duration drift_by(TrueTime time) const;
    void check_time(const Question& question, const HistoryRow& row, TrueTime sent);
    void fail(const char* kind, const Question& question, const std::string& detail);

    const Trial& trial_;
    sim::Simulation& simulation_;
    const Ledger& ledger_;
    RollbackWitnesses& witnesses_;
    Failures& failures_;
    sim::ControllerNode& observer_;
    bool clocks_step_;
    bool asks_about_gone_ = false;
    std::map<std::uint64_t, Question> open_;
    std::uint64_t questions_ = 0;
    std::set<std::string> short_flows_;
    Tally tally_;
};

}  // namespace punctual::swarm
