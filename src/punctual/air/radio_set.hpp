#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "punctual/air/layout.hpp"

namespace punctual {

/// Up to 64 radios with consecutive numbers. Packed, because reading these is most of the air's memory traffic.
struct [[gnu::packed]] RadioWord {
    std::uint64_t bits = 0;
    std::uint16_t index = 0;
};

/// A fixed set around one radio. It has only the words of a RadioSet that are not zero, so neither its size nor
/// the time to intersect it grows with the plant.
using Neighbours = std::span<const RadioWord>;

/// A set that changes often, such as the radios listening on one channel: a bit for each radio of the plant.
class RadioSet {
public:
    explicit RadioSet(RadioId radios) : words_(radios / 64 + 1) {}

    static constexpr std::uint64_t bit(RadioId radio) { return std::uint64_t{1} << (radio % 64); }
    void insert(RadioId radio) { words_[radio / 64] |= bit(radio); }
    void erase(RadioId radio) { words_[radio / 64] &= ~bit(radio); }
    [[nodiscard]] std::uint64_t word(std::size_t index) const { return words_[index]; }

    /// Calls `visit(radio)`, in rising order, for each of the neighbours that is in the set.
    template <class Visit>
    void for_each_among(Neighbours neighbours, Visit visit) const {
        // Finding the words in common first, with no branch, spares the processor many wrong guesses.
        for (std::size_t first = 0; first < neighbours.size(); first += 64) {
            const Neighbours some = neighbours.subspan(first, std::min<std::size_t>(64, neighbours.size() - first));
            const auto common = [&](std::size_t place) { return some[place].bits & words_[some[place].index]; };
            std::uint64_t places = 0;
            for (std::size_t place = some.size(); place-- > 0;) places = 2 * places + (common(place) != 0 ? 1 : 0);
            for (; places != 0; places &= places - 1) {
                const auto place = static_cast<std::size_t>(std::countr_zero(places));
                for (std::uint64_t both = common(place); both != 0; both &= both - 1) {
                    visit(some[place].index * RadioId{64} + static_cast<RadioId>(std::countr_zero(both)));
                }
            }
        }
    }

private:
    std::vector<std::uint64_t> words_;
};

}  // namespace punctual
