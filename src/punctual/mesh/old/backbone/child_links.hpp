#pragma once

#include "punctual/mesh/old/access/bookings.hpp"
#include "punctual/mesh/old/frame/ack.hpp"

namespace punctual::mesh::old {

/// One radio's dealings with its children in the backbone. It answers their questions, and decides what its next
/// acknowledgement must say: in an appointment what that child asked for, and otherwise what the last asker did.
class ChildLinks {
public:
    struct Wanted {
        enum class Form : std::uint8_t { any, bare, prospect, answer };
        Form form = Form::any;
        Answer answer;
        Instant until = never;         ///< When that may change by itself.
        std::optional<Address> child;  ///< Whose appointment it is for.
    };

    ChildLinks(Calendar& calendar, std::size_t radio, Stretch gap, bool whole, Random& random)
        : calendar_(calendar), bookings_(calendar, radio, gap, whole, random) {}

    /// `lead` is how long before an event the node must have given its radio the order. The sender may hold
    /// `most` appointments.
    void on_frame(Instant now, const Reception& reception, const Upkeep& upkeep, Duration lead, int most);
    Wanted wanted(Instant now, Duration lead);
    Bookings& bookings() { return bookings_; }
    [[nodiscard]] const Bookings& bookings() const { return bookings_; }

private:
    /// Of a child that came by contention.
    struct Question {
        Address child{};
        Upkeep::Ask ask = Upkeep::Ask::nothing;
        Answer answer;
        Instant until = Instant::min();
        bool loaded = false;
    };

    Calendar& calendar_;
    Bookings bookings_;
    Question question_;
};

}  // namespace punctual::mesh::old
