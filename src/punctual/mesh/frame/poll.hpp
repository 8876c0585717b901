#pragma once

#include <optional>

#include "punctual/core/crypto.hpp"
#include "punctual/mesh/frame/frame_kind.hpp"

namespace punctual::mesh {

/// A gateway's leave for one child to send a frame now.
struct Poll {
    /// A bare poll is a frame of its own. The others ride in a data frame for any neighbour, where the child overhears
    /// them. The answer then waits for that frame's acknowledgement, which may be one with news.
    enum class Form : std::uint8_t { bare, rides, rides_before_news };

    static constexpr std::size_t bytes = 1 + tag_bytes;
    /// `answer_bytes` is a multiple of this, and is never 0, which tells a poll from the other frames of its kind.
    static constexpr std::size_t answer_unit = 4;

    std::size_t answer_bytes = 0;  ///< The most that the answer's body may have.
    Form form = Form::bare;
    Tag tag = 0;  ///< Only this names the child: see `HopGuard::poll_tag`.

    bool operator==(const Poll&) const = default;
};

/// Puts the poll's first byte ahead of the frame's body, and its tag after.
void put_poll(const Poll& poll, Frame& frame);
/// Removes the frame's poll, if it has one, and leaves the body that it rode with.
std::optional<Poll> take_poll(Frame& frame);

/// What a polled child still holds. Its answer says so in place of `DataFrame::next_channel`.
enum class Leftover : std::uint8_t { none, patient, plenty, urgent };

}  // namespace punctual::mesh
