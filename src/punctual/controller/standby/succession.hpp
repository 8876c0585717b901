#pragma once

#include "punctual/controller/standby/accounts.hpp"
#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// How a sensor's budget passes between controllers. Each that runs is handed every reading and has misses of its own,
/// so these are not added up: whoever comes next starts from the worst.
class Succession {
public:
    explicit Succession(const Surroundings& around) : around_(around) {}

    /// Takes a checkpoint. Returns false if it has had a later one.
    bool on_checkpoint(const SavedBudget& saved, Serial place);
    /// This controller has settled every reading below `next`, and no later one was sent before `sent_after`.
    void on_settled(Serial next, Instant sent_after);
    /// It was not handed this many of the readings just below `until`, whether it had promised them or not.
    void on_lost(Serial until, std::int64_t readings);
    /// A report of the device, which shows that it has kept its `period` since those serials for which `calm` holds.
    void on_report(Instant sent_after, const std::function<bool(Serial)>& calm);
    void on_replaced();
    /// Returns true if an account has been settled, which should be saved.
    bool settle();
    /// The window of a controller that has yet to promise.
    [[nodiscard]] MissWindow worst() const;
    /// The most that one which has promised can owe for the others. Those that run may hold copies of an estimate
    /// that has been settled since.
    [[nodiscard]] MissWindow owed_for_others() const;
    /// The window of one that has promised takes in those of the controllers that it succeeds.
    void take_in(MissWindow& window);
    /// Adds the others' accounts. Returns a place after that of every checkpoint so far, whatever the sensor's serials
    /// have done, since a gateway keeps the highest.
    Serial complete(SavedBudget& saving, Serial next);

private:
    struct Gap {
        Serial until = 0;
        std::int64_t readings = 0;
        Instant found;
    };

    /// How many of an account's further misses may have happened, for all that this controller knows.
    [[nodiscard]] int most_unaccounted(const Account& account) const;
    /// Of the readings that can be among those, how many were in the gaps that count by when they were found.
    [[nodiscard]] int lost_in(const Account& account, const std::function<bool(Instant)>& counts) const;
    [[nodiscard]] MissWindow without_copies(const std::function<bool(const Account&)>& whole) const;
    /// The sum of what each writer has counted itself or left open, with those in `own`, if that is lower. It is once
    /// a report has settled an estimate that some had copied.
    [[nodiscard]] MissWindow or_sum(const MissWindow& bound, const MissWindow& own = {}) const;
    [[nodiscard]] bool succeeds(std::uint64_t writer) const;

    const Surroundings& around_;
    Accounts accounts_{Direction::up};
    Serial place_ = 0;
    std::optional<Serial> next_;
    Instant watching_since_ = never;
    std::vector<Gap> gaps_;     ///< Oldest first.
    Instant gaps_due_ = never;  ///< When `take_in` can tell whether the others have outlived the last.
    /// Every writer that is known to be gone had ended its promise by then.
    Instant promises_ended_ = long_ago;
    Instant took_over_ = long_ago;  ///< The last takeover that `take_in` has seen.
    /// When it had settled all that was sent before its last takeover, if that is no earlier than the takeover.
    Instant caught_up_ = long_ago;
    std::uint64_t others_version_ = 0;
    bool settled_ = false;   ///< An account has been, since `settle`.
    bool reported_ = false;  ///< A report may have settled one.
    bool changed_ = false;   ///< Since `take_in`.
};

}  // namespace punctual::control
