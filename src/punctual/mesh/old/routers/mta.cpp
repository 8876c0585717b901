#include "punctual/mesh/frame/short_time.hpp"
#include "punctual/mesh/old/routers/baseline.hpp"
#include "punctual/mesh/old/routers/expected_tries.hpp"
#include "punctual/mesh/old/routers/moments.hpp"

namespace punctual::mesh::old {
namespace {

constexpr double messages_per_frame = 7;
constexpr double least_chance = 0.02;
/// A message that no bound fits waits behind all that have a deadline within this time.
constexpr Duration last_in_line = 500ms;
/// One hop with nobody else on the air. It tells a path that is too long from one that is too busy.
constexpr Moments idle_hop = until_success({3, 1}, 0.95);

/// Multi-timescale adaptation (Liu, Zhang, Xiang, Che and Ju, MobiHoc 2012). A link's time for one frame has a slow
/// mean and variance; the queue is counted as it is now. Among the parents whose Chebyshev bound fits a message's time
/// left, it takes the cheapest. The queue is earliest deadline first. The bound is loose, so a message that none fits
/// is not dropped: it goes last, by the cheapest parent.
/// Its state is the path's ETX, mean delay and deviation.
class MtaRouter final : public Baseline {
public:
    [[nodiscard]] Instant turn(Instant now, const Message& message) const override {
        return message.expires + (message.goes_down() || fits(now, message, path_up_) ? 0ms : last_in_line);
    }

    const Way* choose(const Outlook& outlook, const Queued& item) override {
        return &*std::ranges::min_element(parents(outlook), {}, [&](const Way& way) {
            const Moments delay = path(way, 0, way.next->link.chance(outlook.now));
            return std::pair(!fits(outlook.now, item.message, delay), present_etx(outlook.now, way));
        });
    }

    RouterState summarise(const Outlook& outlook) override {
        const bool up = outlook.direction == Direction::up;
        // An offer of a way down stands for seconds, so it can't follow fades.
        const auto etx = [&](const Way& way) { return up ? fading_etx(outlook.now, way) : slow_etx(way); };
        const Way& best = *std::ranges::min_element(parents(outlook), {}, etx);
        const Moments delay = usual_path(best, outlook.queue.size());
        if (up) path_up_ = delay;
        return {etx_byte(etx(best)), to_byte_time(from_ms(delay.mean)),
                to_byte_time(from_ms(std::sqrt(delay.variance)))};
    }

    PathReport assess(const Outlook& outlook, const FlowSpec& flow) override {
        Duration bound = Duration::max();
        for (const Way& way : parents(outlook)) {
            bound = std::min(bound, chebyshev_bound(usual_path(way, outlook.queue.size()), flow.q));
        }
        const Duration time = flow.deadline - (flow.direction == Direction::up ? wired_time : 0ms);
        PathReport report{.bound = bound, .chebyshev_bound = bound};
        if (bound > time) {
            const Duration idle = chebyshev_bound((outlook.ways.front().advert.hops + 1) * idle_hop, flow.q);
            report.verdict = idle > time ? Verdict::path_too_slow : Verdict::busy_relay;
        }
        return report;
    }

private:
    /// The ways that lead nearer to the goal, or else the best detour.
    static std::span<const Way> parents(const Outlook& outlook) {
        return {outlook.ways.begin(), std::ranges::find(outlook.ways.subspan(1), true, &Way::detour)};
    }

    static bool fits(Instant now, const Message& message, Moments delay) {
        return !message.has_deadline() ||
               now + chebyshev_bound(delay, q_classes.at(message.q_class)) <= message.expires;
    }

    /// The delay through `way` of a message that has `queued` others before it, if a try succeeds with `chance`.
    static Moments path(const Way& way, std::size_t queued, double chance) {
        const LinkEstimate& link = way.next->link;
        const Moments frame = until_success({link.try_ms(), link.try_variance()}, std::max(chance, least_chance));
        const double deviation = to_ms(ByteTime::decode(way.advert.state[2]));
        const Moments beyond{to_ms(ByteTime::decode(way.advert.state[1])), deviation * deviation};
        return (1 + std::floor(static_cast<double>(queued) / messages_per_frame)) * frame + beyond;
    }

    /// Fades are left out, since a message then takes another parent and does not wait.
    static Moments usual_path(const Way& way, std::size_t queued) {
        return path(way, queued, way.next->link.hoped_free_chance());
    }

    Moments path_up_;
};

}  // namespace

std::unique_ptr<Router> make_mta_router() { return std::make_unique<MtaRouter>(); }

}  // namespace punctual::mesh::old
