#pragma once

#include <set>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Keeps the plans on the gateway's disk. When all gateways have lost power, the devices still run those plans, and the
/// gateways take them up again in place of a new survey (journal/mesh-stored-plans.md).
///
/// One page has the layout, and names the parts in force by a digest. The others have the parts of a few nodes each. So
/// pages that are lost, damaged or not yet written are noticed, and cost only a cold start.
class StoredPlan {
public:
    explicit StoredPlan(const PlantView& view) : view_(view) {}

    /// As the gateway starts. Other kinds of page are ignored.
    void on_page(ByteView bytes);
    /// Call it once the gateway has its keys. Nothing unless those pages hold a whole plan.
    std::optional<PastEpoch> assemble();

    struct Recalled {
        std::vector<PlanUpdate> plans;
        std::vector<Holding> holdings;
    };
    /// What was assembled, if it is of the present epoch. It is given only once.
    Recalled take_recalled(Instant now);

    /// The plans have changed, with these parts.
    void on_update(const PlanUpdate& update);
    /// Without its present challenge, nothing could be sent to the device. Its confirmations are in no hurry.
    void on_holding(Address device, bool has_new_challenge);
    /// Writes one page that has changed, so that no sync gets much longer. False if none was due.
    bool save_some(Instant now);

    struct Head {
        Layout layout;  ///< With its hop keys wrapped.
        Tag digest = 0;
        std::int64_t rate_ppb = 0;  ///< By which network time is faster than this gateway's crystal.

        static auto fields(auto& self) { return std::tie(self.layout, self.digest, self.rate_ppb); }
    };
    struct Page {
        std::string format;
        Epoch epoch{};
        std::optional<Head> head;
        std::vector<Part> parts;
        std::vector<Holding> holdings;

        static auto fields(auto& self) {
            return std::tie(self.format, self.epoch, self.head, self.parts, self.holdings);
        }
    };

private:
    /// Wraps the hop keys, or unwraps them.
    [[nodiscard]] Layout wrap_keys(Layout layout, Epoch epoch) const;
    void save_nodes(std::uint16_t page);

    const PlantView& view_;

    std::vector<Page> found_;
    std::optional<Epoch> recalled_epoch_;
    Deployment recalled_;

    bool has_new_layout_ = false;
    std::int64_t saved_rate_ppb_ = 0;
    std::set<std::uint16_t> pressing_pages_;
    std::set<std::uint16_t> other_pages_;
    Instant other_page_at_ = Instant::min();
};

}  // namespace punctual::mesh
