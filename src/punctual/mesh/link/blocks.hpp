#pragma once

#include <algorithm>
#include <cstdint>

#include "punctual/core/evidence.hpp"
#include "punctual/mesh/station_config.hpp"

namespace punctual::mesh {

/// Keeps counters from repeating across restarts. Each counter runs through numbered blocks, the flash holds the
/// highest block that any has entered, and a start begins above it.
class Blocks {
public:
    /// `life` is random, and tells this start from another that had the same block because the flash has gone back.
    explicit Blocks(BootCounter& flash, std::uint16_t life = 0) : flash_(flash), life_(life), highest_(flash.count()) {
        enter(highest_ + 1);
    }

    [[nodiscard]] std::uint64_t first() const { return first_; }
    [[nodiscard]] std::uint64_t highest() const { return highest_; }
    [[nodiscard]] BootReport report() const { return {highest_, life_}; }

    /// Acts as a new start, at `block` or above. For a node that has learnt that its flash has gone back.
    void begin_again(std::uint64_t block) {
        first_ = std::max(block, highest_ + 1);
        enter(first_);
    }

    /// Call this before using a number of `block`.
    void enter(std::uint64_t block) {
        if (block <= highest_) return;
        flash_.set_count(block);
        highest_ = block;
    }

    /// The same for a serial. False if the flash has failed, and the serial must not be used.
    bool allow(Serial serial) {
        // A restart within these last serials skips a count, which costs an assumed miss.
        constexpr Serial notice = 64;
        try {
            enter(serial / serial_block);
        } catch (const std::exception&) {
            return false;
        }
        if ((serial + notice) / serial_block > highest_) flash_.prepare_count(highest_ + 1);
        return true;
    }

private:
    BootCounter& flash_;
    std::uint16_t life_;
    std::uint64_t highest_;
    std::uint64_t first_ = highest_ + 1;
};

}  // namespace punctual::mesh
