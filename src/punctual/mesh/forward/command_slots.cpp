#include "punctual/mesh/forward/command_slots.hpp"

#include <boost/container/small_vector.hpp>
#include <cmath>

namespace punctual::mesh {
namespace {

/// The commands that wait for one link. The figures count only those whose bounds fit.
struct LinkLoad {
    const WaitingCommand* first = nullptr;  ///< The most important and urgent.
    int count = 0;
    std::size_t bits = 0;
    /// What they stand to lose by waiting: 1 for each that has just its slack in hand, and more as that runs out.
    double risk = 0;
    int hopeful = 0;   ///< Further commands, which no bound fits but which have hope.
    double merit = 0;  ///< Of serving this link before the others.
    std::optional<Slot> slot;

    [[nodiscard]] LinkState* link() const { return first->heading.link; }
    [[nodiscard]] std::size_t frame_bytes() const {
        return bytes_for(data_overhead_bits + std::max<std::size_t>(bits, first->item->bits));
    }
};
using LinkLoads = boost::container::small_vector<LinkLoad, 8>;

/// Whether commands that no bound fits, but that have hope, may go before those that fit.
enum class Hopeful : std::uint8_t { compete, go_last };

/// The lesser goes first.
auto importance(const WaitingCommand& command, Hopeful hopeful = Hopeful::go_last) {
    const bool competes = command.heading.fits() || (command.heading.has_hope && hopeful == Hopeful::compete);
    return std::tuple(command.item->message.is_spare(), !competes, class_of(command.item->rank));
}

/// A gateway's radios hear each other, so two of them can't use one channel at once.
bool are_rivals(const Slot& one, const Slot& other) {
    const auto channel = [](const Slot& slot) { return slot.link->plan.windows[slot.index].channel.channel; };
    return one.radio == other.radio || channel(one) == channel(other);
}

class WindowSharer {
public:
    WindowSharer(Instant now, RadiosFree free, const SlotClock& clock, const Fitted::Downward& fitted, Random& random)
        : now_(now), free_(free), clock_(clock), timing_(clock.timing), fitted_(fitted), random_(random) {}

    /// A command that no bound fits has the least time of all. So it competes, unless a link would then be left with no
    /// window in which its commands' bounds fit.
    [[nodiscard]] LinkLoads share(std::span<const WaitingCommand> commands) const {
        LinkLoads loads = gather(commands);
        if (loads.size() > 1 && std::ranges::any_of(loads, [](const LinkLoad& load) { return load.hopeful > 0; })) {
            take_turns(loads, Hopeful::compete);
            if (std::ranges::all_of(loads, [](const LinkLoad& load) { return load.slot || load.count == 0; }))
                return loads;
        }
        take_turns(loads, Hopeful::go_last);
        return loads;
    }

private:
    /// Each link in turn takes its best window of those that the links before it have left.
    void take_turns(LinkLoads& loads, Hopeful hopeful) const {
        if (loads.size() > 1) {
            for (LinkLoad& load : loads) load.merit = merit_of(load, hopeful);
            std::ranges::stable_sort(loads, {}, [&](const LinkLoad& load) {
                return std::pair(importance(*load.first, hopeful), -load.merit);
            });
        }
        for (std::size_t place = 0; place < loads.size(); ++place)
            loads[place].slot = best_slot(loads[place], {loads.data(), place});
    }

    [[nodiscard]] double ticks_until(Instant instant) const { return to_ms(instant - now_) / to_ms(timing_.tick); }

    /// How many times a command's risk grows in so many ticks. The chance of a miss falls exponentially with slack.
    [[nodiscard]] double growth(double ticks) const {
        constexpr double steepest = 30;
        return std::exp(std::clamp(ticks / fitted_.ticks_of_risk, -steepest, steepest));
    }

    [[nodiscard]] double chance_of(const Slot& slot) const {
        const bool is_busy = slot.first_bit < slot.link->busy_until;
        return slot.link->window_chance(now_, slot.index) * (is_busy ? fitted_.chance_while_busy : 1);
    }

    [[nodiscard]] LinkLoads gather(std::span<const WaitingCommand> commands) const {
        const auto order = [](const WaitingCommand& one) { return std::pair(importance(one), one.heading.latest); };
        LinkLoads loads;
        for (const WaitingCommand& command : commands) {
            auto load = std::ranges::find(loads, command.heading.link, &LinkLoad::link);
            if (load == loads.end()) load = loads.insert(load, {&command});
            if (order(command) < order(*load->first)) load->first = &command;
            load->hopeful += command.heading.has_hope ? 1 : 0;
            if (!command.heading.fits()) continue;
            const Queued& item = *command.item;
            const double in_hand = item.from == broadcast ? fitted_.slack_in_hand : fitted_.relay_slack_in_hand;
            ++load->count;
            load->bits += item.bits;
            load->risk += growth(in_hand - ticks_until(command.heading.latest));
        }
        return loads;
    }

    /// Smith's rule: what the link's next frame is likely to deliver, for each tick that it takes with its wait.
    [[nodiscard]] double merit_of(const LinkLoad& load, Hopeful hopeful) const {
        const std::optional<Slot> slot = best_slot(load, {});
        if (!slot) return 0;
        const double ticks = ticks_until(slot->first_bit) + timing_.slot_ticks(load.frame_bytes());
        // Each that no bound fits counts as one whose slack has just run out.
        const int unfit = hopeful == Hopeful::compete ? load.hopeful : 0;
        const double risk = load.risk + unfit * growth(fitted_.slack_in_hand);
        return chance_of(*slot) * (std::max(load.count + unfit, 1) + fitted_.weight_of_risk * risk) / ticks;
    }

    /// The longest body with which a frame is over in time for the next.
    [[nodiscard]] std::size_t bytes_between(const Slot& slot, const Slot& next) const {
        const Duration room =
            next.first_bit - slot.first_bit - timing_.interframe + timing_.window_length() + timing_.turn;
        return timing_.body_bytes_in(static_cast<Tick>(std::clamp<std::int64_t>(room / timing_.tick, 0, cycle_ticks)));
    }

    /// The slot, cut short where it would meet one that a link of `earlier` has taken.
    [[nodiscard]] Slot beside(Slot slot, std::span<const LinkLoad> earlier) const {
        for (const LinkLoad& other : earlier) {
            if (!other.slot || !are_rivals(slot, *other.slot)) continue;
            if (slot.first_bit <= other.slot->first_bit) {
                slot.body_bytes = std::min(slot.body_bytes, bytes_between(slot, *other.slot));
            } else if (bytes_between(*other.slot, slot) < std::min(other.slot->body_bytes, other.frame_bytes())) {
                slot.body_bytes = 0;
            }
        }
        return slot;
    }

    [[nodiscard]] double cost_of(const LinkLoad& load, const Slot& slot) const {
        const auto room = static_cast<double>(byte_bits * slot.body_bytes - data_overhead_bits);
        const double left_behind = slot.holds(load.bits) ? 0 : 1 - room / static_cast<double>(load.bits);
        const double wait = ticks_until(slot.first_bit) + fitted_.cost_of_a_failure * (1 / chance_of(slot) - 1) +
                            fitted_.cost_of_leaving * left_behind + fitted_.random_window_cost * random_.uniform();
        return wait + fitted_.cost_of_preempting * ((slot.preempts ? 1 : 0) + load.risk * growth(wait));
    }

    [[nodiscard]] std::optional<Slot> best_slot(const LinkLoad& load, std::span<const LinkLoad> earlier) const {
        const Heading& heading = load.first->heading;
        const Queued& item = *load.first->item;
        const Instant last = heading.fits() ? heading.latest : item.message.expires;
        std::optional<Slot> best;
        double least = 0;
        const auto offer = [&](const Slot& slot) {
            if (!slot.holds(item.bits)) return;
            if (const double cost = cost_of(load, slot); !best || cost < least)
                std::tie(best, least) = std::pair(slot, cost);
        };
        for (std::size_t window = 0; window < heading.link->windows.size(); ++window) {
            const Instant radio_free = free_[heading.link->plan.windows[window].radio];
            if (radio_free == never) continue;
            const Slot clear = window_slot(clock_, *heading.link, window, std::max(radio_free, load.first->link_opens));
            if (clear.first_bit > last) continue;
            offer(beside(clear, earlier));
            if (heading.fits() && !clear.holds(load.bits)) offer(beside(preempting(clear), earlier));
            if (load.first->may_borrow) offer(beside(borrowing(clear), earlier));
        }
        return best;
    }

    Instant now_;
    RadiosFree free_;
    const SlotClock& clock_;
    const Timing& timing_;
    const Fitted::Downward& fitted_;
    Random& random_;
};

}  // namespace

Few<Slot, most_radios> choose_command_slots(Instant now, std::span<const WaitingCommand> commands, RadiosFree free,
                                            const SlotClock& clock, const Fitted::Downward& fitted, Random& random) {
    Few<Slot, most_radios> slots;
    for (const LinkLoad& load : WindowSharer(now, free, clock, fitted, random).share(commands)) {
        if (!load.slot) continue;
        const auto held = std::ranges::find(slots, load.slot->radio, &Slot::radio);
        if (held == slots.end()) {
            slots.push_back(*load.slot);
        } else if (load.slot->first_bit < held->first_bit) {
            *held = *load.slot;
        }
    }
    return slots;
}

}  // namespace punctual::mesh
