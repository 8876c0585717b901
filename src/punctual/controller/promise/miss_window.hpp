#pragma once

#include <cstdint>
#include <vector>

namespace punctual::control {

/// The promised misses that the flow's next message could share a window with, known only by their ages.
class MissWindow {
public:
    MissWindow() = default;
    /// A window that had these `ages`, after `later` more messages.
    MissWindow(const std::vector<std::uint16_t>& ages, std::int64_t later);

    /// At least `messages` more were sent, of which at most `misses` were promised and missed.
    /// The misses count as the last of them, so none is forgotten too soon.
    void add(std::int64_t messages, std::int64_t misses);
    [[nodiscard]] int misses() const { return static_cast<int>(positions_.size()); }

    /// How many messages have followed each miss, oldest first.
    [[nodiscard]] std::vector<std::uint16_t> ages() const;
    /// Leaves no more budget, at any later message, than either window would. Both end at the same message.
    void merge(const MissWindow& other);

private:
    std::int64_t position_ = 0;
    std::vector<std::int64_t> positions_;  ///< At most a window's worth.
};

}  // namespace punctual::control
