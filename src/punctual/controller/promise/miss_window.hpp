#pragma once

#include <cstdint>
#include <vector>

namespace punctual::control {

/// The promised misses that the flow's next message could share a window with.
class MissWindow {
public:
    MissWindow() = default;
    /// A window that had these `ages`, after `later` more messages.
    MissWindow(const std::vector<std::uint16_t>& ages, std::int64_t later);

    /// At least `messages` more were sent, of which at most `misses` were promised and missed.
    /// The misses count as the last of them, so none is forgotten too soon.
    void add(std::int64_t messages, std::int64_t misses);
    [[nodiscard]] int misses() const { return static_cast<int>(positions_.size()); }
    /// Those that `add` was given.
    [[nodiscard]] int own_misses() const { return static_cast<int>(own_.size()); }
    /// Names the misses that were added last, for `refund`.
    [[nodiscard]] std::int64_t position() const { return position_; }
    /// This many of the misses that were added at `position` never happened.
    void refund(std::int64_t position, std::int64_t misses);

    /// How many messages have followed each miss, oldest first.
    [[nodiscard]] std::vector<std::uint16_t> ages() const;
    /// Leaves no more budget, at any later message, than either window would. Both end at the same message.
    void merge(const MissWindow& other);
    /// The misses that `add` was given, on top of all of `inherited`. Both end at the same message.
    [[nodiscard]] MissWindow own_on_top_of(const MissWindow& inherited) const;

private:
    std::int64_t position_ = 0;
    std::vector<std::int64_t> positions_;  ///< At most a window's worth.
    std::vector<std::int64_t> own_;        ///< The same, had it begun empty and never been merged.
};

}  // namespace punctual::control
