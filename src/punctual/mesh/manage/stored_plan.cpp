#include "punctual/mesh/manage/stored_plan.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/wire/tagged.hpp"

namespace punctual::mesh {
namespace {

/// About 8 KiB, with their standby parts.
constexpr int nodes_per_plan_page = 8;
/// The survey's pages come before these.
constexpr std::uint16_t first_plan_page = 0x8000;
constexpr std::uint16_t head_page = first_plan_page - 1;
/// Confirmations keep coming for minutes after a plan, and each page costs a sync.
constexpr Duration other_page_gap = 500ms;
/// Devices follow a change of rate that is so small without parting from each other.
constexpr std::int64_t rate_tolerance_ppb = 2000;
constexpr double ppb = 1e-9;

/// Parts are in the air's format.
std::string plan_format() { return fmt::format("plan 1, air {}", air_version); }

std::uint16_t plan_page_of(Address node) { return number(node) / nodes_per_plan_page; }

Tag digest_in_force(const Deployment& deployment) {
    std::vector<PlanVersion> versions;
    for (const Region& region : deployment.layout().regions) {
        for (const Address node : region.members.nodes()) {
            const Part* part = deployment.find(node);
            versions.push_back(part != nullptr ? part->version : 0);
        }
    }
    return CmacKey(deployment.layout().hop_key.key).tag(encoded(versions));
}

bool has_all_parts(const Deployment& deployment, const Change& change) {
    return std::ranges::all_of(change.regions, [&](const Region& region) {
        return std::ranges::all_of(region.members.nodes(),
                                   [&](Address node) { return deployment.find(region.planned, node) != nullptr; });
    });
}

}  // namespace

void StoredPlan::on_page(ByteView bytes) {
    std::optional<Page> page = tagged::decode<Page>(bytes);
    if (page && page->format == plan_format()) found_.push_back(std::move(*page));
}

Layout StoredPlan::wrap_keys(Layout layout, Epoch epoch) const {
    const CmacKey secret(view_.host.keys().secret_of(view_.self));
    std::uint64_t place = 0;
    const auto wrap = [&](Key& key) {
        const Key pad = secret.digest(encoded(std::vector<std::uint64_t>{'s', number(epoch), layout.version, place++}));
        std::ranges::transform(key, pad, key.begin(), std::bit_xor<>());
    };
    wrap(layout.hop_key.key);
    for (Change& change : layout.changes) wrap(change.hop_key.key);
    return layout;
}

std::optional<PastEpoch> StoredPlan::assemble() {
    const auto first = std::ranges::find_if(found_, [](const Page& page) { return page.head.has_value(); });
    if (first == found_.end()) return std::nullopt;
    const Epoch epoch = first->epoch;
    const Head head = *first->head;
    std::erase_if(found_, [&](const Page& page) { return page.epoch != epoch; });
    PlanUpdate stored{wrap_keys(head.layout, epoch)};
    for (Page& page : found_) std::ranges::move(std::exchange(page.parts, {}), std::back_inserter(stored.parts));
    Deployment all;
    all.merge(stored);
    if (digest_in_force(all) != head.digest) return std::nullopt;
    std::erase_if(stored.layout.changes, [&](const Change& change) { return !has_all_parts(all, change); });
    recalled_.merge(stored);
    recalled_epoch_ = epoch;
    return PastEpoch{epoch, stored.layout.hop_key.key, 1 + static_cast<double>(head.rate_ppb) * ppb};
}

StoredPlan::Recalled StoredPlan::take_recalled(Instant now) {
    const std::vector<Page> pages = std::exchange(found_, {});
    const Deployment deployment = std::exchange(recalled_, {});
    if (std::exchange(recalled_epoch_, std::nullopt) != view_.time.epoch) return {};
    Recalled recalled{deployment.whole()};
    for (const Page& page : pages) {
        for (Holding holding : page.holdings) {
            // Its confirmation may not have been written. A device that lacks its part asks for it.
            if (const Part* part = deployment.find(holding.device))
                holding.merge(
                    {.device = holding.device, .confirmed = {{part->version, view_.time.mapping.to_network(now)}}});
            recalled.holdings.push_back(std::move(holding));
        }
    }
    return recalled;
}

void StoredPlan::on_update(const PlanUpdate& update) {
    has_new_layout_ = true;
    for (const Part& part : update.parts) pressing_pages_.insert(plan_page_of(part.node));
}

void StoredPlan::on_holding(Address device, bool has_new_challenge) {
    (has_new_challenge ? pressing_pages_ : other_pages_).insert(plan_page_of(device));
}

void StoredPlan::save_nodes(std::uint16_t page) {
    pressing_pages_.erase(page);
    other_pages_.erase(page);
    Page contents{plan_format(), view_.time.epoch};
    for (int place = 0; place < nodes_per_plan_page; ++place) {
        const auto node = static_cast<Address>(page * nodes_per_plan_page + place);
        std::ranges::move(view_.deployment.parts_of(node), std::back_inserter(contents.parts));
        if (view_.holdings.contains(node)) contents.holdings.push_back(view_.holdings.at(node));
    }
    view_.host.store_page(first_plan_page + page, tagged::encoded(contents));
}

bool StoredPlan::save_some(Instant now) {
    const std::int64_t rate_ppb = std::llround((view_.time.mapping.rate - 1) / ppb);
    if (std::exchange(has_new_layout_, false) || std::abs(rate_ppb - saved_rate_ppb_) > rate_tolerance_ppb) {
        saved_rate_ppb_ = rate_ppb;
        const Head head{wrap_keys(view_.deployment.layout(), view_.time.epoch), digest_in_force(view_.deployment),
                        rate_ppb};
        view_.host.store_page(head_page, tagged::encoded(Page{plan_format(), view_.time.epoch, head}));
    } else if (!pressing_pages_.empty()) {
        save_nodes(*pressing_pages_.begin());
    } else if (!other_pages_.empty() && now >= other_page_at_) {
        other_page_at_ = now + other_page_gap;
        save_nodes(*other_pages_.begin());
    } else {
        return false;
    }
    return true;
}

}  // namespace punctual::mesh
