#pragma once

#include <optional>
#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/link/ack_news.hpp"

// No acknowledgement proves delivery: it may be another frame's, or forged, or for a frame that then fails its tag.
// The receiver sees the gap in the numbers of the frames that follow, and names it in its tagged acknowledgements. The
// sender has kept those frames' messages, and sends again the ones that still have time.
namespace punctual::mesh {

/// The receiver's half.
class OwedGaps {
public:
    void add(Instant now, const FrameGap& gap);
    /// Its sender has been sent an acknowledgement with it.
    void on_told(const FrameGap& gap);
    /// The one to put in acknowledgements now, if any.
    std::optional<FrameGap> next(Instant now);

private:
    struct Owed {
        FrameGap gap;
        Instant until;
        int tellings = 0;
    };

    std::vector<Owed> owed_;  ///< The latest last.
};

/// The sender's half.
class SentMessages {
public:
    struct Sent {
        Address to{};
        std::uint8_t frame = 0;
        Address from{};  ///< As in `Queued`.
        Message message;
    };

    explicit SentMessages(std::size_t capacity) : capacity_(capacity) {}

    /// If it is full, the oldest goes.
    void add(const Sent& sent);
    /// Forgets those that have expired, and all but the last `most` of the rest.
    void trim(Instant now, std::size_t most);
    /// Gives up those that this neighbour has missed, and that still have time.
    std::vector<Sent> take(Instant now, Address neighbour, const FrameGap& gap);
    [[nodiscard]] std::size_t size() const { return sent_.size(); }

    void list_hot_memory(HotMemory& hot) const { hot.add_items(sent_); }

private:
    std::size_t capacity_;
    std::vector<Sent> sent_;
};

}  // namespace punctual::mesh
