#include <algorithm>

#include "punctual/mesh/admission/gate.hpp"
#include "punctual/mesh/forward/holding.hpp"
#include "punctual/mesh/knob.hpp"
#include "punctual/mesh/routers/punctual/downward.hpp"
#include "punctual/mesh/routers/punctual/upward.hpp"

namespace punctual::mesh {
namespace {

/// No message's turn is further off than this, so that long deadlines are not starved.
constexpr Duration longest_turn = 150ms;
constexpr Duration command_head_start = 150ms;
/// A forecast is too long by about this: a retry takes whichever way is best, and the way down is weighted against
/// fades.
constexpr double leniency = 1.3;

/// The default router. Readings go up the backbone, and contend where they must. Commands contend. Flows are shed by
/// priority before the air is overloaded. docs/routing.md has the reasons.
class PunctualRouter final : public Router {
public:
    [[nodiscard]] bool plans() const override { return true; }

    [[nodiscard]] Instant turn(Instant now, const Message& message) const override {
        // Where a priority is being shed, what is left of it goes after those that are not.
        const Duration wait = gate_.handicap(message);
        const int head_starts = message.goes_down() ? 1 + lowest_priority - message.priority : 0;
        return std::min(message.expires, now + longest_turn) + wait - head_starts * command_head_start;
    }

    void on_arrival(Instant now, const Message& message, bool own) override {
        gate_.on_message(now, message);
        holding_.on_arrival(now, message, own);
    }
    void on_late(std::size_t readings) override { gate_.on_late(readings); }
    void on_received(Instant now, Duration time) override { gate_.reserve().on_received(now, time); }
    void on_sent(Instant now, Duration time) override { gate_.reserve().on_sent(now, time); }
    void on_delivered(Instant now, const Message& command) override { gate_.on_message(now, command); }
    void on_wasted(Instant now, Duration time) override { gate_.on_wasted(now, time); }
    [[nodiscard]] bool is_crowded() const override { return gate_.is_crowded(); }

    Instant hold_until(const Outlook& outlook) override {
        const Instant paused = gate_.reserve().paused_until(outlook.now, outlook.queue);
        if (outlook.place.departure != never) return upward::should_spill(outlook) ? paused : never;
        if (paused > outlook.now) return paused;
        return holding_.release(outlook, upward::time_needed(outlook), is_crowded());
    }

    const Way* choose(const Outlook& outlook, const Queued& item) override {
        if (item.message.is_spare() && !gate_.has_room(item.message.flow)) return nullptr;
        return outlook.direction == Direction::up ? upward::choose(outlook, item) : downward::choose(outlook, item, is_crowded());
    }

    RouterState summarise(const Outlook& outlook) override {
        if (outlook.direction == Direction::down) return downward::summarise(outlook);
        RouterState state = upward::summarise(outlook);
        gate_.advertise(outlook.now, outlook.ways.front().next, state);
        return state;
    }

    RouterState summarise_end(Instant now) override {
        RouterState state{};
        gate_.advertise(now, nullptr, state);
        return state;
    }

    PathReport assess(const Outlook& outlook, const FlowSpec& flow) override {
        PathReport report = outlook.direction == Direction::up ? upward::forecast(outlook, flow) : downward::forecast(outlook, flow);
        if (KNOB(RAW, 0)) return report;  // DBG
        Offered offered = outlook.offered.value_or(Offered{flow.period});
        const bool speaks_for_itself = outlook.offered && !offered.spare && offered.pace <= from_ms(KNOB(TELL, 300));
        const bool too_slow = !speaks_for_itself && report.bound > scaled(flow.deadline, KNOB(LEN, leniency));
        offered.spare |= too_slow && outlook.offered && KNOB(SLOWSP, 0);
        if (gate_.is_shed(outlook.now, flow, offered, outlook.ways.front().advert.hops + 1, *report.bound)) {
            report.verdict = Verdict::shed;
        } else if (too_slow) {
            const bool weak = std::ranges::all_of(outlook.ways, [](const Way& way) { return way.next->link.outage() > 0.1; });
            report.verdict = weak ? Verdict::weak_link : gate_.is_busy() ? Verdict::busy_relay : Verdict::path_too_slow;
        }
        return report;
    }

private:
    Holding holding_;
    Gate gate_;
};

}  // namespace

std::unique_ptr<Router> make_punctual_router() { return std::make_unique<PunctualRouter>(); }

}  // namespace punctual::mesh
