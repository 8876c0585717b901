#include "punctual/mesh/ends/valve_note.hpp"

namespace punctual::mesh {
namespace {

constexpr std::uint64_t unreported_bit = 1;
constexpr int digest_shift = 33;
constexpr std::uint64_t has_digest_bit = std::uint64_t{1} << (digest_shift + FailSafeAnswer::digest_bits);
constexpr std::uint64_t without_digest = (std::uint64_t{1} << digest_shift) - 1;
/// A valve that fails safe all the time writes its note only this often, once it has used up its free writes.
constexpr Duration wear_of_a_write = 5min;
/// So no hour has more than the one a minute that a flash bears.
constexpr int free_writes = 46;
/// Two clocks of 1,000 ppm drift apart by less.
constexpr double most_drift = 0.004;

RoughDate date_in(std::uint64_t note) { return static_cast<RoughDate>(note >> 1); }

/// Whether a start that found the `written` note would warn of all the actions that the `wanted` one stands for.
bool covers(std::uint64_t written, std::uint64_t wanted) {
    if ((wanted & unreported_bit) == 0) return true;
    return (written & unreported_bit) != 0 &&
           ((written & has_digest_bit) == 0 || written >> digest_shift == wanted >> digest_shift);
}

}  // namespace

ValveNote::ValveNote(Instant now, FlowId flow, BootCounter& flash)
    : flow_(flow),
      flash_(flash),
      written_(flash.read_valve_note(flow)),
      told_(date_in(written_)),
      told_at_(now),
      paid_at_(now) {}

std::optional<ValveNote::Unreported> ValveNote::unreported() const {
    if ((written_ & unreported_bit) == 0) return std::nullopt;
    Unreported found{std::max(date_in(written_), RoughDate{1})};
    if ((written_ & has_digest_bit) != 0) found.last = (written_ - has_digest_bit) >> digest_shift;
    return found;
}

RoughDate ValveNote::date_of(Instant time) const {
    const Duration since = time - told_at_;
    return std::max(rough_date(time_of(told_) + since - scaled(abs(since), most_drift)), RoughDate{1});
}

void ValveNote::on_date(Instant now, RoughDate date) {
    told_ = date;
    told_at_ = now;
}

void ValveNote::set(Instant now, const std::optional<Unreported>& unreported) {
    wanted_ = std::uint64_t{number(unreported ? unreported->since : told_)} << 1 | (unreported ? unreported_bit : 0);
    if (unreported && unreported->last) wanted_ |= has_digest_bit | std::uint64_t{*unreported->last} << digest_shift;
    on_wakeup(now);
    // Without a digest, the note holds for all later actions too.
    if (!covers(written_, wanted_)) write(now, wanted_ & without_digest);
}

void ValveNote::on_wakeup(Instant now) {
    if (now >= next_wakeup()) write(now, wanted_);
}

Instant ValveNote::next_wakeup() const {
    return wanted_ == written_ ? never : paid_at_ - free_writes * wear_of_a_write;
}

void ValveNote::write(Instant now, std::uint64_t note) {
    paid_at_ = std::max(paid_at_, now) + wear_of_a_write;
    flash_.write_valve_note(flow_, note);
    written_ = note;
}

}  // namespace punctual::mesh
