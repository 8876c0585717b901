#pragma once

#include <vector>

#include "punctual/core/term.hpp"
#include "punctual/wire/core_fields.hpp"
#include "punctual/wire/last_arrivals.hpp"

// How a majority of the gateways grants a valve to one controller. See journal/valve-ownership.md.
namespace punctual::wire {

/// Where a controller stands with a valve.
enum class Stance : std::uint8_t {
    none,
    waits,     ///< It has the valve open, and will ask when the valve is vacant.
    reclaims,  ///< It waits, and lost the valve to another controller, so it goes first.
    asks,      ///< For a term, once nobody else holds the valve or asks for it.
    ousts,     ///< For a term, although another controller holds the valve.
    holds,     ///< A majority has granted it the term.
    offers,    ///< It holds the valve only until another controller has asked for it and won.
};

constexpr bool is_asking(Stance stance) { return stance == Stance::asks || stance == Stance::ousts; }
constexpr bool is_holding(Stance stance) { return stance == Stance::holds || stance == Stance::offers; }

/// One controller's stance on one valve.
struct Interest {
    FlowId valve{};
    Stance stance = Stance::none;
    Term term = 0;
    /// The controller has won this term before, so a gateway need only know of no higher one.
    bool resumes = false;
    std::uint64_t number = 0;  ///< Counts the controller's changes, so that no old vote passes for a new one.
    bool is_primarys = false;  ///< Said only by one that `waits`.

    bool operator==(const Interest&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.valve, self.stance, self.term, self.resumes, self.number, self.is_primarys);
    }
};

/// From a controller to every gateway: all of its interests when a link comes up, and then those that change.
struct Interests {
    std::vector<Interest> interests;
    static auto fields(auto& self) { return std::tie(self.interests); }
};

/// Who has a valve, as one gateway sees it.
struct Owner {
    /// Of the running controllers that hold the valve or have this gateway's vote, that of the highest term.
    Interest interest;
    std::uint64_t controller = 0;  ///< As in its `Hello`. Zero if the valve is vacant.
    bool is_saved = false;         ///< The gateway's disk has that term, so its vote counts.
    Term highest = 0;              ///< Of all that the gateway has voted for or heard of.
    bool others_wait = false;      ///< A running controller other than the receiver waits or asks for the valve.
    bool other_reclaims = false;   ///< One of those `reclaims` it.
    bool primary_waits = false;    ///< One of those is a primary.

    bool operator==(const Owner&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.interest, self.controller, self.is_saved, self.highest, self.others_wait,
                        self.other_reclaims, self.primary_waits);
    }
};

/// From a gateway to each controller: all owners after its `Hello`, and then those that change.
struct Owners {
    std::vector<Owner> owners;
    bool votes = false;  ///< The gateway's disk works, and lacks no term that it has ever voted for.
    static auto fields(auto& self) { return std::tie(self.owners, self.votes); }
};

/// The last receipts that a gateway knows of the valves that a controller asks for. They come before its votes.
struct LastReceipts {
    Instant answered_at;  ///< On the gateway's clock, as are the receipts' instants.
    std::vector<LastArrival> receipts;
    static auto fields(auto& self) { return std::tie(self.answered_at, self.receipts); }
};

/// A gateway's highest term of each valve. It goes to its disk, and with its checkpoints to a peer that catches up.
struct HighestTerms {
    struct Entry {
        FlowId valve{};
        Term term = 0;
        static auto fields(auto& self) { return std::tie(self.valve, self.term); }
    };
    std::vector<Entry> terms;
    static auto fields(auto& self) { return std::tie(self.terms); }
};

}  // namespace punctual::wire

template <>
inline constexpr punctual::wire::Stance punctual::last_value<punctual::wire::Stance> = wire::Stance::offers;
