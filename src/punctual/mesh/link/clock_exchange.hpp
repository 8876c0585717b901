#pragma once

#include <vector>

#include "punctual/mesh/access/shared_radios.hpp"
#include "punctual/mesh/access/slot.hpp"

namespace punctual::mesh {

/// Asks neighbours for statements of their life clocks, and answers theirs: see hop_guard.hpp.
///
/// The answer comes exactly one cycle after the question, in the same slot and on the same channel. That time is
/// planned for the link, so it disturbs nobody else, and even a late host is ready by then.
class ClockExchange {
public:
    /// A frame that must go, or is expected, at a set time.
    struct Answer {
        Address neighbour{};
        std::uint8_t radio = 0;
        Channel channel = 0;
        Instant first_bit;
    };

    ClockExchange(Address self, SharedRadios& radios, const SlotClock& clock, HopGuard& guard, double clock_ppm)
        : self_(self), radios_(radios), clock_(clock), guard_(guard), doubt_per_second_(4.02e-6 * clock_ppm) {}

    [[nodiscard]] bool is_known(Instant now, const LinkState& link) const {
        return guard_.clock_doubt(now, link.plan.neighbour).has_value();
    }
    /// When the link's neighbour should next be asked. `at_a_cost` if that takes a slot that messages need.
    [[nodiscard]] Instant ask_at(Instant now, const LinkState& link, bool at_a_cost) const;
    /// A radio awaits one answer at a time.
    [[nodiscard]] const Answer* awaited(Instant now, std::size_t radio) const;
    /// Whether one of the asker's own windows would turn its radio away just before an answer in this one.
    [[nodiscard]] bool would_hide_answer(std::span<const Window> own, const FarWindow& window) const;
    /// When a radio can next ask.
    [[nodiscard]] Instant free_at(Instant now, std::size_t radio) const;
    void on_asked(Instant now, const Slot& slot, Channel channel, bool acknowledged);
    void on_answer(const Reception& reception, std::span<LinkState> links);

    void on_question(std::size_t radio, const Reception& reception);
    /// The radio's first that is still to be given, from `from` on. Earlier ones are forgotten.
    std::optional<Answer> next_answer(std::size_t radio, Instant from);
    [[nodiscard]] Frame make_answer(const Answer& answer) const;
    static constexpr std::size_t answer_bytes = 1 + ClockStatement::static_capacity;

    /// A radio's times may be off by this much, which counts against the messages.
    [[nodiscard]] Duration time_doubt() const;

private:
    [[nodiscard]] Bytes<10> context(Address asker, Instant instant) const;

    Address self_;
    SharedRadios& radios_;
    const SlotClock& clock_;
    HopGuard& guard_;
    double doubt_per_second_;
    std::vector<Answer> awaited_;
    std::vector<Answer> owed_;  ///< In the order of time.
};

}  // namespace punctual::mesh
