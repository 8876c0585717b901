#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/access/calendar.hpp"
#include "punctual/mesh/old/access/usual_length.hpp"

namespace punctual::mesh::old {

/// The appointments that one radio has given its children. It places them, and opens a window for each.
class Bookings {
public:
    struct Booking {
        Address child{};
        Stretch stretch;
        std::array<Channel, 3> channels{};  ///< By `Berth`.
        Instant expires;
        bool kept = false;  ///< The child has come to it.
        /// Where its child is to take it. That is booked too, until the child comes there.
        std::optional<Stretch> moves_to;
        bool ordered_here = false;  ///< It is where another is moving to.
        bool recalled = false;      ///< Its child is to give it back.
        float load = 0;             ///< In appointments that its share of its child's would fill.
        Instant in_the_way_since = never;
        UsualLength usual;
        std::int64_t ordered = 0;  ///< The position of its last window.
        std::int64_t served = 0;   ///< The position of the last one in which a frame came.
        Upkeep::Ask ask = Upkeep::Ask::nothing;
        Answer answer;
    };

    /// `gap` stays free for contention. With `whole`, the rest is cut into the longest appointments, and none is lost.
    Bookings(Calendar& calendar, std::size_t radio, Stretch gap, bool whole, Random& random);

    /// Its own channel, and those that it must keep off: the ones outside the band, and those of the other radios.
    void set_channels(Channel home, ChannelSet barred) {
        home_ = home;
        barred_ = barred;
    }

    /// The booking that this frame keeps, if any. It takes in what the frame says of it, which may end it.
    Booking* on_frame(Instant now, const Reception& reception, const Upkeep& upkeep);
    /// Gives the child one more if it has under `most`. `lead` is the ticks that the node needs between taking a frame
    /// in and sending it on.
    Stretch book(Instant now, Address child, const Request& request, int lead, int most);
    /// Recalls one of the child's if it has over `most`.
    void allow(Address child, double load, int most, int lead);
    /// Moves those that are in the way of the node's own sends, or else one whose messages wait long for them.
    void rearrange(Instant now, int lead);
    /// Completes an answer that is about this appointment.
    void describe(Stretch stretch, int lead, Answer& answer) const;
    /// For the next acknowledgement in the booking that starts then.
    void keep_answer(std::uint8_t start, const Answer& answer);
    /// Ends those that are not kept.
    void expire(Instant now);
    void clear();

    /// Orders the windows that the radio has room for. Returns when the next must be ordered, `lead` before it opens.
    Instant order_windows(Instant now, Duration lead, Radio& radio);
    /// The booking that is under way with no frame yet, or else the next, and its position.
    [[nodiscard]] std::pair<const Booking*, std::int64_t> upcoming(Instant now) const;

    [[nodiscard]] std::span<const Booking> all() const { return bookings_; }
    [[nodiscard]] bool empty() const { return bookings_.empty(); }
    [[nodiscard]] int count(Address child) const;
    [[nodiscard]] Ticks reserved() const { return reserved_; }

private:
    [[nodiscard]] ChannelSet taken_during(Stretch stretch) const;
    [[nodiscard]] int wait_after(Stretch stretch, int lead) const;
    [[nodiscard]] Ticks ticks_with(Address child, const Booking* except = nullptr) const;
    /// The best of at most this length. It leaves a run for contention, counting `freed` as free.
    std::optional<Stretch> place(Ticks childs, Ticks free, int lead, Ticks freed);
    std::optional<Stretch> place_anew(const Booking& booking, int lead, Ticks freed);
    void move(Instant now, Booking& booking, Stretch to);
    void shorten_waits(Instant now, int lead);
    void write_page();
    void write_usual();

    Calendar& calendar_;
    std::size_t radio_;
    Ticks reserved_;
    Ticks whole_starts_ = 0;
    Random& random_;
    Channel home_ = first_channel;
    ChannelSet barred_;
    std::vector<Booking> bookings_;
    /// The window on a spare channel, which is ordered once the appointment before has left the radio room for it.
    struct Spare {
        ReceiveWindow window;
        Instant room_at;
    };
    std::optional<Spare> spare_;
    Instant may_move_at_ = Instant::min();
    Instant opens_at_ = Instant::min();  ///< The last first window that was ordered.
    Instant ends_at_ = Instant::min();   ///< The longest frame in its appointment.
    Instant order_at_ = Instant::min();  ///< Before then, there is none to order.
    Instant order_by_ = never;
};

}  // namespace punctual::mesh::old
