#pragma once

#include <functional>
#include <vector>

#include "punctual/wire/offer.hpp"

namespace punctual {

/// The batches that a disk has found damaged and still lacks. Each find keeps its own times, so that one which is
/// mended or given up no longer widens the others'.
class DamageList {
public:
    void add(const wire::Damage& find);
    void remove(const Holdings& batches);
    /// Takes out the finds that `is_hopeless` picks, and gives them as one.
    wire::Damage take(const std::function<bool(const wire::Damage&)>& is_hopeless);

    [[nodiscard]] const wire::Damage& all() const { return all_; }
    [[nodiscard]] bool empty() const { return finds_.empty(); }
    [[nodiscard]] bool overlaps(const wire::TimeSpan& span) const;

private:
    void sum_up();

    std::vector<wire::Damage> finds_;
    wire::Damage all_;
};

}  // namespace punctual
