#pragma once

#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/access/slot_runner.hpp"
#include "punctual/mesh/forward/parcel_queue.hpp"
#include "punctual/mesh/forward/window_backoff.hpp"
#include "punctual/mesh/link/clock_exchange.hpp"
#include "punctual/mesh/link/hop_watch.hpp"

namespace punctual::mesh {

/// Books windows for the frames that no message asks for: parcels, questions for a clock, and probes of a link that is
/// in doubt, broken or closed. Each radio has one at a time.
class Errands {
public:
    Errands(std::size_t radios, const SlotClock& clock, SlotRunner& runner, const ClockExchange& clocks,
            HopWatch& watch, Random& random)
        : clock_(clock),
          runner_(runner),
          clocks_(clocks),
          watch_(watch),
          random_(random),
          chosen_(radios),
          backoff_(clock) {}

    void set_own_windows(const std::vector<Window>& windows) { own_windows_ = windows; }
    /// The links are gone.
    void clear();
    /// Something has changed that may call for an errand, or end one.
    void reconsider() { choose_at_ = Instant::min(); }
    void book(Instant now, std::span<LinkState> links, const ParcelQueue& parcels);
    [[nodiscard]] bool has_booked(const Slot& slot) const;
    /// Whether the slot's frame should ask for its receiver's clock.
    [[nodiscard]] bool should_ask(Instant now, const Slot& slot, bool has_messages) const;
    static void on_try(Instant now, LinkState& link);
    /// As in `PlanRunner`.
    void doubt_parent(Instant now, std::span<LinkState> links);
    /// An errand's own frame has ended. Probes have a ration of their own, and can't wait.
    void on_ended(Instant now, bool delivered) { backoff_.on_try(now, delivered); }
    [[nodiscard]] Instant next_wakeup() const { return std::min(choose_at_, probe_at_); }

    /// The hop that `HopWatch` wants tried now. Answer with `set_probe`, and its link if it has one.
    std::optional<HopWatch::Hop> take_probe(Instant now);
    void set_probe(Instant now, HopWatch::Hop hop, const LinkState* link);
    [[nodiscard]] bool probes(const LinkState* link) const { return probe_ && probe_->link == link; }
    /// Its frame has gone.
    std::optional<HopWatch::Hop> end_probe();

    void list_hot_memory(HotMemory& hot) const { hot.add_items(chosen_); }

private:
    struct Choice {
        double cost = 0;  ///< In cycles.
        Slot slot;
        bool insists = false;  ///< It goes before an appointment, or a command that has time.
    };
    /// The parcels that wait for a link. There are none for a question or a probe.
    struct Load {
        std::size_t first_bits = 0;
        std::size_t all_bits = 0;
        Duration waited{};
    };
    struct Probe {
        HopWatch::Hop hop;
        const LinkState* link = nullptr;
    };

    void choose(Instant now, std::span<LinkState> links, const ParcelQueue& waiting);
    /// When the link next needs a frame for its own sake.
    [[nodiscard]] Instant due_at(Instant now, const LinkState& link) const;
    void offer(Instant now, LinkState& link, const Load& load);

    const SlotClock& clock_;
    SlotRunner& runner_;
    const ClockExchange& clocks_;
    HopWatch& watch_;
    Random& random_;
    std::vector<Window> own_windows_;
    std::vector<std::optional<Choice>> chosen_;  ///< By radio.
    WindowBackoff backoff_;
    std::optional<Probe> probe_;
    Instant choose_at_ = never;
    Instant parent_failed_at_ = never;  ///< Since when the parent has been broken or closed.
    Instant probe_at_ = never;
};

}  // namespace punctual::mesh
