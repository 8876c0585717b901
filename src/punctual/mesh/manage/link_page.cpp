#include "punctual/mesh/manage/link_page.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh {
namespace {

/// In one answer. A node with all its neighbours takes about 20 us, for which the gateway's readings wait.
constexpr std::size_t most_nodes = 16;

std::uint32_t digest_of(const auto&... numbers) {
    std::size_t hash = 1;
    (boost::hash_combine(hash, numbers), ...);
    return static_cast<std::uint32_t>(hash);
}

std::int64_t ticks(std::optional<NetworkTime> at) { return at ? at->time_since_epoch().count() : 0; }

/// What a gateway knows of one node.
class Node {
public:
    Node(Instant now, Address address, const PlantView& view, const ReportLog& log)
        : now_(view.time.mapping.to_network(now)),
          address_(address),
          view_(view),
          log_(log.of(address)),
          part_(view.deployment.find(address)),
          parent_(view.deployment.parent_at(address, view.cycle_at(now))) {
        while (const RadioReport* radio = view.survey.find({address, static_cast<std::uint8_t>(radios_.size())}))
            radios_.push_back(radio);
        using enum wire::PlanState;
        if (part_ != nullptr) plan_ = view.is_ready(address) || view.holds(*part_) ? confirmed : unconfirmed;
    }

    [[nodiscard]] wire::LinkDigests digests() const {
        // A sum, since gateways may have had the reports in different orders.
        std::uint64_t sum = 0;
        for (const RadioReport* radio : radios_) {
            for (const LinkReport& link : radio->links)
                sum += digest_of(number(link.from), link.best, link.delivery, link.below);
        }
        for (const NodeLog::Measurement& measurement : log_.measurements) sum += ticks(measurement.at);
        return {digest_of(sum),
                digest_of(number(plan_), part_ != nullptr ? part_->version : 0, number(parent_.value_or(broadcast)),
                          log_.joins, ticks(log_.reported_at), ticks(log_.noise_at), ticks(log_.losses_at))};
    }

    [[nodiscard]] wire::NodeLinks without_neighbours() const {
        wire::NodeLinks links{.node = address_,
                              .digests = digests(),
                              .plan = plan_,
                              .joins = log_.joins,
                              .join_age = age(log_.joined_at),
                              .report_age = age(log_.reported_at),
                              .noise_age = age(log_.noise_at)};
        if (!radios_.empty() && radios_.front()->noise)
            links.noise = levels(from_report(*radios_.front()->noise, view_.hardware));
        for (const auto& [neighbour, since] : log_.losses) links.lost.push_back({neighbour, age(since).value()});
        add_ways(links);
        return links;
    }

    /// Each as the radio heard it that heard it best.
    [[nodiscard]] std::vector<wire::HeardNeighbour> neighbours() const {
        std::vector<const LinkReport*> all;
        for (const RadioReport* radio : radios_) {
            for (const LinkReport& link : radio->links) all.push_back(&link);
        }
        std::ranges::stable_sort(all, {}, [](const LinkReport* link) { return std::pair(link->from, -link->best); });
        std::vector<wire::HeardNeighbour> heard;
        for (const LinkReport* report : all) {
            if (!heard.empty() && heard.back().neighbour == report->from) continue;
            const HeardLink link = from_report(*report, view_.hardware);
            heard.push_back({link.from, age(log_.measured_at(link.from)),
                             static_cast<std::uint8_t>(std::lround(100 * link.delivery)), levels(link.signal_dbm)});
        }
        return heard;
    }

private:
    [[nodiscard]] std::optional<Duration> age(std::optional<NetworkTime> at) const {
        return at ? std::optional(std::max(now_ - *at, 0us)) : std::nullopt;
    }

    [[nodiscard]] wire::ChannelLevels levels(const ByChannel<float>& dbm) const {
        ByChannel<std::uint8_t> below;
        for (const Channel channel : view_.hardware.channels)
            below[channel] = static_cast<std::uint8_t>(std::lround(std::clamp(-dbm[channel], 1.F, 255.F)));
        return {below.values.begin(), below.values.end()};
    }

    void add_ways(wire::NodeLinks& links) const {
        if (parent_) links.ways_up.push_back(*parent_);
        if (part_ == nullptr) return;
        const std::optional<NodePlan> plan = decode_plan(part_->assignment.plan, address_, most_radios, view_.hardware);
        if (!plan) return;
        for (const Link& link : plan->links) {
            if (parent_ && link.use != Link::Use::down && std::ranges::count(links.ways_up, link.neighbour) == 0)
                links.ways_up.push_back(link.neighbour);
        }
        for (const CommandRoute& route : plan->routes) links.ways_down.push_back({route.flow, route.way.next});
    }

    NetworkTime now_;
    Address address_;
    const PlantView& view_;
    const NodeLog& log_;
    const Part* part_;
    std::optional<Address> parent_;
    wire::PlanState plan_ = wire::PlanState::none;
    std::vector<const RadioReport*> radios_;
};

}  // namespace

wire::LinkPage link_page(Instant now, const wire::LinksWanted& wanted, const PlantView& view, const ReportLog& log) {
    constexpr std::size_t size = wire::LinksWanted::page_size;
    const auto page_of = [](Address node) { return static_cast<std::uint16_t>(number(node) / size); };
    const auto first = std::ranges::lower_bound(view.lists.nodes, wanted.page, {}, page_of);
    const auto last = std::ranges::upper_bound(view.lists.nodes, wanted.page, {}, page_of);
    wire::LinkPage page{.has_survey = true, .is_serving = view.is_ready(view.self), .page = wanted.page};
    if (last != view.lists.nodes.end()) page.next = page_of(*last);
    for (const Address address : std::span(first, last)) {
        const std::size_t place = number(address) % size;
        const wire::LinkDigests known = place < wanted.known.size() ? wanted.known[place] : wire::LinkDigests{};
        const Node node(now, address, view, log);
        if (node.digests() == known) continue;
        page.has_more = page.nodes.size() == most_nodes;
        if (page.has_more) break;
        wire::NodeLinks& links = page.nodes.emplace_back(node.without_neighbours());
        if (links.digests.neighbours != known.neighbours) links.neighbours = node.neighbours();
    }
    return page;
}

}  // namespace punctual::mesh
