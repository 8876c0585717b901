#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "punctual/wire/number_set.hpp"
#include "punctual/wire/ownership.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual {

/// A gateway's votes on who has each valve.
///
/// It votes for a term at most once, only for rising terms, and for one running controller at a time. Any two
/// majorities share a gateway, so no term is granted twice and a later grant has a higher term. Only the highest terms
/// need a disk: controllers say again what they hold whenever a link comes up.
class OwnerBook {
public:
    using Send = std::function<void(LinkId, const wire::Owners&)>;

    explicit OwnerBook(Send send) : send_(std::move(send)) {}

    void on_hello(Instant now, LinkId link, std::uint64_t controller);
    /// The link has just been seen to work both ways.
    void on_heard(Instant now, LinkId link);
    void on_interests(LinkId link, const wire::Interests& news);
    void on_link_down(LinkId link);

    /// Takes in the terms of this gateway's disk, at its start.
    void load(const wire::HighestTerms& saved);
    /// Takes in those of a peer.
    void merge(const wire::HighestTerms& known);
    [[nodiscard]] wire::HighestTerms highest_terms() const;
    /// The terms to write, if any has risen and no write is under way. Call `on_saved` once they are synced.
    std::optional<wire::HighestTerms> take_unsaved();
    void on_saved();
    [[nodiscard]] bool is_saving() const { return !being_saved_.empty(); }
    [[nodiscard]] bool is_saved() const { return unsaved_.empty() && !is_saving(); }

    [[nodiscard]] wire::Owner owner(FlowId valve) const {
        return valves_.contains(valve) ? owner_of(valve, LinkId{}) : wire::Owner{};
    }

    /// Those that the controller holds or asks for. It may command one before this gateway hears that it has won.
    [[nodiscard]] NumberSet valves_of(LinkId link) const;

    /// Casts the votes that are due, and tells the controllers what has changed. See `wire::Owners` for `votes`.
    void advance(Instant now, bool votes);
    [[nodiscard]] Instant next_wakeup() const { return next_lapse_; }

private:
    struct Controller {
        std::uint64_t instance = 0;
        Instant heard_at;
        bool is_running = true;
        bool is_new = true;  ///< It has yet to be told of any owner.
    };
    struct Entry {
        wire::Interest interest;
        bool has_vote = false;  ///< A holder needs none, and counts as having one.
    };
    struct Valve {
        Term highest = 0;
        Term saved = 0;
        std::map<LinkId, Entry> entries;
    };

    void set_running(LinkId link, bool is_running);
    void lapse_silent(Instant now);
    void raise(FlowId id, Term term);
    void vote(FlowId id, Valve& valve);
    [[nodiscard]] bool is_in_the_way(const Valve& valve, wire::Stance of_asker) const;
    [[nodiscard]] wire::Owner owner_of(FlowId id, LinkId receiver) const;

    Send send_;
    std::map<LinkId, Controller> controllers_;
    std::map<FlowId, Valve> valves_;
    std::set<FlowId> changed_;  ///< Since the controllers were last told.
    std::set<FlowId> unsaved_;
    std::map<FlowId, Term> being_saved_;
    bool votes_ = false;
    bool has_newcomer_ = false;
    Instant next_lapse_ = never;  ///< No controller's silence is long enough before this.
};

}  // namespace punctual
