#include <algorithm>
#include <limits>
#include <utility>

#include "punctual/mesh/knob.hpp"
#include "punctual/mesh/routers/contention/funnel.hpp"
#include "punctual/mesh/routers/gated.hpp"
#include "punctual/mesh/routers/punctual/path.hpp"

namespace punctual::mesh {
namespace {

using funnel::Path;
using funnel::path_beyond;

/// A message is given up when its time left is under this share of the quickest path's mean.
#define hopeless_share KNOB(C_HOPE, 0.7)
#define last_hop_ms KNOB(C_LAST, 4)
#define short_time from_ms(KNOB(C_SHORT, 35))

/// A node must be listening when a command comes, so it puts readings off by claiming extra tries: a valve always,
/// and a relay for each command a second that it carries.
#define valve_toll KNOB(C_VTOLL, 4)
#define command_toll KNOB(C_CTOLL, 0.5)
constexpr Duration command_memory = 3s;
constexpr double least_chance = 0.02;
#define uncrowded_chance KNOB(C_UNCROWD, 0.8)

#define fill_gain KNOB(C_FILLG, 0.14)
#define mean_gain KNOB(C_MEANG, 0.22)
#define queue_ms_per_message KNOB(C_QMS, 0.8)
constexpr Duration hearsay_memory = 5s;
constexpr Duration waste_memory = 250ms;

/// The time that a message keeps for the rest of its way, by the path's mean: enough for about 99 in 100.
#define need_per_mean KNOB(C_NMEAN, 1.8)
#define need_per_root KNOB(C_NROOT, 4.3)
#define need_ms KNOB(C_NMS, 3.5)
/// If a slow path stopped the holding, frames would multiply and slow it further. So no hop counts for more.
#define most_hop_ms KNOB(C_NHOP, 10)

bool is_gateway(const Way& way) { return way.advert.rank == 0; }

/// How a sender shares out the gateway radios among its ways with their other senders.
class GatewayRadios {
public:
    explicit GatewayRadios(std::span<const Way> ways) {
        for (const Way& way : ways) {
            if (!is_gateway(way)) continue;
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

struct Choice {
    const Way* way = nullptr;
    double chance = 1;
};

constexpr auto no_toll = [](const Way& /*way*/, double /*chance*/) { return 0.0; };

template <class Chance, class Toll = decltype(no_toll)>
Choice cheapest(std::span<const Way> ways, double messages, Chance chance_of, Toll toll_ms = no_toll) {
    const GatewayRadios radios(ways);
    Choice best;
    double least = std::numeric_limits<double>::max();
    for (const Way& way : ways) {
        const double beyond = funnel::cost_beyond(way, messages);
        if (beyond + funnel::cost_of_hop(1, messages) >= least) continue;
        const double chance = chance_of(way.next->link);
        const double favour = is_gateway(way) ? radios.favour(way.next->link) : 1;
        const double cost = beyond + funnel::cost_of_hop(chance * favour, messages);
        if (cost >= least) continue;
        if (const double whole = cost + toll_ms(way, std::max(chance, least_chance)); whole < least) {
            least = whole;
            best = {&way, std::max(chance, least_chance)};
        }
    }
    return best;
}

/// The cheapest way is often the one whose word is oldest, so the waste ahead is taken from the latest word.
double waste_ahead(const Outlook& outlook) {
    const Way& way = *std::ranges::max_element(outlook.ways, {},
                                               [](const Way& w) { return std::pair(!w.detour, w.next->heard_at); });
    return path_beyond(way).waste / (1 + to_ms(outlook.now - way.next->heard_at) / to_ms(hearsay_memory));
}

/// Every frame contends, on the whole band. Each try goes along the path that costs the least air.
class ContentionRouter final : public GatedRouter {
public:
    void on_arrival(Instant now, const Message& message, bool own) override {
        GatedRouter::on_arrival(now, message, own);
        if (message.goes_down()) return commands_.add(now, 1);
        if (std::exchange(arrived_at_, now) != now) ++arrivals_;
    }

    void on_sent(Instant now, Duration time) override {
        GatedRouter::on_sent(now, scaled(time, KNOB(C_RES, 1)));
        if (last_relays_) relaying_until_ = now + scaled(time, KNOB(C_RELAY, 0));
        rest_ = scaled(time, KNOB(C_REST, 0));
        if (load_ == 0) return;
        fill_ += fill_gain * (static_cast<double>(std::exchange(load_, 0)) - fill_);
        merged_ += fill_gain * (std::max(1, std::exchange(arrivals_, 0)) - merged_);
    }

    void on_wasted(Instant now, Duration time) override {
        GatedRouter::on_wasted(now, time);
        wasted_ms_.add(now, to_ms(time));
        relaying_until_ = now;
        // The clock's low digits differ from node to node, which is all the randomness that this needs.
        rests_until_ = now + scaled(std::exchange(rest_, {}), std::fmod(to_ms(now - Instant{}) * 37, 1.0));
    }

    Instant hold_until(const Outlook& outlook) override {
        return std::max({GatedRouter::hold_until(outlook), KNOB(C_RELAYT, 0) > 0 ? outlook.now : relaying_until_, rests_until_});
    }

private:
    [[nodiscard]] Duration time_needed(const Outlook& outlook) const override {
        const double mean_ms = std::min(mean_ms_, most_hop_ms * (outlook.ways.front().advert.hops + 1));
        return from_ms(need_per_mean * mean_ms + need_per_root * std::sqrt(mean_ms) + need_ms);
    }

    const Way* choose_up(const Outlook& outlook, const Queued& item) override {
        const Message& message = item.message;
        if (message.is_spare() || message.has_deadline()) {
            double quickest_ms = std::numeric_limits<double>::max();
            for (const Way& way : outlook.ways) quickest_ms = std::min(quickest_ms, path_beyond(way).mean_ms);
            const double least_ms = (message.is_spare() ? 1 : hopeless_share) * quickest_ms + last_hop_ms;
            if (message.expires - outlook.now < from_ms(least_ms)) return nullptr;
        }
        if (item.tries == 0) load_ = std::min(outlook.queue.size(), most_messages);
        const double messages = load_to_price(outlook.queue.size(), message.expires - item.arrived);
        const auto toll_ms = [&](const Way& way, double chance) {
            double toll = way.next->address == item.from ? KNOB(C_BACK, 10) : 0;
            if (way.next->address == last_) toll += outlook.now < relaying_until_ ? KNOB(C_RELAYT, 0) : -KNOB(C_STICK, 0);
            if (message.has_deadline() && KNOB(C_LATE, 0) > 0) {
                const Duration bound = gamma_bound(delay_through(way, chance, path_beyond(way).mean_ms, 5), q_classes.at(message.q_class));
                toll += KNOB(C_LATE, 0) * std::max(0.0, to_ms(outlook.now + bound + wired_time - message.expires));
            }
            return toll;
        };
        const Way* way = cheapest(outlook.ways, messages, [&](const LinkEstimate& link) { return link.chance(outlook.now); }, toll_ms).way;
        last_ = way->next->address;
        last_relays_ = !is_gateway(*way);
        return way;
    }

    RouterState summarise_up(const Outlook& outlook) override {
        const Choice best = cheapest(outlook.ways, fill_, [&](const LinkEstimate& link) {
            return link.signal_chance(outlook.now) * link.free_chance();
        });
        // A node that sends one frame for every m that it gets adds 1 / m^2 of a frame for one more.
        Path path = funnel::path_through(*best.way, best.chance, merged_ * merged_);
        const std::size_t backlog = outlook.queue.size() - std::min(outlook.queue.size(), most_messages);
        path.mean_ms += queue_ms_per_message * static_cast<double>(backlog);
        const double commands = 1000 * commands_.at(outlook.now);
        path.extra_tries += outlook.is_valve ? valve_toll : std::min(valve_toll, command_toll * commands);
        path.waste = waste_ahead(outlook) + wasted_ms_.at(outlook.now) + KNOB(C_RESW, 2) * gate().reserve().excess(outlook.now);
        waste_ = path.waste;
        strain_ += KNOB(C_STRAIN, 0) * std::max(0.0, waste_ - KNOB(C_W0, 0.5)) * std::min(0.1, to_seconds(outlook.now - std::exchange(strained_at_, outlook.now)));
        if (strain_ >= 1) { gate().on_late(static_cast<std::size_t>(strain_)); strain_ -= std::floor(strain_); }
        mean_ms_ += mean_gain * (path.mean_ms - mean_ms_);
        return funnel::encode(path);
    }

    /// By the best way in the long run, whatever fades there are now.
    [[nodiscard]] PathReport forecast_up(const Outlook& outlook, const FlowSpec& flow) const override {
        const Choice usual = cheapest(outlook.ways, load_to_price(1, flow.deadline), [](const LinkEstimate& link) {
            return link.hoped_free_chance() / (1 + link.outage());
        });
        const Delay delay = delay_through(*usual.way, usual.chance, path_beyond(*usual.way).mean_ms, flow.payload_bytes);
        return {.bound = gamma_bound(delay, flow.q) + wired_time, .chebyshev_bound = chebyshev_bound(delay.moments, flow.q) + wired_time};
    }

    /// A full frame gains nothing by sharing, so its cheapest way is its quickest. A message with little time is priced
    /// as one while air is plentiful.
    [[nodiscard]] double load_to_price(std::size_t messages, Duration time) const {
        return static_cast<double>(time < short_time && waste_ < KNOB(C_ROOM, 0.186) ? most_messages : messages);
    }

    FadingRate wasted_ms_{waste_memory};
    FadingRate commands_{command_memory};
    double waste_ = 0;      ///< Of the path up.
    double mean_ms_ = 0;    ///< Of the path up, smoothed.
    std::size_t load_ = 0;  ///< Of the frame that is having its first try.
    double fill_ = 1;       ///< Messages in a frame that goes up.
    double merged_ = 1;     ///< Frames and own messages that go up in one frame.
    int arrivals_ = 0;      ///< Those since the last.
    Instant arrived_at_;
    double strain_ = 0;
    Instant strained_at_;
    Address last_ = broadcast;
    bool last_relays_ = false;
    Instant relaying_until_ = Instant::min();
    Instant rests_until_ = Instant::min();
    Duration rest_{};
};

}  // namespace

std::unique_ptr<Router> make_contention_router() { return std::make_unique<ContentionRouter>(); }

}  // namespace punctual::mesh
