#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/access/calendar.hpp"

namespace punctual::mesh {

/// The appointments that one radio has given its children. It places them, and opens a window for each.
class Bookings {
public:
    struct Booking {
        Address child{};
        Stretch stretch;
        std::array<Channel, 2> channels{};  ///< In even and odd cycles.
        Instant expires;
        bool kept = false;         ///< The child has come to it.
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
    /// Gives what it can. `lead` is the ticks that the node needs between taking a frame in and sending it on.
    Stretch book(Instant now, Address child, const Request& request, int lead);
    /// Completes an answer that is about this appointment.
    void describe(Stretch stretch, std::optional<bool> odd, int lead, Answer& answer) const;
    /// For the next acknowledgement in the booking that starts then.
    void keep_answer(std::uint8_t start, const Answer& answer);
    /// Ends those that are not kept, or that overlap `needed`.
    void evict(Instant now, Ticks needed = 0);

    /// Orders the windows that the radio has room for. Returns when the next must be ordered, `lead` before it opens.
    Instant order_windows(Instant now, Duration lead, Radio& radio);
    /// The booking that is under way with no frame yet, or else the next, and its position.
    [[nodiscard]] std::pair<const Booking*, std::int64_t> upcoming(Instant now) const;

    [[nodiscard]] bool empty() const { return bookings_.empty(); }
    [[nodiscard]] bool has(Address child) const;
    [[nodiscard]] Ticks reserved() const { return reserved_; }

private:
    [[nodiscard]] ChannelSet taken_during(Stretch stretch, std::optional<bool> odd = {}) const;
    [[nodiscard]] int wait_after(Stretch stretch, int lead) const;
    [[nodiscard]] bool leaves_room(Ticks wanted) const;
    std::optional<Stretch> place(Address child, Ticks free, int length, int lead);
    void write_page();

    Calendar& calendar_;
    std::size_t radio_;
    Ticks reserved_;
    Ticks whole_starts_ = 0;
    Random& random_;
    Channel home_ = first_channel;
    ChannelSet barred_;
    std::vector<Booking> bookings_;
    std::array<Instant, most_pending_windows> windows_{Instant::min(), Instant::min()};  ///< When the last ones open.
    Instant order_at_ = Instant::min();  ///< Before then, there is none to order.
    Instant order_by_ = never;
};

}  // namespace punctual::mesh
