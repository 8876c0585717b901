#pragma once

#include <deque>

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Moves parcels hop by hop: in a planned slot if the plan takes them, and otherwise by contention, to the next node's
/// home channel. Going up, any neighbour of a lower rank will do, so a crowd spreads over all the ways that there are.
class ParcelRelay final : public RadioUser {
public:
    ParcelRelay(JoinState& state, JoiningListener& listener);

    void send(Instant now, const Parcel& parcel);
    /// From a planned slot.
    void on_parcel(Instant now, Parcel parcel);
    void on_frame(Instant now, Address sender, const ParcelFrame& frame);
    /// One that has failed in its planned slots.
    void on_returned(Instant now, const Parcel& parcel);
    /// Drops all that wait.
    void end_epoch();

    /// No frame that it sends lasts beyond `radio_needed_at`.
    Instant run(Instant now, Instant radio_needed_at);
    [[nodiscard]] std::size_t backlog() const;
    [[nodiscard]] const ParcelDrops& drops() const { return drops_; }

private:
    struct Waiting {
        Parcel parcel;
        Instant since;
        Instant not_before;  ///< Going down. Those going up share one.
        int failures = 0;
        int times_busy = 0;
        bool was_returned = false;
    };
    struct Hop {
        Address neighbour{};
        Address radio_address{};
        Timetable::Stay stay;
    };
    struct Flight {
        Waiting waiting;
        Address neighbour{};
    };
    struct Seen {
        std::uint64_t digest = 0;
        std::uint8_t hops = 0;
    };

    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    void learn_from(const Flight& flight, const TransmitResult& result, const std::optional<RelayState>& news);
    void enqueue(Instant now, const Parcel& parcel, bool was_returned);
    bool is_copy(const Parcel& parcel);
    std::optional<Hop> choose_way_up(Instant now);
    /// Returns when to try again, or nothing if it has sent the parcel.
    std::optional<Instant> try_to_send(Instant now, Waiting& waiting, Instant radio_needed_at);
    void load_ack(Instant now);

    JoinState& state_;
    JoiningListener& listener_;
    std::size_t capacity_;
    std::deque<Waiting> queue_;
    std::vector<std::optional<Flight>> flights_;  ///< One for each radio.
    Instant up_not_before_ = Instant::min();
    /// After a lost acknowledgement. Another neighbour would carry a copy all the way.
    std::optional<Address> stays_with_;
    Instant faded_at_;
    std::vector<Seen> seen_;
    std::size_t next_seen_ = 0;
    std::optional<RelayState> loaded_;
    ParcelDrops drops_;
};

}  // namespace punctual::mesh
