#include "punctual/mesh/old/routers/backbone/lockouts.hpp"
#include "punctual/mesh/old/routers/backbone/upward.hpp"
#include "punctual/mesh/old/routers/gated.hpp"

namespace punctual::mesh::old {
namespace {

/// Readings go up the backbone, and contend where they must. docs/routing.md has the reasons.
class BackboneRouter final : public GatedRouter {
public:
    [[nodiscard]] bool plans() const override { return true; }

    void on_arrival(Instant now, const Message& message, bool own) override {
        GatedRouter::on_arrival(now, message, own);
        lockouts_.on_arrival(now, message);
    }

    Instant hold_until(const Outlook& outlook) override {
        lockouts_.judge(outlook);
        if (outlook.place.departure == never) return GatedRouter::hold_until(outlook);
        return upward::should_spill(outlook) ? gate().reserve().paused_until(outlook.now, outlook.queue) : never;
    }

private:
    [[nodiscard]] Duration time_needed(const Outlook& outlook) const override { return upward::time_needed(outlook); }
    [[nodiscard]] Duration bound_up(const Way& way, const Message& message) const override {
        const Duration told = upward::bound_from(way);
        // What a gateway tells is no wait that a reading could leave.
        if (way.next->advert.hops == 0 || !lockouts_.includes(message.flow)) return told;
        return std::min(told, upward::bound_by_hops(way));
    }
    const Way* choose_up(const Outlook& outlook, const Queued& item) override { return upward::choose(outlook, item); }
    RouterState summarise_up(const Outlook& outlook) override { return upward::summarise(outlook); }
    [[nodiscard]] PathReport forecast_up(const Outlook& outlook, const FlowSpec& flow) const override {
        return upward::forecast(outlook, flow);
    }

    Lockouts lockouts_;
};

}  // namespace

std::unique_ptr<Router> make_backbone_router() { return std::make_unique<BackboneRouter>(); }

}  // namespace punctual::mesh::old
