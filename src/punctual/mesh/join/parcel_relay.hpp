#pragma once

#include <deque>

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Moves parcels hop by hop: in a planned slot if the plan takes them, and otherwise by contention: into a window of
/// the next node's if the plan has one, and to its home channel. Going up, any neighbour of a lower rank will do, so a
/// crowd spreads over all the ways that there are.
class ParcelRelay final : public RadioUser {
public:
    ParcelRelay(JoinState& state, JoiningListener& listener);

    void send(Instant now, const Parcel& parcel);
    /// From a planned slot.
    void on_parcel(Instant now, Parcel parcel);
    void on_frame(Instant now, Address sender, const ParcelFrame& frame);
    void on_knock(Instant now, std::size_t radio, const Reception& reception);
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
        Few<Waiting, most_frame_parcels> load;  ///< The first one's counts stand for all.
        Address neighbour{};
        std::optional<Transmission> after_knock;
    };
    using Places = Few<std::size_t, most_frame_parcels>;
    struct Seen {
        std::uint64_t digest = 0;
        std::uint8_t hops = 0;
    };

    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    void learn_from(const Flight& flight, const TransmitResult& result, const std::optional<RelayState>& news);
    void enqueue(Instant now, const Parcel& parcel, bool was_returned);
    bool is_copy(Instant now, const Parcel& parcel);
    [[nodiscard]] bool is_sending_to(Address neighbour) const;
    std::optional<Hop> choose_way_up(Instant now, bool goes_round);
    /// The places in the queue of the parcels that would share a frame with this one, itself first.
    [[nodiscard]] Places companions(std::size_t first) const;
    bool carry(Instant now, const Parcel& parcel);
    /// Whether the plan has a slot for it, and will soon have room.
    [[nodiscard]] bool awaits_slot(Instant now, const Waiting& waiting) const;
    /// Each returns when to try again, or nothing if the parcel has left the queue.
    std::optional<Instant> try_to_send(Instant now, std::size_t place, Instant radio_needed_at);
    std::optional<Instant> try_home(Instant now, const Places& places, std::size_t bytes, Instant radio_needed_at);
    /// `how` has all but the frame.
    void launch(Instant now, const Places& places, std::size_t radio, Address neighbour, Address far_address,
                const Transmission& how, bool knocks = false);
    void load_ack(Instant now);
    [[nodiscard]] std::size_t refusing_backlog() const;

    JoinState& state_;
    JoiningListener& listener_;
    std::size_t capacity_;
    std::deque<Waiting> queue_;
    std::vector<std::optional<Flight>> flights_;  ///< One for each radio.
    Instant up_not_before_ = Instant::min();
    /// After a lost acknowledgement. Another neighbour would carry a copy all the way.
    std::optional<Address> stays_with_;
    Instant faded_at_;
    Instant circled_at_ = Instant::min();  ///< When a parcel last came back round a loop.
    double pace_ = 0;                      ///< In cycles.
    Instant paced_until_ = Instant::min();
    std::vector<Seen> seen_;
    std::size_t next_seen_ = 0;
    std::optional<RelayState> loaded_;
    ParcelDrops drops_;
};

}  // namespace punctual::mesh
