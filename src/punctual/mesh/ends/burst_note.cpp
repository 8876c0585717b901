#include "punctual/mesh/ends/burst_note.hpp"

#include <algorithm>
#include <utility>

#include "punctual/core/evidence.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration calm_time = 5s;
/// Each burst takes two writes, and the flash bears one a minute, of which the block number needs a few.
constexpr Duration time_per_burst = 135s;
/// Enough for four reports.
constexpr Duration telling_time = 10s;

}  // namespace

BurstNote::BurstNote(Instant now, BootCounter& flash, const Blocks& blocks)
    : flash_(flash), blocks_(blocks), first_block_(blocks.first()), may_write_at_(now + time_per_burst) {
    if (const Serial note = flash.read_note(); note != 0) {
        inherited_ = note;
    } else {
        begin();
    }
}

void BurstNote::begin() {
    inherited_.reset();
    first_block_ = blocks_.first();
    steady_from_ = first_block_ * serial_block;
    if (!erased_) flash_.write_note(steady_from_);
}

void BurstNote::on_reading(Instant now, const FlowSpec& flow, Serial serial, Duration gap) {
    // The flash had gone back, so it knows nothing of the lives between.
    if (blocks_.first() != first_block_) begin();
    if (gap < scaled(flow.period, untold_gap)) {
        const Serial before = std::exchange(steady_from_, std::max(steady_from_, serial + 1));
        burst_at_ = now;
        if (erased_) return;
        // A sensor that samples as it starts, and then by a clock, has one short gap in each life.
        erased_ = serial != first_block_ * serial_block + 1;
        if (erased_ || steady_from_ != before) flash_.write_note(erased_ ? 0 : steady_from_);
    } else if (erased_ && now >= burst_at_ + calm_time && now >= may_write_at_) {
        flash_.write_note(steady_from_);
        erased_ = false;
        may_write_at_ += time_per_burst;
    }
}

std::optional<Serial> BurstNote::to_tell(Instant now) const {
    return first_told_ > now - telling_time && blocks_.first() == first_block_ ? inherited_ : std::nullopt;
}

}  // namespace punctual::mesh
