#include "punctual/mesh/ends/valve_note.hpp"

namespace punctual::mesh {
namespace {

constexpr std::uint64_t unreported_bit = 1;
/// A valve that fails safe all the time clears its note only this often, once it has used up its free writes.
constexpr Duration wear_of_a_write = 10min;
/// With the writes that set the note again, no hour has more than the one a minute that a flash bears.
constexpr int free_writes = 23;
/// Two clocks of 1,000 ppm drift apart by less.
constexpr double most_drift = 0.004;

RoughDate date_in(std::uint64_t note) { return static_cast<RoughDate>(note >> 1); }

}  // namespace

ValveNote::ValveNote(Instant now, FlowId flow, BootCounter& flash)
    : flow_(flow),
      flash_(flash),
      written_(flash.read_valve_note(flow)),
      told_(date_in(written_)),
      told_at_(now),
      paid_at_(now) {}

std::optional<RoughDate> ValveNote::unreported_since() const {
    return (written_ & unreported_bit) != 0 ? std::optional(std::max(date_in(written_), RoughDate{1})) : std::nullopt;
}

RoughDate ValveNote::date_of(Instant time) const {
    const Duration since = time - told_at_;
    return std::max(rough_date(time_of(told_) + since - scaled(abs(since), most_drift)), RoughDate{1});
}

void ValveNote::on_date(Instant now, RoughDate date) {
    told_ = date;
    told_at_ = now;
}

void ValveNote::set(Instant now, std::optional<RoughDate> unreported_since) {
    wanted_ = std::uint64_t{number(unreported_since.value_or(told_))} << 1 | (unreported_since ? unreported_bit : 0);
    if ((wanted_ & ~written_ & unreported_bit) != 0) write();
    on_wakeup(now);
}

void ValveNote::on_wakeup(Instant now) {
    if (now < next_wakeup()) return;
    paid_at_ = std::max(paid_at_, now) + wear_of_a_write;
    write();
}

Instant ValveNote::next_wakeup() const {
    return wanted_ == written_ ? never : paid_at_ - free_writes * wear_of_a_write;
}

void ValveNote::write() {
    flash_.write_valve_note(flow_, wanted_);
    written_ = wanted_;
}

}  // namespace punctual::mesh
