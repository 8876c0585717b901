#pragma once

#include <map>

#include "punctual/controller/history.hpp"

namespace punctual::control {

/// When a sensor's flow was admitted, by its changes of status.
class Admissions {
public:
    /// In the order of their serials.
    void add(const HistoryRow& change);
    /// Gives the reading its `code`, in the place of the gateway's.
    void mark(HistoryRow& reading) const;

private:
    std::map<UtcTime, bool> admitted_from_;
};

/// What happened to a flow around the rows that a query asks for: a sensor's changes of state, or a valve's fail-safe
/// actions. The gateways find them in the same pass over their disks.
class FlowChanges {
public:
    void take(wire::HistoryReply& reply);
    /// What the `dropped` rows of that time say.
    [[nodiscard]] const std::vector<HistoryGap>& gaps() const { return gaps_; }
    /// Whether the gateways have left them out. They must then be asked for by themselves, and given to `add`.
    [[nodiscard]] bool are_too_many() const { return too_many_; }
    void add(HistoryRow change);

    /// As `Admissions::mark`.
    void mark(std::vector<HistoryRow>& readings) const;
    /// Puts the actions in their places among a valve's commands or receipts. Each is in just one answer of a series:
    /// the one with the row before it. `next` is the first row of the next answer, if there is `more`.
    void interleave(History& answer, const HistoryQuery& query, const HistoryRow* next, Duration deadline) const;

private:
    std::map<Serial, HistoryRow> changes_;
    bool too_many_ = false;
    std::vector<HistoryGap> gaps_;
};

}  // namespace punctual::control
