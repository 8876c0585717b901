#pragma once

#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/forward/rank.hpp"

namespace punctual::mesh {

/// Finds which ranks a hop has room for, so that an overload costs a few flows everything, and not every flow its
/// promise.
///
/// It acts in two steps. The ranks that don't fit are in *excess* at once, and take only the room that the others
/// leave. If they go on losing messages, the *level* falls to the last rank that fits, and their sources stop. Their
/// demand is remembered, so the level rises only as far as there is room.
class Shedding {
public:
    /// Reviews come this many cycles apart, as news does.
    static constexpr int review_cycles = 4;

    void on_offered(FlowRank rank, std::size_t bits);
    void on_carried(std::size_t bits) { carried_ += static_cast<double>(bits); }
    /// Only for want of room.
    void on_lost(FlowRank rank, double bits);
    /// `capacity` is the bits a second that the hop could have carried in the time since the last review. `obeyed` is
    /// the level that the sources have had, which is lower than this hop's if a later one is fuller.
    void review(Duration elapsed, double capacity, FlowRank obeyed);

    [[nodiscard]] bool is_in_excess(FlowRank rank) const { return rank > fitting_; }
    /// Flows of a higher rank are shed.
    [[nodiscard]] FlowRank level() const { return level_; }
    [[nodiscard]] bool is_crowded() const { return crowded_; }

    void list_hot_memory(HotMemory& hot) const { hot.add_items(demands_); }

private:
    struct Demand {
        FlowRank rank = 0;
        float offered = 0;     ///< Bits since the last review.
        float rate = 0;        ///< Bits a second that come.
        float remembered = 0;  ///< Bits a second that would come, if it were not shed.
        bool stopped = false;  ///< Its source has obeyed, and has not had the time to return.
        Duration awaited{};    ///< For how much longer its source may still take it to be shed.
    };

    /// The last rank up to which the demands fit in so many bits a second.
    [[nodiscard]] FlowRank last_within(double room, float Demand::*demand) const;
    void update_timely_share(Duration elapsed, double capacity);
    void update_demands(Duration elapsed, FlowRank obeyed);

    std::vector<Demand> demands_;  ///< In the order of `rank`.
    double carried_ = 0;
    double lost_ = 0;          ///< Bits of ranks that are in excess and not shed, since that began.
    double late_ = 0;          ///< Bits of ranks that fit, since the last review.
    double timely_share_ = 1;  ///< Of the capacity, what can be used without making messages late.
    double capacity_ = 0;
    double load_ = 0;  ///< With what is about to return.
    FlowRank fitting_ = last_rank;
    FlowRank level_ = last_rank;
    Duration overloaded_for_{};
    FlowRank room_until_ = last_rank;  ///< There has been room up to this rank for `room_for_`.
    Duration room_for_{};
    bool crowded_ = false;
};

}  // namespace punctual::mesh
