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
    /// This controller has settled every reading below `next`.
    void on_settled(Serial next);
    void on_replaced() { accounts_.forget_serials(); }
    /// Returns true if an account has been settled, which should be saved.
    bool settle();
    /// Until this controller has promised, brings its window up to date with what is known of the others'.
    void inherit(MissWindow& window);
    /// Adds the others' accounts. Returns a place after that of every checkpoint so far, whatever the sensor's serials
    /// have done, since a gateway keeps the highest.
    Serial complete(SavedBudget& saving, Serial next);

private:
    const Surroundings& around_;
    Accounts accounts_{Direction::up};
    Serial place_ = 0;
    std::optional<Serial> next_;
    std::uint64_t inherited_by_ = 0;  ///< The version of `Others`.
};

}  // namespace punctual::control
