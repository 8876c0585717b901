#include "punctual/mesh/routers/backbone/upward.hpp"
#include "punctual/mesh/routers/gated.hpp"

namespace punctual::mesh {
namespace {

/// Readings go up the backbone, and contend where they must. docs/routing.md has the reasons.
class BackboneRouter final : public GatedRouter {
public:
    [[nodiscard]] bool plans() const override { return true; }

    Instant hold_until(const Outlook& outlook) override {
        if (outlook.place.departure == never) return GatedRouter::hold_until(outlook);
        return upward::should_spill(outlook) ? gate().reserve().paused_until(outlook.now, outlook.queue) : never;
    }

private:
    [[nodiscard]] Duration time_needed(const Outlook& outlook) const override { return upward::time_needed(outlook); }
    [[nodiscard]] Duration bound_up(const Way& way, const Message& /*message*/) const override {
        return upward::bound_from(way);
    }
    const Way* choose_up(const Outlook& outlook, const Queued& item) override { return upward::choose(outlook, item); }
    RouterState summarise_up(const Outlook& outlook) override { return upward::summarise(outlook); }
    [[nodiscard]] PathReport forecast_up(const Outlook& outlook, const FlowSpec& flow) const override {
        return upward::forecast(outlook, flow);
    }
};

}  // namespace

std::unique_ptr<Router> make_backbone_router() { return std::make_unique<BackboneRouter>(); }

}  // namespace punctual::mesh
