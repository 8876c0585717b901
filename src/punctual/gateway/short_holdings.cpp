#include "punctual/gateway/short_holdings.hpp"

#include <algorithm>
#include <span>

namespace punctual {
namespace {

// About 250 kB on the wire.
constexpr std::size_t most_gaps = 20'000;

std::size_t count_gaps(const Holdings& batches) {
    std::size_t gaps = 0;
    for (const Holdings::Stream& stream : batches.streams())
        gaps += std::max<std::size_t>(stream.numbers.runs().size(), 1) - 1;
    return gaps;
}

Holdings with_gaps_filled(const Holdings& batches, std::uint64_t widest) {
    Holdings filled;
    for (const auto& [id, numbers] : batches.streams()) {
        Holdings::Stream stream{id};
        for (NumberSet::Run run : numbers.runs()) {
            const auto& before = stream.numbers.runs();
            if (!before.empty() && run.from - before.back().to <= widest) run.from = before.back().to;
            stream.numbers.add(run);
        }
        filled.add(stream);
    }
    return filled;
}

}  // namespace

Holdings coarsened(const Holdings& batches) {
    Holdings coarse = batches;
    for (std::uint64_t widest = 64; count_gaps(coarse) > most_gaps; widest *= 4)
        coarse = with_gaps_filled(coarse, widest);
    return coarse;
}

Holdings newest_runs(const Holdings& batches) {
    if (count_gaps(batches) <= most_gaps) return batches;
    Holdings newest;
    for (const auto& [id, numbers] : batches.streams()) {
        Holdings::Stream stream{id};
        const std::size_t kept = std::min(numbers.runs().size(), most_gaps / batches.streams().size() + 1);
        for (const NumberSet::Run run : std::span(numbers.runs()).last(kept)) stream.numbers.add(run);
        newest.add(stream);
    }
    return newest;
}

}  // namespace punctual
