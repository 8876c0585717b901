#pragma once

#include "punctual/mesh/old/access/appointments.hpp"
#include "punctual/mesh/old/link/radios.hpp"

namespace punctual::mesh::old {

/// A node's dealings with its parent in the backbone. It tells its demand, learns the time, and asks for appointments.
///
/// An acknowledgement is loaded before its frame comes, so each answer is to an earlier frame. The child drives every
/// exchange, and repeats what gets no answer. So either end may forget everything at any time.
class ParentLink {
public:
    ParentLink(Instant now, Address self, const Neighbour& parent, Channel home, ChannelSet band, Calendar& calendar,
               Random& random);

    [[nodiscard]] bool is(const Neighbour& neighbour) const {
        return neighbour.address == address_ && neighbour.channel == channel_;
    }
    [[nodiscard]] bool is_last_hop() const { return last_hop_; }
    [[nodiscard]] Neighbour* find(Neighbours& neighbours) const { return neighbours.find(address_, channel_); }

    /// Works out what to tell and ask for. `bits` is the room that it needs in each cycle.
    void plan(Instant now, Demand demand, std::size_t bits, bool scarce, bool has_children);
    /// Keeps what it has, for now.
    void stop_asking();

    /// When a frame must go to the parent by contention, unless messages take one there first.
    [[nodiscard]] Instant errand_due() const;
    /// Whether the next appointment must be kept even with nothing else to send.
    [[nodiscard]] bool has_errand_for_appointment(Instant now) const;
    /// For a frame to the parent, in an appointment or not.
    Upkeep fill(Instant now, const std::optional<Appointments::Turn>& turn, bool backlog);
    /// False if the parent's cycle is not the one that the node kept, so that all appointments are void.
    bool on_try(Instant now, const Try& ended);

    Appointments& appointments() { return appointments_; }
    [[nodiscard]] const Appointments& appointments() const { return appointments_; }
    /// How many requests in a row have brought nothing.
    [[nodiscard]] int refusals() const { return refusals_; }
    /// Whether the parent has answered nothing for too long to be merely busy.
    [[nodiscard]] bool is_dead(Instant now) const;
    [[nodiscard]] Duration failing_for(Instant now) const { return failures_ > 0 ? now - failing_since_ : Duration{}; }

private:
    struct Asked {
        std::uint16_t ticket = 0;
        Instant at = Instant::min();  ///< The frame's first bit.
        std::optional<Request> request;
    };

    [[nodiscard]] Instant time_due() const;
    bool on_answer(Instant now, const Answer& answer);
    void put_off_requests(Instant now);

    Address self_;
    Address address_;
    Channel channel_;
    bool last_hop_;
    Calendar& calendar_;
    Random& random_;
    Appointments appointments_;

    Demand demand_;
    Demand told_;
    Instant tell_at_;
    Instant told_at_ = Instant::min();
    bool has_children_ = false;
    bool calls_ = false;         ///< The parent listens out for this node.
    bool synchronised_ = false;  ///< The time has come from this parent.

    std::optional<Request> wish_;
    Instant may_ask_at_;
    Instant ample_since_ = never;
    int refusals_ = 0;
    int follow_ups_ = 0;
    int failures_ = 0;
    Instant failing_since_;
    Instant rests_until_ = Instant::min();

    std::array<Asked, 4> asked_;
    Upkeep sent_;  ///< In the frame that is under way.
    std::optional<Appointments::Turn> turn_;
};

}  // namespace punctual::mesh::old
