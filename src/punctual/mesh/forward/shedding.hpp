#pragma once

#include <array>

#include "punctual/mesh/link/ack_news.hpp"

namespace punctual::mesh {

inline constexpr int ranks_per_priority = (last_rank + 1) / (lowest_priority + 1);

/// Its priority, and then a place that all flows of its control loop share, so that a loop is shed as a whole.
Rank rank_of(const FlowSpec& flow);

/// Finds which ranks a relay's appointments can carry. The sources of the others stop sending, so that an overload
/// costs a few flows everything, and not every flow its promise. Priority 0 is never shed.
class Shedding {
public:
    /// Reviews come this many cycles apart. Fewer would act sooner, and mistake a fade for an overload more often.
    static constexpr int review_cycles = 8;

    void on_offered(const Message& message, std::size_t bits);
    void on_carried(const Message& message, std::size_t bits) {
        carried_ += message.is_spare() ? 0 : static_cast<double>(bits);
    }
    /// A promised reading has been dropped.
    void on_lost(std::size_t bits) { lost_ += static_cast<double>(bits); }
    /// `capacity` is the bits that the appointments could have carried since the last review. `obeyed` is the level
    /// that the sources have had, which is lower than this node's if a relay further up is fuller.
    void review(double capacity, Rank obeyed);
    [[nodiscard]] Rank level() const { return level_; }
    [[nodiscard]] bool is_crowded() const { return crowded_; }

private:
    [[nodiscard]] Rank level_for(double bits) const;

    std::array<double, lowest_priority + 1> offered_{};
    double unsheddable_ = 0;
    double carried_ = 0;
    double lost_ = 0;
    /// In bits for each review: of each rank of a priority, shed or not, and of all that is not a reading.
    std::array<double, lowest_priority + 1> rank_demand_{};
    double other_demand_ = 0;
    int bad_reviews_ = 0;
    int calm_reviews_ = 0;
    Rank level_ = last_rank;
    bool crowded_ = false;
};

}  // namespace punctual::mesh
