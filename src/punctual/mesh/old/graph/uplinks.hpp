#pragma once

#include <algorithm>

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/graph/turnover.hpp"
#include "punctual/mesh/old/graph/way.hpp"

namespace punctual::mesh::old {

/// A device's place in the graph that leads to the gateways: its rank and its parents.
///
/// A node builds its rank only on a neighbour that can't be its descendant: one less than a hop above the lowest rank
/// that the node has had lately (the feasibility condition of Babel, RFC 8966). With none left it is an orphan: it
/// says so, waits for that news to reach its descendants, and believes only what it hears afterwards. It need not
/// wait when its gateway is known to be gone (GatewayNews).
class Uplinks {
public:
    Uplinks(Address self, Neighbours& neighbours, Random& random)
        : self_(self), neighbours_(neighbours), random_(random) {}

    /// Call this after every change to the neighbour table's entries or ranks, and once a second.
    void refresh(Instant now);
    /// Call this before storing what a neighbour says of its rank. After bad news, the best parent must answer again
    /// to count. So a loop that stale ranks have closed counts up at once, past what is feasible, and breaks.
    void on_rank(Instant now, const Neighbour& neighbour, Rank rank);
    /// Call this too before storing an advert. True if the node needs a `refresh`.
    bool on_pulse(Instant now, const Advert& advert);
    void on_hello(Instant now, Address sender, const Hello& hello);
    /// Call this after each try, once the link's estimate and the neighbour's advert have had it.
    void on_try(Instant now, Neighbour& neighbour, bool acknowledged);

    [[nodiscard]] Rank rank() const { return rank_; }
    [[nodiscard]] bool attached() const { return rank_ != no_rank; }
    [[nodiscard]] std::uint8_t hops() const { return hops_; }
    /// The parent that the rank rests on.
    [[nodiscard]] const Neighbour* best() const { return ways_.empty() ? nullptr : ways_.front().next; }
    const Ways& ways();
    [[nodiscard]] Pulse pulse(Instant now) const { return news_.pulse(now, gateway_); }
    [[nodiscard]] const GatewayNews& news() const { return news_; }

    /// Whether the node has lately lost a route, and the one that it has rests on a weak link.
    [[nodiscard]] bool is_shaky(Instant now) const;
    /// As of the last `refresh`.
    [[nodiscard]] bool is_gone(GatewayName gateway) const { return std::ranges::count(gone_, gateway) > 0; }

    /// A neighbour to ask for its rank, and when.
    struct Question {
        Neighbour* neighbour = nullptr;
        Instant due = never;
        bool urgent = false;  ///< The node's route hangs on the answer.
    };
    [[nodiscard]] const Question& question() const { return question_; }
    [[nodiscard]] bool is_usable(const Neighbour& neighbour) const;
    /// The rank that the node would have through it.
    [[nodiscard]] double rank_through(const Neighbour& neighbour) const;
    /// Whether the node's route has just failed, or may be about to.
    [[nodiscard]] bool is_upset(Instant now) const;
    /// Whether this gateway has answered nothing for longer than a crowd explains.
    [[nodiscard]] bool doubts(Instant now, const Neighbour& gateway) const;
    /// A neighbour has named this node as its parent. True if the ranks must be looked at again.
    bool on_child(Instant now, Address child);
    /// For a node of a backbone, which surveys its weak links and has the pick of their channels.
    void count_on_the_band() { by_band_ = true; }
    Turnover& turnover() { return turnover_; }
    [[nodiscard]] const Turnover& turnover() const { return turnover_; }

private:
    [[nodiscard]] bool is_feasible(Instant now, const Neighbour& neighbour) const;
    [[nodiscard]] bool leads_nowhere(const Neighbour& neighbour) const {
        return is_gone(neighbour.advert.pulse.gateway);
    }
    void on_gateway_failure(Instant now, Neighbour& gateway, bool asked);
    void end_doubt();
    void hear_bad_news(Instant now, Instant since);
    void pause_questions(Instant now);
    [[nodiscard]] Neighbour* find_anchor(Instant now);
    void take_rank(Instant now);
    void list_ways(Instant now, Neighbour& best);
    void find_question(Instant now);
    Neighbour* whom_to_ask_about(Neighbour& gateway) const;
    /// Whether the node has no route, or one that rests on a weak link.
    [[nodiscard]] bool is_needy(Instant now) const;
    [[nodiscard]] Duration retry_gap(Instant now, const Neighbour& neighbour) const;
    void find_lost_neighbour(Instant now);

    Address self_;
    Neighbours& neighbours_;
    Random& random_;
    Turnover turnover_{self_, neighbours_};
    bool by_band_ = false;
    Rank rank_ = no_rank;
    std::uint8_t hops_ = 0;
    bool anchored_ = false;  ///< The rank rests on a parent in the backbone.
    double lowest_rank_ = no_rank;
    Instant refreshed_at_;
    Instant believes_from_ = Instant::min();
    Instant attached_at_;
    Instant lost_at_;  ///< When the node last lost its route, or its gateway.
    Instant bad_news_at_ = Instant::min();
    Instant strict_until_ = Instant::min();
    Instant gateway_doubted_from_ = never;  ///< Unless it acknowledges something before then.
    int unanswered_ = 0;                    ///< Urgent questions to the best parent, in a row.
    int next_opinion_after_ = 0;            ///< So many of those, while it is a gateway in doubt.
    int tries_to_suspect_ = 0;              ///< And so many make it suspect.
    Pulse first_unanswered_;                ///< When that doubt began.
    bool is_witness_ = false;               ///< The link was solid until then.
    double questions_ = 0;                  ///< Asked lately.
    double false_alarms_ = 0;               ///< Questions that the gateway has lately missed, although it was alive.
    Instant may_doubt_at_ = Instant::min();
    Instant may_ask_at_ = Instant::min();
    Instant may_ask_gone_at_ = Instant::min();
    GatewayNews news_;
    GatewayNews::Names gone_;
    GatewayName gateway_ = 0;  ///< The one that the rank last led to.
    Question question_;
    Ways ways_;
};

}  // namespace punctual::mesh::old
