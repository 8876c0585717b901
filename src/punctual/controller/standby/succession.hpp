#pragma once

#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/controller/standby/saved_budget.hpp"
#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// How a sensor's budget passes between controllers. Each that runs is handed every reading and has misses of its own,
/// so these are not added up: whoever comes next starts from the worst.
class Succession {
public:
    explicit Succession(const Surroundings& around) : around_(around) {}

    /// Takes another controller's checkpoint. Returns false if it has a later one.
    bool on_checkpoint(const SavedBudget& saved, Serial saved_at);
    /// This controller has settled every reading below `next`.
    void on_settled(Serial next);
    /// Until this controller has promised, brings its window up to date with what is known of the other's.
    void inherit(MissWindow& window);
    /// The other may return, so its misses stay in what this controller saves.
    void keep_for_other(SavedBudget& saving, const MissWindow& own) const;

private:
    /// What is known of the readings that followed the checkpoint.
    enum class Since : std::uint8_t {
        unknown,
        writer_stopped,  ///< All that its writer sent has arrived.
        writer_ran,      ///< Its writer was still running when this controller began to see them.
        watched,         ///< This controller has seen them all.
    };

    struct Watching {
        Serial from = 0;
        Instant since;
    };

    [[nodiscard]] Since since() const;

    const Surroundings& around_;
    std::optional<SavedBudget> saved_;
    Serial saved_at_ = 0;
    std::optional<Serial> next_;
    std::int64_t later_ = 0;  ///< So many readings are sure to have followed the checkpoint.
    std::optional<Watching> watching_;
    std::optional<Since> inherited_;  ///< On what knowledge the window was last set.
    bool open_ = false;               ///< Nobody has been charged for the promises that the other left open.
};

}  // namespace punctual::control
