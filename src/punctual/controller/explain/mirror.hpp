#pragma once

#include <map>
#include <set>
#include <vector>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/wire/control.hpp"

// How an observer comes to show the very marks that the history keeps, and not its own opinion of the same evidence.
namespace punctual::control {

/// The keeper's side: every change at once, and all of its flows in turn, for observers that join or lose a message.
class StatusFeed {
public:
    /// A flow that is closed, or whose valve is another's, is told of once and then no more.
    void add(const FlowStatus& status, Serial serial);
    /// Call at each beat.
    std::vector<wire::StatedStatus> take();

private:
    std::map<FlowId, wire::StatedStatus> stated_;
    std::vector<wire::StatedStatus> changes_;
    FlowId next_{};
};

/// The observer's side. A flow that no keeper speaks of is left to the observer's own judgement.
///
/// An observer that has fallen behind knows nothing of the present, and its own marks are for its own deafness. So it
/// listens afresh, as at its start: a keeper's marks stand until it is heard again, and other flows are pending.
/// Behind a slow link it believes a keeper's marks, and judges the other flows for itself.
///
/// Each keeper's states follow one another by the allowed steps, but the next keeper's need not follow those. So where
/// a flow changes hands, a promise that ends is a mark, and a mark lasts.
class Mirror {
public:
    explicit Mirror(Instant now);

    /// Returns whether the message is recent enough for its rows to be taken.
    bool heard(Instant now, const wire::Statuses& statuses);
    /// From a keeper that was `heard`. Returns whether what is shown may have changed. Of two keepers, the flow goes to
    /// the one with more `Authority`, or else that was first.
    bool take(Instant now, std::uint64_t keeper, const wire::StatedStatus& stated);
    /// Call at each beat. Returns whether what is shown of any flow may have changed.
    bool review(Instant now, bool hears_gateways);
    /// What was said of a flow that has left the lists is no longer so if it returns.
    void set_directory(const Directory& directory);
    /// The flows that were taken before they were opened. The caller tells of each when it is.
    std::set<FlowId>& unopened() { return unopened_; }

    [[nodiscard]] FlowStatus shown(FlowStatus own) const;
    /// Turns a change of the observer's own into what is shown, and returns whether listeners have yet to hear that.
    bool tells(FlowStatus& change);

private:
    enum class Authority : std::uint8_t { undecided, admitted, marked, has_a_valve_of_the_loop, in_charge };

    struct Taken {
        std::uint64_t keeper = 0;
        wire::StatedStatus stated;
        Instant since;
        Instant heard;
        bool doubted = false;  ///< It came late, or before the observer fell behind. Only a mark is believed.
    };
    struct Keeper {
        Instant heard;
        Instant heard_late = long_ago;
        std::set<FlowId> valves;  ///< Those that it has said are its own.
    };

    struct Told {
        FlowStatus status{.state = FlowState::pending};
        /// Whose change began this state. None if the observer began it, or if that keeper had it already.
        std::optional<std::uint64_t> keeper;
        std::optional<std::uint64_t> speaker;  ///< Whose word was last believed.
        Instant at;
    };

    [[nodiscard]] Authority authority(std::uint64_t keeper, const wire::StatedStatus& stated) const;
    void listen_afresh(Instant now, Instant deaf_since);
    /// Null if the observer has no word that it believes.
    [[nodiscard]] const Taken* believed(FlowId flow) const;
    /// What may be shown in place of `next`, after what has been told.
    [[nodiscard]] FlowStatus stepped(FlowStatus next) const;

    Instant reviewed_;
    Instant deaf_since_;
    Instant caught_up_ = long_ago;  ///< When it was last found to have fallen behind.
    Instant listening_until_;
    bool listening_ = true;  ///< It is too soon to know which flows have a keeper.
    bool hears_gateways_ = false;
    bool late_ = false;  ///< Of the message that was last `heard`.
    std::map<std::uint64_t, Keeper> keepers_;
    std::map<FlowId, Taken> taken_;
    std::map<FlowId, Instant> released_;            ///< When the observer's own judgement began to count.
    std::multimap<FlowId, FlowId> valves_of_loop_;  ///< By each flow of that loop.
    std::set<FlowId> unopened_;
    std::map<FlowId, Told> told_;
    std::set<FlowId> young_marks_;
};

}  // namespace punctual::control
