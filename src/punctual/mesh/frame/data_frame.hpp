#pragma once

#include "punctual/mesh/frame/message_list.hpp"
#include "punctual/mesh/frame/parcel.hpp"

// The body of a frame that goes in a planned slot. docs/formats.md has the layout.
namespace punctual::mesh {

inline constexpr std::size_t most_parcels = 6;

struct DataFrame {
    /// In an appointment: which of its channels the next cycle uses. In answer to a poll: a `Leftover`.
    std::uint8_t next_channel = 0;
    /// The receiver is to answer with a statement of its clock.
    bool asks_clock = false;
    Few<Parcel, most_parcels> parcels;
    MessageList list;

    /// Such a frame is for a receiver whose clock is not known, so nothing ties it to the present.
    [[nodiscard]] bool only_asks_clock() const { return asks_clock && list.messages.empty(); }
    /// Such a frame gets no answer, which would meet the next parcel in the same window.
    [[nodiscard]] bool has_only_parcels() const { return !parcels.empty() && list.messages.empty(); }
};

inline constexpr std::size_t frame_clock_bits = 7;

/// The part of the header that belongs to `HopGuard`.
struct HopHeader {
    bool first = false;      ///< No frame on this link has been acknowledged yet, so its number follows from none.
    std::uint8_t clock = 0;  ///< The low `frame_clock_bits` of the receiver's clock, as the sender knows it.
};

/// The size of the body, with its hop tag.
std::size_t encoded_bits(const DataFrame& data);

/// Appends all but the hop tag. Times left count from `base`.
void encode(HopHeader header, const DataFrame& data, Instant base, FrameBody& body);

/// `body` is without its hop tag. Times left count from `base`. False if it is malformed.
bool decode(ByteView body, Instant base, HopHeader& header, DataFrame& data);

}  // namespace punctual::mesh
