#pragma once

#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/mesh/frame/fail_safe_report.hpp"

namespace punctual::mesh {

/// A valve's fail-safe actions that are not yet known to be on two disks. It says when to report them, which is again
/// and again until a gateway answers. It is in memory, so a loss of power loses it.
class FailSafeLog {
public:
    /// When it is full, the oldest action is forgotten, and the next report says so.
    static constexpr std::size_t capacity = 64;

    /// `start` tells this start of the device from its others.
    explicit FailSafeLog(const BootReport& start);

    void on_command(Instant now);
    /// `value` is empty if the valve has none.
    void add(Instant now, Serial next_serial, const Payload& value);
    /// A gateway says that this action is on two disks, and so are those before it.
    void on_stored(FailSafeId last);

    [[nodiscard]] Instant due() const;
    /// There is no way to a gateway just now.
    void put_off(Instant until) { earliest_ = until; }
    /// Whether the last reports have had no answer for so long that the next is as late as any.
    [[nodiscard]] bool is_unanswered() const;
    void give_up() { repeat_at_ = never; }
    /// The oldest actions, to be sent now. Where air is short, the next report keeps a longer distance.
    FailSafeReport report(Instant now, Serial next_serial, bool is_crowded);

private:
    struct Entry {
        Instant at;
        Serial next_serial = 0;
        Payload value;
    };

    void repeat_soon();

    std::vector<Entry> entries_;
    std::uint64_t first_id_;  ///< Of the first entry.
    std::uint32_t forgotten_ = 0;
    bool awaits_command_ = false;        ///< The valve has obeyed none since the last action.
    Instant earliest_ = Instant::min();  ///< Of the next report, whatever happens.
    Instant repeat_at_ = Instant::min();
    Duration repeat_gap_{};
};

}  // namespace punctual::mesh
