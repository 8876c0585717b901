#pragma once

#include <functional>

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/old/graph/downlinks.hpp"
#include "punctual/mesh/old/graph/uplinks.hpp"

namespace punctual::mesh::old {

/// Tells this node's best parents which valves it can reach: in rounds that are frequent after a change, then rare.
/// In between, it passes on at once the routes whose cost has changed much.
class Offers {
public:
    static constexpr std::size_t target_places = 12;

    /// What to say about a set of ways down.
    using Summarise = std::function<Advert(Instant now, const Ways& ways)>;

    Offers(Neighbours& neighbours, Uplinks& uplinks, Downlinks& downlinks, Random& random, Summarise summarise);

    /// The node has moved in the graph, or become a valve: rounds start to come quickly again.
    void hurry(Instant now);
    /// The node's gateway is gone, so all its routes are news to others, however much it has sent lately.
    void on_uprooted(Instant now);
    /// One more round, soon.
    void repeat(Instant now);
    /// A neighbour has restarted, and so forgotten what it was offered.
    void on_restart(Instant now, Address neighbour);
    /// Adds a round if a neighbour is much better than those who had the last. Call it once a second.
    void check_parent(Instant now);
    /// Call it once a second, and after taking offers in.
    void check_changes(Instant now);

    /// A command has come from one who takes this node's way down to cost `expected`. If it is much dearer, that one
    /// is told, so the commands themselves weed out stale routes.
    void check_expectation(Instant now, Address sender, FlowId flow, Rank expected);

    /// Those who hold an offer on the best way to some valve, or on one nearly as good.
    [[nodiscard]] Few<Address, target_places> likely_commanders() const;

    [[nodiscard]] Instant due() const { return std::min(round_due(), correction_.due); }
    [[nodiscard]] Instant round_due() const { return std::max(std::min(due_, news_due_), rests_until_); }
    /// Puts a correction into `packet` if one is due, and says who to send it to. It gets one try.
    Neighbour* fill_correction(Instant now, Packet& packet);
    /// Puts the next offers into `packet`, and says who to send them to. Nothing if there are none after all.
    Neighbour* fill(Instant now, Packet& packet);
    /// The outcome of sending what `fill` gave.
    void on_try(Instant now, bool acknowledged);

private:
    static constexpr Duration frame_memory = 30s;

    struct Target {
        Address address{};
        Rank stray = 0;       ///< How much dearer the way down through it is than through the best.
        bool former = false;  ///< It gets no more offers, but must hear when a way that it was offered ends.
    };

    struct Correction {
        Address to{};
        FlowId flow{};
        Instant due = never;
    };

    /// The slow cost of a way down through this neighbour, in ranks, if it may have offers.
    [[nodiscard]] std::optional<double> cost_of_target(Instant now, const Neighbour& neighbour) const;
    /// How much longer than usual the next round waits, after the frames that have gone lately.
    [[nodiscard]] Duration weariness() const;
    void choose_targets(Instant now);
    void add_former_targets();
    /// What the present target should hear of this route, if anything.
    [[nodiscard]] std::optional<RouteOffer> make_offer(Instant now, const Downlinks::Route& route,
                                                       const Neighbour& parent) const;
    void begin_round(Instant now);
    void next_target(Instant now);

    Neighbours& neighbours_;
    Uplinks& uplinks_;
    Downlinks& downlinks_;
    Random& random_;
    Summarise summarise_;
    Correction correction_;
    Instant due_ = never;             ///< The next round of all routes.
    Instant news_due_ = never;        ///< The next of only those that have changed.
    Instant ended_ = Instant::min();  ///< The last of either kind.
    Instant rests_until_ = Instant::min();
    FadingRate frames_{frame_memory};  ///< Those that it has tried.
    bool only_news_ = false;
    bool tried_ = false;  ///< A frame of this round.
    bool heard_ = false;  ///< One has been acknowledged.
    bool missed_by_commander_ = false;
    Duration gap_{};
    Instant began_ = Instant::min();
    bool repeats_ = false;
    bool first_may_fade_ = false;
    Few<Target, target_places> targets_;
    Few<FlowId, most_offers> ending_;  ///< The routes that the frame under way takes from the present target.
    std::size_t target_ = 0;           ///< The round is over when this is past the last.
    std::uint32_t from_flow_ = 0;      ///< The first flow that the present target has not had.
    std::uint32_t sent_until_flow_ = 0;
    int failures_ = 0;
};

}  // namespace punctual::mesh::old
