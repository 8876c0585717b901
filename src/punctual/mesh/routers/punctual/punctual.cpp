#include <algorithm>
#include <limits>

#include "punctual/mesh/admission/listening_reserve.hpp"
#include "punctual/mesh/forward/holding.hpp"
#include "punctual/mesh/routers/punctual/home.hpp"
#include "punctual/mesh/routers/punctual/path.hpp"
#include "punctual/mesh/routers/punctual/shedding.hpp"
#include "punctual/mesh/routers/punctual/strain.hpp"

namespace punctual::mesh {
namespace {

/// No message's turn is further off than this, so that long deadlines are not starved.
constexpr Duration longest_turn = 150ms;
constexpr Duration command_head_start = 150ms;

/// A message is given up when its time left is under this share of the quickest path's mean.
constexpr double hopeless_share = 0.7;
constexpr double spare_hopeless_share = 1;
constexpr Duration short_time = 35ms;
/// On a longer path to another gateway, time is short below this many times the path's mean.
constexpr double short_means = 3;
constexpr double down_hop_ms = 4;
/// In a crowd, a command that nothing was promised for goes on only if it has this much for each hop.
constexpr double crowded_down_hop_ms = 7;
constexpr double last_hop_ms = 1.5;

/// A node must be listening when a command comes, so it puts readings off by claiming extra tries: a valve always,
/// and a relay for each command a second that it carries.
constexpr double valve_toll = 4;
constexpr double command_toll = 0.5;
constexpr Duration command_memory = 3s;
/// The few ways out of a lost gateway's cell are its valves' ways in too, and the quickest way pays no toll. So there a
/// relay's waste counts once more for each command a second, up to this many.
constexpr double most_weighed_commands = 3;
/// A forecast is too long by about this: a retry takes whichever way is best, and the way down is weighted against
/// fades.
constexpr double leniency = 1.3;
/// An offer stands for seconds, and a fade costs a command far more than a failed try.
constexpr double down_outage_weight = 6;
constexpr double least_chance = 0.02;
constexpr double uncrowded_chance = 0.8;

constexpr double fill_gain = 0.14;
constexpr double mean_gain = 0.22;
constexpr double queue_ms_per_message = 0.8;
constexpr Duration hearsay_memory = 5s;
constexpr Duration alarm_word_life = 3s;
constexpr Duration waste_memory = 250ms;
/// Above this waste, a path that is too slow is called busy.
constexpr double busy_waste = 0.1;
/// Above this waste, air matters more than a quick receipt.
constexpr double crowded_waste = 0.01;
/// A node that is busy for 60% of its time then sheds as one that wastes all of it.
constexpr double reserve_weight = 10;
constexpr double usual_waste_gain = 0.03;

/// The default router. It sends each try along the path that costs the least air, holds messages back to fill frames,
/// and sheds flows by priority before the air is overloaded. docs/routing.md has the reasons.
class PunctualRouter final : public Router {
public:
    PunctualRouter() : wasted_ms_(waste_memory), commands_(command_memory) {}

    [[nodiscard]] Instant turn(Instant now, const Message& message) const override {
        // Readings of low priority give way at their sources. Nothing sheds commands, so they give way in the queue.
        const int head_starts = message.goes_down() ? 1 + lowest_priority - message.priority : 0;
        return std::min(message.expires, now + longest_turn) - head_starts * command_head_start;
    }

    void on_arrival(Instant now, const Message& message, bool own) override {
        reserve_.on_message(now, message);
        if (message.goes_down()) return commands_.add(now, 1);
        if (message.has_deadline()) strain_.on_reading();
        holding_.on_arrival(now, message, own);
        if (std::exchange(arrived_at_, now) != now) ++arrivals_;
    }

    void on_forwarded(std::size_t messages) override {
        fill_ += fill_gain * (static_cast<double>(messages) - fill_);
        merged_ += fill_gain * (std::max(1, std::exchange(arrivals_, 0)) - merged_);
    }
    void on_late(std::size_t readings) override { strain_.on_late(readings); }
    void on_received(Instant now, Duration time) override { reserve_.on_received(now, time); }
    void on_sent(Instant now, Duration time) override { reserve_.on_sent(now, time); }
    void on_delivered(Instant now, const Message& command) override { reserve_.on_message(now, command); }
    void on_wasted(Instant now, Duration time) override { wasted_ms_.add(now, to_ms(time)); }
    Instant hold_until(const Outlook& outlook) override {
        if (const Instant until = reserve_.paused_until(outlook.now, outlook.queue); until > outlook.now) return until;
        return holding_.release(outlook, mean_ms_, is_crowded() || congestion_.in_alarm(outlook.now));
    }
    [[nodiscard]] bool is_crowded() const override { return usual_waste_ >= crowded_waste; }

    const Way* choose(const Outlook& outlook, const Queued& item) override {
        const bool up = outlook.direction == Direction::up;
        const bool spare = item.message.is_spare();
        if (spare && !congestion_.has_room()) return nullptr;
        if (spare || item.message.has_deadline()) {
            const double hop_ms = spare && is_crowded() ? crowded_down_hop_ms : down_hop_ms;
            double quickest_ms = std::numeric_limits<double>::max();
            for (const Way& way : outlook.ways) {
                // The mean of a way down is weighted against fades, and says little of how quick it can be.
                quickest_ms = std::min(quickest_ms, up ? path_beyond(way).mean_ms : hop_ms * way.advert.hops);
            }
            const Duration least =
                from_ms((spare ? spare_hopeless_share : hopeless_share) * quickest_ms + last_hop_ms) +
                (up ? wired_time / 2 : 0ms);
            if (item.message.expires - outlook.now < least) return nullptr;
        }
        const double messages = up ? load_to_price(outlook.queue.size(), item.message.expires - item.arrived) : 1;
        return cheapest(outlook, messages, [&](const LinkEstimate& link) { return link.chance(outlook.now); }).way;
    }

    RouterState summarise(const Outlook& outlook) override {
        if (outlook.direction == Direction::down) {
            const Choice usual = usual_choice(outlook, 1);
            return encode(path_through(*usual.way, usual.chance, 1));
        }
        const Choice best = cheapest(outlook, fill_, [&](const LinkEstimate& link) {
            return link.signal_chance(outlook.now) * link.free_chance();
        });
        // A node that sends one frame for every m that it gets adds 1 / m^2 of a frame for one more.
        Path path = path_through(*best.way, best.chance, merged_ * merged_);
        const std::size_t backlog = outlook.queue.size() - std::min(outlook.queue.size(), most_messages);
        path.mean_ms += queue_ms_per_message * static_cast<double>(backlog);
        const double commands = 1000 * commands_.at(outlook.now);
        path.extra_tries += outlook.is_valve ? valve_toll : std::min(valve_toll, command_toll * commands);
        follow_home(outlook);
        const Path ahead = latest_word(outlook);
        const double weight = strain_.weight(outlook.now, congestion_.in_alarm(outlook.now)) *
                              (home_.is_evacuated() ? 1 + std::min(commands, most_weighed_commands) : 1);
        path.waste = ahead.waste + wasted_ms_.at(outlook.now) * weight + reserve_weight * reserve_.excess(outlook.now);
        usual_waste_ += usual_waste_gain * (path.waste - usual_waste_);
        mean_ms_ += mean_gain * (path.mean_ms - mean_ms_);
        path.alarm = outlook.now < own_alarm_until_ || hears_of_alarm(outlook);
        if (path.alarm) congestion_.on_alarm(outlook.now);
        congestion_.observe(outlook.now, path.waste, ahead.overloaded);
        path.overloaded = congestion_.overloaded();
        return encode(path);
    }

    PathReport assess(const Outlook& outlook, const FlowSpec& flow) override {
        const bool up = outlook.direction == Direction::up;
        const Choice usual = usual_choice(outlook, up ? load_to_price(1, flow.deadline) : 1);
        const Delay delay = delay_through(*usual.way, usual.chance, flow.payload_bytes);
        PathReport report{.bound = gamma_bound(delay, flow.q),
                          .chebyshev_bound = chebyshev_bound(delay.moments, flow.q)};
        const Duration time = scaled(flow.deadline - (up ? wired_time : 0ms), leniency);
        if (outlook.offered && outlook.offered->pace < flow.period * 3 / 4)
            own_alarm_until_ = outlook.now + alarm_word_life;
        if (outlook.offered &&
            shedding_.is_shed(outlook.now, {flow, outlook.offered->pace, outlook.offered->spare, *report.bound,
                                            congestion_, home_.is_away(), home_.is_evacuated()})) {
            report.verdict = Verdict::shed;
        } else if (report.bound > time) {
            const bool weak =
                std::ranges::all_of(outlook.ways, [](const Way& way) { return way.next->link.outage() > 0.1; });
            const bool busy = path_beyond(outlook.ways.front()).waste > busy_waste;
            report.verdict = weak ? Verdict::weak_link : busy ? Verdict::busy_relay : Verdict::path_too_slow;
        }
        return report;
    }

private:
    struct Choice {
        const Way* way = nullptr;
        double chance = 1;
    };

    /// A full frame gains nothing by sharing, so its cheapest way is its quickest. A message with little time is priced
    /// as one while air is plentiful, and out of a lost gateway's cell, where all meet on a few relays anyway.
    [[nodiscard]] double load_to_price(std::size_t messages, Duration time) const {
        const bool hurries = (time < short_time && congestion_.has_room()) ||
                             (home_.is_evacuated() && to_ms(time) < short_means * mean_ms_);
        return static_cast<double>(hurries ? most_messages : messages);
    }

    static bool is_gateway(const Outlook& outlook, const Way& way) {
        return outlook.direction == Direction::up && way.advert.rank == 0;
    }

    /// How a sender shares out the gateway radios among its ways with their other senders.
    class GatewayRadios {
    public:
        explicit GatewayRadios(const Outlook& outlook) {
            for (const Way& way : outlook.ways) {
                if (!is_gateway(outlook, way)) continue;
                clearest_ = std::max(clearest_, way.next->link.clearness());
                freest_ = std::max(freest_, way.next->link.free_chance());
            }
        }

        /// Senders that can't hear each other end up on different radios, if each favours its clearest. And where even
        /// the best radio is crowded, a try there spoils others', so small frames go to relays that fill theirs.
        [[nodiscard]] double favour(const LinkEstimate& radio) const {
            const double share = radio.clearness() / clearest_ * std::min(1.0, freest_ / uncrowded_chance);
            return share * share;
        }

    private:
        double clearest_ = least_chance;
        double freest_ = least_chance;
    };

    template <class Chance>
    static Choice cheapest(const Outlook& outlook, double messages, Chance chance_of) {
        const GatewayRadios radios(outlook);
        Choice best;
        double least = std::numeric_limits<double>::max();
        for (const Way& way : outlook.ways) {
            const double beyond = cost_beyond(way, outlook.direction, messages);
            if (beyond + cost_of_hop(1, outlook.direction, messages) >= least) continue;
            const double chance = chance_of(way.next->link);
            const double favour = is_gateway(outlook, way) ? radios.favour(way.next->link) : 1;
            if (const double cost = beyond + cost_of_hop(chance * favour, outlook.direction, messages); cost < least) {
                least = cost;
                best = {&way, std::max(chance, least_chance)};
            }
        }
        return best;
    }

    static bool hears_of_alarm(const Outlook& outlook) {
        return std::ranges::any_of(outlook.ways, [&](const Way& way) {
            return !way.detour && outlook.now - way.next->heard_at < alarm_word_life && path_beyond(way).alarm;
        });
    }

    void follow_home(const Outlook& outlook) {
        const Advert& parent = outlook.ways.front().advert;
        if (outlook.gateway_died) home_.on_death();
        if (!home_.follow(outlook.now, parent.pulse.gateway, parent.hops + 1)) return;
        strain_ = {};
        congestion_.forget();
        shedding_.on_better_path(outlook.now);
    }

    /// The cheapest way is often the one whose word is oldest, so the waste ahead is taken from the latest word.
    static Path latest_word(const Outlook& outlook) {
        const Way& way = *std::ranges::max_element(outlook.ways, {},
                                                   [](const Way& w) { return std::pair(!w.detour, w.next->heard_at); });
        // What was said long ago must not keep a flow shed.
        Path path = path_beyond(way);
        path.waste /= 1 + to_ms(outlook.now - way.next->heard_at) / to_ms(hearsay_memory);
        return path;
    }

    /// The best way in the long run, whatever fades there are now.
    static Choice usual_choice(const Outlook& outlook, double messages) {
        const double weight = outlook.direction == Direction::down ? down_outage_weight : 1;
        return cheapest(outlook, messages, [&](const LinkEstimate& link) {
            return link.hoped_free_chance() / (1 + weight * link.outage());
        });
    }

    Holding holding_;
    ListeningReserve reserve_;
    Home home_;
    Congestion congestion_;
    Shedding shedding_;
    Strain strain_;
    FadingRate wasted_ms_;
    FadingRate commands_;
    double usual_waste_ = 0;  ///< Of the path up, over seconds.
    double merged_ = 1;       ///< Frames and own messages that go up in one frame.
    int arrivals_ = 0;        ///< Those since the last.
    Instant arrived_at_;
    Instant own_alarm_until_ = Instant::min();
    double fill_ = 1;     ///< Messages in a frame that goes up.
    double mean_ms_ = 0;  ///< Of the path up, smoothed.
};

}  // namespace

std::unique_ptr<Router> make_punctual_router() { return std::make_unique<PunctualRouter>(); }

}  // namespace punctual::mesh
