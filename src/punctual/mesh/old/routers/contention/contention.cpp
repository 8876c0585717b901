#include <algorithm>
#include <limits>
#include <utility>

#include "punctual/mesh/old/routers/contention/funnel.hpp"
#include "punctual/mesh/old/routers/gated.hpp"
#include "punctual/mesh/old/routers/path.hpp"

namespace punctual::mesh::old {
namespace {

using funnel::Path;
using funnel::path_beyond;

/// With less time than this, on a path with less waste than this, a message takes the quickest way.
constexpr Duration short_time = 35ms;
constexpr double roomy_waste = 0.186;

/// A node must be listening when a command comes, so it puts readings off by claiming extra tries: a valve always,
/// and a relay for each command a second that it carries.
constexpr double valve_toll = 4;
constexpr double command_toll = 0.5;
constexpr Duration command_memory = 3s;
/// What a share of its time over its listening reserve adds to a node's waste.
constexpr double reserve_weight = 2;

constexpr double least_chance = 0.02;
/// A gateway's radio is crowded if fewer tries than this find it free.
constexpr double uncrowded_chance = 0.8;

constexpr double fill_gain = 0.14;
constexpr double mean_gain = 0.22;
constexpr double queue_ms_per_message = 0.8;
constexpr Duration hearsay_memory = 5s;
constexpr Duration waste_memory = 250ms;
/// A level that nothing feeds falls by more than a priority in this time.
constexpr Duration level_life = 2s;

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

template <class Chance>
Choice cheapest(std::span<const Way> ways, double messages, Chance chance_of) {
    const GatewayRadios radios(ways);
    Choice best;
    double least = std::numeric_limits<double>::max();
    for (const Way& way : ways) {
        const double beyond = funnel::cost_beyond(way, messages);
        if (beyond + funnel::cost_of_hop(1, messages) >= least) continue;
        const double chance = chance_of(way.next->link);
        const double favour = is_gateway(way) ? radios.favour(way.next->link) : 1;
        if (const double cost = beyond + funnel::cost_of_hop(chance * favour, messages); cost < least) {
            least = cost;
            best = {&way, std::max(chance, least_chance)};
        }
    }
    return best;
}

const Way& last_heard(const Outlook& outlook) {
    return *std::ranges::max_element(outlook.ways, {},
                                     [](const Way& way) { return std::pair(!way.detour, way.next->heard_at); });
}

/// The cheapest way is often the one whose word is oldest, so the waste ahead is taken from the latest word.
double waste_ahead(const Outlook& outlook) {
    const Way& way = last_heard(outlook);
    if (way.next->heard_at == Instant::min()) return 0;
    return path_beyond(way).waste / (1 + to_ms(outlook.now - way.next->heard_at) / to_ms(hearsay_memory));
}

/// Every frame contends, on the whole band. Each try goes along the path that costs the least air.
class ContentionRouter final : public GatedRouter {
public:
    ContentionRouter() { gate().heed_jams(); }

    void on_arrival(Instant now, const Message& message, bool own) override {
        GatedRouter::on_arrival(now, message, own);
        if (message.goes_down()) return commands_.add(now, 1);
        if (std::exchange(arrived_at_, now) != now) ++arrivals_;
    }

    void on_sent(Instant now, Duration time) override {
        GatedRouter::on_sent(now, time);
        if (load_ == 0) return;
        fill_ += fill_gain * (static_cast<double>(std::exchange(load_, 0)) - fill_);
        merged_ += fill_gain * (std::max(1, std::exchange(arrivals_, 0)) - merged_);
    }

    void on_wasted(Instant now, Duration time) override {
        GatedRouter::on_wasted(now, time);
        wasted_ms_.add(now, to_ms(time));
    }

private:
    [[nodiscard]] Duration time_needed(const Outlook& outlook) const override {
        return need_by_contention(mean_ms_, outlook.ways.front().advert.hops + 1);
    }

    /// Frames may all go another way than the best by rank, whose word is then never renewed.
    [[nodiscard]] const Neighbour& leader(const Outlook& outlook) const override {
        const Neighbour& best = *outlook.ways.front().next;
        const Neighbour& latest = *last_heard(outlook).next;
        const bool outdated =
            best.heard_at + level_life < latest.heard_at && latest.advert.state[2] < best.advert.state[2];
        return outdated ? latest : best;
    }

    [[nodiscard]] Duration bound_up(const Way& way, const Message& message) const override {
        return bound_beyond(way, path_beyond(way).mean_ms, message.payload.size()) + wired_time;
    }

    const Way* choose_up(const Outlook& outlook, const Queued& item) override {
        const Message& message = item.message;
        if (item.tries == 0) load_ = std::min(outlook.queue.size(), most_messages);
        const double messages = load_to_price(outlook.queue.size(), message.expires - item.arrived);
        const auto chance_now = [&](const LinkEstimate& link) { return link.chance(outlook.now); };
        return cheapest(outlook.ways, messages, chance_now).way;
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
        path.waste =
            waste_ahead(outlook) + wasted_ms_.at(outlook.now) + reserve_weight * gate().reserve().excess(outlook.now);
        waste_ = path.waste;
        mean_ms_ += mean_gain * (path.mean_ms - mean_ms_);
        return funnel::encode(path);
    }

    /// By the best way in the long run, whatever fades there are now.
    [[nodiscard]] PathReport forecast_up(const Outlook& outlook, const FlowSpec& flow) const override {
        const Choice usual = cheapest(outlook.ways, load_to_price(1, flow.deadline), [](const LinkEstimate& link) {
            return link.hoped_free_chance() / (1 + link.outage());
        });
        const Delay delay =
            delay_through(*usual.way, usual.chance, path_beyond(*usual.way).mean_ms, flow.payload_bytes);
        return {.bound = gamma_bound(delay, flow.q) + wired_time,
                .chebyshev_bound = chebyshev_bound(delay.moments, flow.q) + wired_time};
    }

    /// A full frame gains nothing by sharing, so its cheapest way is its quickest. A message with little time is priced
    /// as one while air is plentiful.
    [[nodiscard]] double load_to_price(std::size_t messages, Duration time) const {
        return static_cast<double>(time < short_time && waste_ < roomy_waste ? most_messages : messages);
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
};

}  // namespace

std::unique_ptr<Router> make_contention_router() { return std::make_unique<ContentionRouter>(); }

}  // namespace punctual::mesh::old
