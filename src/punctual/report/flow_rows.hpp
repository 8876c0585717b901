#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "punctual/record/rows.hpp"
#include "punctual/report/payloads.hpp"

namespace punctual::report {

/// The report has states of its own, so that it shares nothing with the controller that it judges.
enum class State : std::uint8_t { pending, admitted, degraded, refused, closed, unknown };

struct Change {
    TrueTime at;
    State state = State::pending;
    std::string state_text = "pending";
    std::string reason;
    std::string cause;
    std::optional<Address> blame;

    [[nodiscard]] bool is_mark() const { return state == State::degraded || state == State::refused; }
};

Change change_of(const StatusRow& row);

/// One flow's changes of state.
class StateLog {
public:
    void add(const StatusRow& row) { entries_.push_back(change_of(row)); }

    /// Without the pending state that every flow starts in.
    [[nodiscard]] std::span<const Change> changes() const { return std::span(entries_).subspan(1); }
    /// What held before one of `changes()`.
    [[nodiscard]] static const Change& before(const Change& change) { return *(&change - 1); }
    /// Whether one of `changes()` ends a promise that the application still wanted.
    [[nodiscard]] static bool loses_admission(const Change& change) {
        return before(change).state == State::admitted && change.state != State::admitted &&
               change.state != State::closed;
    }
    [[nodiscard]] const Change& at(TrueTime time) const { return entries_[index_at(time)]; }
    /// From `first` to `last`, both included.
    [[nodiscard]] std::span<const Change> during(TrueTime first, TrueTime last) const;
    [[nodiscard]] bool ever(State state, TrueTime first, TrueTime last) const;
    [[nodiscard]] bool admitted_throughout(TrueTime first, TrueTime last) const;

private:
    [[nodiscard]] std::size_t index_at(TrueTime time) const;

    std::vector<Change> entries_{1};
};

struct Sighting {
    TrueTime at;
    PayloadId payload = 0;
};
using Sightings = PagedVector<Sighting>;

/// The place of the first row at or after `time`, looking from `first` on.
std::size_t place_of(const Sightings& rows, TrueTime time, std::size_t first = 0);

/// All the rows of one flow.
class FlowRows final : public RowSink {
public:
    void add(const MessageRow& row) override;
    void add(const StatusRow& row) override { states.add(row); }
    void add(const PathRow& row) override { paths.push_back(row); }
    void add(const StoredRow& row) override;

    [[nodiscard]] std::size_t distinct_payloads() const { return payloads_.size(); }
    [[nodiscard]] std::string hex(PayloadId payload) const;
    /// Counts no further than two.
    [[nodiscard]] int disks_with(PayloadId payload) const { return copies_[payload].disks; }

    Sightings sent;
    Sightings delivered;
    Sightings confirmed;
    StateLog states;
    PagedVector<PathRow> paths;

private:
    struct Copies {
        Address first_disk{};
        std::uint8_t disks = 0;
    };

    PayloadId id_of(ByteView payload);

    Payloads payloads_;
    PagedVector<Copies> copies_;  ///< Of each payload.
};

}  // namespace punctual::report
