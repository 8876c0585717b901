#include "punctual/mesh/old/routers/baseline.hpp"
#include "punctual/mesh/old/routers/expected_tries.hpp"

namespace punctual::mesh::old {
namespace {

/// A new parent must save this many transmissions.
constexpr double switch_threshold = 0.5;

/// The one best parent by expected transmissions, and first in, first out, as in CTP (Gnawali et al., SenSys 2009).
/// It has no notion of delay, so every flow with a route fits.
class EtxRouter final : public Baseline {
public:
    [[nodiscard]] Instant turn(Instant now, const Message& /*message*/) const override { return now; }

    const Way* choose(const Outlook& outlook, const Queued& /*item*/) override { return &parent(outlook); }

    RouterState summarise(const Outlook& outlook) override { return {etx_byte(slow_etx(parent(outlook)))}; }

    PathReport assess(const Outlook& /*outlook*/, const FlowSpec& /*flow*/) override { return {}; }

private:
    const Way& parent(const Outlook& outlook) {
        const bool up = outlook.direction == Direction::up;
        const Way& best = *std::ranges::min_element(outlook.ways, {}, [&](const Way& way) {
            const bool stays = up && std::pair(way.next->address, way.next->channel) == parent_;
            return std::pair(way.detour, present_etx(outlook.now, way) - (stays ? switch_threshold : 0));
        });
        if (up) parent_ = {best.next->address, best.next->channel};
        return best;
    }

    std::pair<Address, Channel> parent_{broadcast, 0};
};

}  // namespace

std::unique_ptr<Router> make_etx_router() { return std::make_unique<EtxRouter>(); }

}  // namespace punctual::mesh::old
