#pragma once

#include "punctual/sim/simulation.hpp"
#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Asks for history through an observer of its own. An answer must hold every reading or receipt that had been
/// acknowledged when it was asked for, once and in order, or else say that it may be incomplete.
class HistoryChecker {
public:
    struct Tally {
        std::uint64_t answers = 0;
        std::uint64_t rows = 0;
        std::uint64_t unsure = 0;  ///< Answers that said that they may be incomplete.
        std::uint64_t gone = 0;    ///< Rows on no disk that were asked about. The others leave those answers out.
    };

    HistoryChecker(sim::Simulation& simulation, const Ledger& ledger, Failures& failures);

    /// Asks for what was sent from `from` on, and acknowledged before `to`.
    void ask(FlowId flow, TrueTime from = TrueTime::min(), TrueTime to = TrueTime::max());
    /// Fails each question that has no answer, and each row that has too few copies.
    void finish(const Trial& trial);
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
    void check_copies(const Trial& trial, TrueTime end);
    void ask_about(FlowId flow, const Ledger::Message& message);
    void check_time(const Question& question, const HistoryRow& row, TrueTime sent);
    void fail(const char* kind, const Question& question, const std::string& detail);

    sim::Simulation& simulation_;
    const Ledger& ledger_;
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
