#pragma once

#include <map>
#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/forward/command_slots.hpp"
#include "punctual/mesh/forward/idle_appointments.hpp"
#include "punctual/mesh/forward/parcel_queue.hpp"
#include "punctual/mesh/link/hop_watch.hpp"
#include "punctual/mesh/plan/fitted.hpp"

namespace punctual::mesh {

/// Picks the next hop for each command, and what goes in each frame.
///
/// A promised command takes the planned way, or the detour, only if that one's bound fits its time left. It may then
/// preempt appointments. Each try asks anew. One that neither fits is counted, and has only clear windows and idle
/// appointments that no other command needs for its own bound.
///
/// So a way has two delays. Commands are forwarded by that of commands which keep their place. A valve's verdict goes
/// by the *whole* delay, which has the waits of those that went last too. To forward by that would make the next ones
/// go last as well.
class Downward {
public:
    Downward(const SlotClock& clock, const HopGuard& guard, Queue& queue, Random& random,
             const Fitted::Downward& fitted);

    void set_plan(const NodePlan& plan, std::span<LinkState> links);
    [[nodiscard]] bool has_route(FlowId flow) const { return find(flow) != nullptr; }

    /// At most one slot for each radio and each link.
    Few<Slot, most_radios> choose(Instant now, RadiosFree free, IdleAppointments& idle);
    /// The last first bit with which the bound of every waiting command still fits, or `never`.
    [[nodiscard]] Instant latest_start(Instant now) const;
    void pack(Instant now, const Slot& slot, Packer& packer, ParcelQueue& parcels, const HopWatch& watch);
    /// Before the queue lets go of the slot's messages.
    void on_try(Instant now, const Slot& slot, bool delivered);
    void on_queued(Instant now, FlowId flow);
    void on_loss(Instant now, const Queued& item, DropReason reason);

    void on_news(Instant now, LinkState& link, const WayDownNews& news);
    /// Of the flows that have lately come by, the one that has gone longest untold.
    std::optional<WayDownNews> next_news(Instant now);
    /// An acknowledgement has taken the last such news to a sender of commands. Most are loaded and never sent.
    void on_news_told(Instant now);

    /// The first way that works, or else the least bad. Null if no frame can be sealed for either.
    [[nodiscard]] LinkState* present_link(Instant now, FlowId flow) const;
    /// The air that a command's failed tries are likely to take on all its hops, shared among the channels.
    [[nodiscard]] Duration waste_of(Instant now, FlowId flow) const;
    struct Assessment {
        PathReport path;
        bool failing = false;
    };
    [[nodiscard]] std::optional<Assessment> assess(Instant now, const FlowSpec& flow) const;

private:
    struct Way {
        LinkState* link = nullptr;
        Address next{};
        std::uint8_t hops = 0;
        /// The `hurried_bound` for this class as of `bound_at`, since slots are chosen far more often than that
        /// changes. A relay may have 2,000 ways, so both are kept small.
        mutable std::uint8_t q_class = 0;
        mutable std::chrono::duration<std::uint32_t, std::micro> bound{};
        WayDownNews news;
        Instant news_at = Instant::min();
        Instant sent_at = Instant::min();  ///< When it last took a command.
        mutable Instant bound_at = Instant::min();
    };
    struct Route {
        Few<Way, 2> ways;
        Instant used_at = Instant::min();
        Instant told_at = Instant::min();
        FlowId flow{};
        std::uint8_t priority = 0;  ///< Of its last command.
        bool told_whole = false;    ///< Its two delays take turns.
    };
    /// A link's `meter_for` with whole delays. It is kept only while that differs.
    struct WholeMeter {
        DelayMeter meter;
        Instant until;
    };
    struct WholeNews {
        DelayCurve delay;
        Instant at;
    };

    [[nodiscard]] const Route* find(FlowId flow) const;
    [[nodiscard]] Route* find(FlowId flow);
    [[nodiscard]] bool works(Instant now, const Way& way) const;
    [[nodiscard]] const Way* present(Instant now, const Route& route) const;
    [[nodiscard]] static bool has_news(Instant now, const Way& way, Instant news_at);
    /// Of so many hops that have sent no news.
    [[nodiscard]] DelayCurve usual_path(int hops) const;
    [[nodiscard]] DelayCurve beyond(Instant now, const Way& way) const;
    /// From here to the valve, for a command that keeps its place.
    [[nodiscard]] CurveSum delay(Instant now, const Way& way, std::uint8_t priority) const;
    /// Nothing unless commands have lately gone last, here or further on.
    [[nodiscard]] std::optional<CurveSum> whole_delay(Instant now, FlowId flow, const Way& way,
                                                      std::uint8_t priority) const;
    [[nodiscard]] std::optional<Duration> bound_of(const CurveSum& path, double q) const;
    /// From the first bit of the command's next try, or `ClassBounds::none`.
    [[nodiscard]] Duration hurried_bound(Instant now, const Way& way, const Message& command) const;
    [[nodiscard]] Heading heading(Instant now, const Queued& item, Instant from) const;
    /// The command has waited until now for its first try, or until no bound fitted it any more.
    void end_wait(const LinkState& link, Queued& item, Instant until) const;
    /// With the chance `weight`, the command's stay here has ended: with a try that began at `last_try`, or else by its
    /// expiry.
    void measure(Instant now, LinkState& link, const Queued& item, std::optional<Instant> last_try, float weight);
    void note_priority(const Message& command);
    /// Null unless the whole delays have lately differed from the others, or the next sample `differs`.
    DelayMeter* whole_meter(Instant now, LinkState& link, std::uint8_t priority, bool differs);
    [[nodiscard]] WayDownNews news_of(Instant now, const Route& route) const;
    /// The first bit of the link's next window that can hold the command, or `never`.
    [[nodiscard]] Instant soonest(const LinkState& link, const Queued& item, Instant from) const;
    /// The wait behind the commands that are queued at later hops. Old news counts for less.
    [[nodiscard]] Duration queues_beyond(Instant now, const Way& way) const;

    bool has_turn_to_borrow(Instant now, LinkState& link, Queued& item);
    [[nodiscard]] Instant open_to_spare(const LinkState& link) const;

    const SlotClock& clock_;
    const HopGuard& guard_;
    Queue& queue_;
    Random& random_;
    const Fitted::Downward& fitted_;
    Duration step_;  ///< Of the meters' bins.
    Duration usual_slot_{};
    HopChances usual_hop_;
    /// Until when each link takes no spare commands. A relay that retried those at will would be deaf to promised ones.
    std::map<Address, Instant> spare_pauses_;
    /// By neighbour, and by whether they are of its lesser commands.
    std::map<std::pair<Address, bool>, WholeMeter> whole_meters_;
    std::map<std::pair<FlowId, Address>, WholeNews> whole_news_;
    std::optional<WayDownNews> loaded_;
    std::vector<Route> routes_;  ///< In the order of `flow`.
};

}  // namespace punctual::mesh
