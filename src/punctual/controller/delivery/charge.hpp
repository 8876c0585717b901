#pragma once

#include <optional>

#include "punctual/controller/surroundings.hpp"
#include "punctual/core/term.hpp"

namespace punctual::control {

/// A valve that took a command this lately has not had the time to restart, rejoin and forget its serials.
inline constexpr Duration valve_memory = 1300ms;
/// After this long with the gateways, a controller has read what they said before a pause, and has heard the others.
inline constexpr Duration shortest_listening = 250ms;

/// Whether this controller is in charge of one valve, and the serials of its commands.
///
/// Taking the valve needs a majority of the gateways to vote for a term. Keeping it needs none: the charge ends only
/// on news of a later term. See journal/valve-ownership.md, and `OwnerBook` for the gateways' part.
class Charge {
public:
    /// What the valve's flow asks for.
    struct Need {
        bool is_wanted = false;
        bool has_way = false;  ///< This controller could get a command to the valve.
        Instant opened;
        bool terms_may_be_lost = false;  ///< So many disks were lost lately that a higher term may have been granted.
    };

    Charge(Surroundings& around, FlowId valve) : around_(around), valve_(valve) {}

    /// A checkpoint, a gateway or the valve shows that this serial was reached.
    void on_serial(Serial next_serial);
    /// The valve itself has shown this serial, since the gateways started.
    void on_shown(Serial next_serial);
    /// Disks that have gone back may grant a term again, which a restarted valve can't tell from the first grant. So
    /// nothing is sent under a term until the valve has shown what it has had.
    [[nodiscard]] bool may_use_term() const { return is_shown_; }
    /// That controller has saved a checkpoint while in charge.
    void on_holder(std::uint64_t controller, Serial next_serial);
    /// Another controller says that it is in charge. Returns false if it is one that has been replaced.
    /// It can't learn of a way that only gateways have which do not hear it.
    bool on_claim(const wire::Claim& claim, bool has_way, bool holder_may_learn_it);
    [[nodiscard]] bool may_hear_holder(const GatewayLink& gateway) const;
    /// Call it when a gateway has named another owner, before `review`.
    void on_owner(const wire::Owner& owner);
    /// For a short time, asks for the valve even if another controller holds it.
    void insist();
    /// Keeps the valve only until a controller that waits for it has it. Returns false if none waits.
    bool offer();

    /// Ends a charge that is over, and asks for one that is wanted. Returns true if a majority has granted that, and
    /// `take` is then due.
    bool review(Lookout& lookout, const Need& need);
    void take();
    void release();

    [[nodiscard]] bool held() const { return next_.has_value(); }
    [[nodiscard]] bool is_asking() const { return wire::is_asking(interest().stance); }
    /// It asks for the valve, or has just been told to and is only listening for other controllers first.
    bool expects_gain(Lookout& lookout, Instant opened) const;
    /// Whether it would ask for the valve now, if that were wanted.
    bool may_ask(Lookout& lookout, bool has_way) const;
    /// A majority of the gateways answers, but too few of them may vote.
    [[nodiscard]] bool lacks_voters() const;
    /// This controller could not move the valve, and an earlier holder may still do so through an unheard gateway.
    [[nodiscard]] bool awaits_way(bool has_way) const;
    /// Enough gateways to meet every majority have just shown that they have voted for no later term.
    [[nodiscard]] bool is_confirmed() const;
    [[nodiscard]] std::optional<Serial> next_serial() const { return next_; }
    /// Only while it is held.
    Serial use_serial();
    /// How many commands are known to have followed a serial in its term.
    [[nodiscard]] std::int64_t sent_since(Serial serial) const;

private:
    /// A holder whose last claim said that it has no way to the valve.
    struct Stranded {
        Term term = 0;
        Instant since;
        Instant outdone_since = never;  ///< Since when it would have had one, if it could have this controller's.
    };

    [[nodiscard]] wire::Interest interest() const { return around_.owners.interest_in(valve_); }
    [[nodiscard]] const wire::Owner& owner_at(const GatewayLink& gateway) const;
    /// Whether a gateway that is being heard names such an owner.
    [[nodiscard]] bool is_said(const auto& test) const;
    [[nodiscard]] bool is_rival(const wire::Owner& owner) const;
    [[nodiscard]] bool rival_holds(const wire::Owner& owner) const;
    [[nodiscard]] bool rival_asks(const wire::Owner& owner) const;
    [[nodiscard]] bool is_stranded(Term term) const { return stranded_ && stranded_->term == term; }
    [[nodiscard]] bool is_insisting() const { return around_.now < insisting_until_; }
    /// Since when a majority that votes has been heard without a break. Never if none is.
    [[nodiscard]] Instant listening_since() const;
    /// The set of the gateways that vote, have just been heard, and name such an owner, as `Quorum` takes it.
    [[nodiscard]] auto current_voters(auto test) const;
    [[nodiscard]] bool may_oust(Lookout& lookout, Term term, bool has_way) const;
    [[nodiscard]] bool is_blocked(Lookout& lookout, bool has_way) const;
    /// Nobody has ever had the valve, or the last to have it has ended. So no holder can be about to return.
    [[nodiscard]] bool is_abandoned() const;
    bool has_let_others_go_first(Lookout& lookout, bool has_way) const;
    [[nodiscard]] bool may_have_successor() const;
    [[nodiscard]] Term highest_term() const;
    void ask(bool terms_may_be_lost);
    /// A serial has come to light that the term is not above.
    [[nodiscard]] bool is_outdated(const wire::Interest& asked) const;
    [[nodiscard]] bool has_won() const;
    void lose();

    Surroundings& around_;
    FlowId valve_;
    std::optional<Serial> next_;
    std::optional<Serial> released_at_;
    Serial highest_ = 0;  ///< The next serial of the latest term that is known to have been granted.
    std::pair<Term, std::uint64_t> last_holder_;  ///< The latest term that a checkpoint shows, and its controller.
    Term last_asked_ = 0;
    Instant insisting_until_ = long_ago;
    std::optional<Stranded> stranded_;
    Instant vacant_since_ = long_ago;  ///< Never while another controller holds the valve.
    bool has_seen_holder_ = false;
    bool is_shown_ = false;
    bool was_replaced_ = false;  ///< The valve's last holder took it from this one, which has wanted it since.
};

}  // namespace punctual::control
