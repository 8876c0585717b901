#pragma once

#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/host_lateness.hpp"
#include "punctual/mesh/access/slot.hpp"

namespace punctual::mesh {

/// A wish to use a radio at a set time.
struct Booking {
    /// Of two that overlap, the later in this list has the radio.
    enum class Claim : std::uint8_t {
        poll,
        errand,
        window_up,
        command,
        appointment,
        preempting,
        answer,
        preempting_command,
    };

    Slot slot;  ///< A bare poll has no link, and neither has the answer to a question for the clock.
    Claim claim = Claim::errand;
};

/// Settles which of a radio's bookings goes, and says when its frame must be ordered. That is as late as is safe, so
/// that the frame holds all that has come by then.
class SlotRunner {
public:
    struct Due {
        Booking booking;
        bool may_go = false;  ///< If not, the radio is taken or the host is too late, and the slot is lost.
    };

    SlotRunner(std::size_t radios, const Timing& timing) : timing_(timing), radios_(radios) {}

    void clear();
    void book(const Booking& booking) { radios_.at(booking.slot.radio).bookings.push_back(booking); }
    /// The first bit of the earliest frame that can still be booked.
    [[nodiscard]] Instant free_from(Instant now, std::size_t radio) const;
    /// Takes the booking whose time has come.
    std::optional<Due> take_due(Instant now, std::size_t index);
    [[nodiscard]] Instant next_wakeup() const;
    /// When the radio could send again after the slot.
    [[nodiscard]] Instant end_of(const Slot& slot) const;
    /// The first bit of the first booking that has at least this claim, or `never`.
    [[nodiscard]] Instant first_booked(std::size_t radio, Booking::Claim claim) const;
    /// The end of the first booked window that overlaps this time, if any does. Polls that can wait don't count.
    [[nodiscard]] std::optional<Instant> booked_until(std::size_t radio, Instant from, Instant until) const;

    void on_wakeup(Instant now, Duration late);
    /// The radio can start no frame before then.
    void on_taken(std::size_t radio, Instant until);
    /// What it was taken for is over sooner.
    void on_released(std::size_t radio) { radios_.at(radio).free_from = radios_[radio].acknowledged; }
    /// It is acknowledging a frame until then.
    void on_received(std::size_t radio, Instant until);
    void on_too_late(std::size_t radio, Instant first_bit);

    void list_hot_memory(HotMemory& hot) const { hot.add_items(radios_, radios_.front().bookings); }

private:
    struct Radio {
        std::vector<Booking> bookings;
        Instant free_from = Instant::min();
        /// An order that the radio called too late. It counts against the host unless a frame turns out to explain it.
        Instant refused = never;
        Instant acknowledged = Instant::min();  ///< The end of its last acknowledgement, if that was a bare one.
    };

    [[nodiscard]] Duration lead() const;
    void excuse_refusal(Radio& radio) const;

    const Timing& timing_;
    std::vector<Radio> radios_;
    HostLateness lateness_;
    std::optional<Instant> woken_at_;
};

}  // namespace punctual::mesh
