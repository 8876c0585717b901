#pragma once

#include <map>
#include <vector>

#include "punctual/controller/status.hpp"
#include "punctual/wire/control.hpp"

// How an observer comes to show the very marks that the history keeps, and not its own opinion of the same evidence.
namespace punctual::control {

/// The keeper's side: every change at once, and all of its flows in turn, for observers that join or lose a message.
class StatusFeed {
public:
    /// A flow that is closed, or whose valve is another's, is told of once and then no more.
    void add(const FlowStatus& status, Serial serial);
    /// Call at each beat. Without `keeper`, it only forgets the changes.
    std::vector<wire::StatedStatus> take(bool keeper);

private:
    std::map<FlowId, wire::StatedStatus> stated_;
    std::vector<wire::StatedStatus> changes_;
    FlowId next_{};
};

/// The observer's side. A flow that no keeper speaks of is left to the observer's own judgement.
class Mirror {
public:
    explicit Mirror(Instant now);

    void heard(Instant now, std::uint64_t keeper) { keepers_[keeper] = now; }
    /// From a keeper that was `heard`. Returns whether it is taken: of two keepers, the first keeps the flow.
    bool take(Instant now, std::uint64_t keeper, const wire::StatedStatus& stated);
    /// Call at each beat. Returns whether some flows are now the observer's to judge.
    bool lapse(Instant now);

    [[nodiscard]] FlowStatus shown(FlowStatus own) const;
    /// Turns a change of the observer's own into what is shown, and returns whether listeners have yet to hear that.
    bool tells(FlowStatus& change);

private:
    struct Taken {
        std::uint64_t keeper = 0;
        wire::StatedStatus stated;
        Instant since;
        Instant heard;
    };

    Instant started_;
    bool listening_ = true;  ///< It is too soon to know which flows have a keeper.
    std::map<std::uint64_t, Instant> keepers_;
    std::map<FlowId, Taken> taken_;
    std::map<FlowId, std::pair<FlowState, std::string>> told_;
};

}  // namespace punctual::control
