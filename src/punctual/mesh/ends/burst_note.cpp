#include "punctual/mesh/ends/burst_note.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration calm_time = 5s;
/// The flash bears a write a minute, of which the block number needs a few.
constexpr Duration time_per_write = 68s;

// From the top, a note has a bit that is set, the number of its series, and the counters. Earlier releases kept a
// serial there, which never has that bit. A series begins whenever a counter could repeat a value.
constexpr std::size_t counter_bits = 4;
constexpr std::size_t series_shift = counter_bits * BurstNote::slots;
constexpr std::uint64_t is_note = std::uint64_t{1} << 63;
constexpr std::uint64_t last_count = (1U << counter_bits) - 1;
constexpr std::uint64_t odd_counters = 0x11'1111'1111;

constexpr std::uint64_t one_in(std::size_t slot) { return std::uint64_t{1} << counter_bits * slot; }
std::uint64_t counter(std::uint64_t note, std::size_t slot) { return note / one_in(slot) & last_count; }

std::uint32_t spell_in(std::uint64_t note, std::size_t slot) {
    if ((note & is_note) == 0 || counter(note, slot) % 2 == 1) return 0;
    return static_cast<std::uint32_t>((note >> series_shift << counter_bits | slot) << counter_bits |
                                      counter(note, slot));
}

}  // namespace

BurstNote::BurstNote(Instant now, BootCounter& flash, const Blocks& blocks)
    : flash_(flash),
      blocks_(blocks),
      first_block_(blocks.first()),
      at_start_(flash.read_note()),
      note_(at_start_),
      paid_at_(now) {
    if ((note_ & is_note) == 0) {
        begin_afresh();
    } else if (end_bursts(never)) {
        flash_.write_note(note_);
    }
}

void BurstNote::begin_afresh() {
    first_block_ = blocks_.first();
    at_start_ = 0;
    // The life's number is random, so the series is another than any that was lost.
    const std::uint64_t series = first_block_ << 16 | blocks_.report().life;
    note_ = is_note | series << series_shift | (note_ & is_note ? note_ & odd_counters : 0);
    flash_.write_note(note_);
}

void BurstNote::on_burst(Instant now, std::size_t slot) {
    burst_at_.at(slot) = now;
    if (counter(note_, slot) % 2 == 1) return;
    note_ += one_in(slot);
    write();
}

void BurstNote::review(Instant now) {
    // The flash had gone back, so it knows nothing of the lives between.
    if (blocks_.first() != first_block_) begin_afresh();
    // A sensor that samples as it starts, and then by a clock, has one early reading in each life.
    if ((note_ & odd_counters) == 0 || (has_ended_a_burst_ && now < paid_at_) || !end_bursts(now - calm_time)) return;
    has_ended_a_burst_ = true;
    write();
}

bool BurstNote::end_bursts(Instant by) {
    const std::uint64_t before = note_;
    for (std::size_t slot = 0; slot < slots; ++slot) {
        if (counter(note_, slot) % 2 == 0 || burst_at_.at(slot) > by) continue;
        if (counter(note_, slot) < last_count) {
            note_ += one_in(slot);
        } else {
            note_ = is_note | (note_ - last_count * one_in(slot) + (std::uint64_t{1} << series_shift));
        }
    }
    return note_ != before;
}

void BurstNote::write() {
    flash_.write_note(note_);
    paid_at_ += time_per_write;
}

std::uint32_t BurstNote::spell(std::size_t slot) const { return spell_in(note_, slot); }

std::uint32_t BurstNote::spell_at_start(std::size_t slot) const { return spell_in(at_start_, slot); }

}  // namespace punctual::mesh
