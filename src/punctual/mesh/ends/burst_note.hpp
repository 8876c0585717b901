#pragma once

#include <optional>

#include "punctual/core/flow.hpp"
#include "punctual/mesh/link/blocks.hpp"

namespace punctual::mesh {

/// Lets a sensor that has lost power say that it was not bursting then. Otherwise the controller must charge its last
/// silence at the fastest rate, which is twenty times too much for most.
///
/// The flash holds one serial for all the device's flows: from there on, every reading kept its flow's usual period.
/// It is erased before a burst's first reading leaves, and written again once the burst is over. If only a life's
/// second reading is early, it is moved past that one instead.
class BurstNote {
public:
    BurstNote(Instant now, BootCounter& flash, const Blocks& blocks);

    /// Call this before each reading leaves. `gap` is the time since the flow's last one.
    void on_reading(Instant now, const FlowSpec& flow, Serial serial, Duration gap);
    /// What earlier lives left, for as long as it is worth telling: see `Proof::steady_from`.
    [[nodiscard]] std::optional<Serial> to_tell(Instant now) const;
    /// A report has set out.
    void on_told(Instant now) { first_told_ = std::min(first_told_, now); }

private:
    void begin();

    BootCounter& flash_;
    const Blocks& blocks_;
    std::uint64_t first_block_;
    std::optional<Serial> inherited_;
    Serial steady_from_ = 0;
    bool erased_ = false;
    Instant burst_at_;
    Instant may_write_at_;
    Instant first_told_ = never;
};

}  // namespace punctual::mesh
