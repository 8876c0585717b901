#include "punctual/air/table_index.hpp"

#include <cmath>

namespace punctual {
namespace {

constexpr unsigned parts_per_period = 64;
constexpr std::uint64_t all_parts = ~std::uint64_t{0};

/// A window's place in the period varies, since the period's start, the clock and its inverse each round to 1 us.
constexpr Duration rounding = 4us;
/// The phase's own rounding, of 2^-65 periods a microsecond, takes 17 years to add up to this share of a period.
constexpr double phase_error = 1.0 / 65536;

}  // namespace

TableIndex::TableIndex(RadioId radios, const Timing& timing)
    : turnaround_(timing.turnaround),
      phase_per_us_(radios),
      stale_from_(radios, end_of_time),
      channels_(channel_count, {RadioSet(radios), std::vector<Parts>(radios)}),
      found_(radios) {}

void TableIndex::enter(RadioId radio, const RepeatingWindows& table, std::optional<Channel> listens, TrueTime now) {
    remove(radio);
    const auto period = table.true_period();
    phase_per_us_[radio] = static_cast<Phase>(std::round(0x1p64 / period.count()));
    if (listens) add(radio, *listens, all_parts);

    const Duration margin = rounding + std::chrono::ceil<Duration>(period * phase_error);
    const std::int64_t first = table.last_begun(now) + 1;
    for (std::int64_t serial = first; serial < first + table.per_period(); ++serial) {
        const TrueWindow window = table[serial];
        const TrueTime from = window.turn_at + turnaround_ - margin;
        const TrueTime until = window.until + margin;
        const unsigned first_part = part_at(radio, from);
        const unsigned more_parts = (part_at(radio, until) - first_part) % parts_per_period;
        const Parts parts = std::rotl(all_parts >> (parts_per_period - 1 - more_parts), static_cast<int>(first_part));
        // A window that is nearly a period long may end in the part where it began, having passed all the others.
        const bool may_wrap = until - from >= period * (parts_per_period - 2) / parts_per_period;
        add(radio, window.channel, may_wrap ? all_parts : parts);
    }
}

void TableIndex::add(RadioId radio, Channel channel, Parts parts) {
    OnChannel& on_channel = channels_[channel_index(channel)];
    on_channel.radios.insert(radio);
    on_channel.parts[radio] |= parts;
}

void TableIndex::remove(RadioId radio) {
    if (phase_per_us_[radio] == 0) return;
    phase_per_us_[radio] = 0;
    stale_from_[radio] = end_of_time;
    for (OnChannel& on_channel : channels_) {
        on_channel.radios.erase(radio);
        on_channel.parts[radio] = 0;
    }
}

std::span<const RadioId> TableIndex::listeners(Neighbours in_range, Channel channel, const RadioSet& tuned,
                                               TrueTime now) {
    const OnChannel& on_channel = channels_[channel_index(channel)];
    // No branch depends on a radio's parts, so the cache misses of all radios overlap.
    std::size_t count = 0;
    for (const RadioWord word : in_range) {
        const std::uint64_t is_tuned = tuned.word(word.index);
        for (std::uint64_t left = word.bits & (is_tuned | on_channel.radios.word(word.index)); left != 0;
             left &= left - 1) {
            const int place = std::countr_zero(left);
            const RadioId radio = word.index * RadioId{64} + static_cast<RadioId>(place);
            found_[count] = radio;
            count += (is_tuned >> place | on_channel.parts[radio] >> part_at(radio, now)) & 1;
        }
    }
    return std::span(found_).first(count);
}

}  // namespace punctual
