#include "punctual/page/routes.hpp"

#include <algorithm>

namespace punctual::page {

Routes::Routes(const Board& board, Board::Step step) : plan_(board.survey().at(board.end_of(step))) {
    const auto& flows = board.directory().flows;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (const auto via = board.path(i, step).via) first_hops_[flows[i].spec.device] = *via;
    }
    for (const auto& [device, stated] : plan_) {
        if (!stated->links.ways_up.empty() && board.is_listed(device, step))
            first_hops_[device] = stated->links.ways_up.front();
    }
    for (const DeviceEntry& device : board.directory().devices) {
        if (device.role != Role::gateway || !board.is_listed(device.address, step)) continue;
        if (const Spell* spell = board.spell(device.address, step); spell == nullptr || !spell->lost())
            gateways_.push_back(device.address);
    }
    // A device that has not found another way, or has not been heard since, still states its old one.
    for (const auto& [gateway, spells] : board.spells()) {
        const Spell* spell = board.spell(gateway, step);
        if (spell == nullptr || !spell->lost()) continue;
        std::erase_if(first_hops_, [&](const auto& hop) { return hop.second == spell->gateway; });
    }
}

std::vector<Address> Routes::way_up(Address device) const {
    std::vector<Address> way{device};
    for (auto hop = first_hops_.find(device); hop != first_hops_.end(); hop = first_hops_.find(hop->second)) {
        if (std::ranges::find(way, hop->second) != way.end()) break;
        way.push_back(hop->second);
    }
    return way;
}

std::vector<Address> Routes::way_down(const FlowSpec& valve) const {
    std::vector<Address> shortest;
    for (const Address gateway : gateways_) {
        std::vector<Address> way = links::way_down(plan_, gateway, valve.id);
        if (way.back() == valve.device && (shortest.empty() || way.size() < shortest.size())) shortest = std::move(way);
    }
    return shortest;
}

std::optional<std::size_t> Routes::hops(const FlowSpec& flow) const {
    const bool down = flow.direction == Direction::down;
    const std::vector<Address> way = down ? way_down(flow) : way_up(flow.device);
    const bool is_whole = !way.empty() && std::ranges::count(gateways_, down ? way.front() : way.back()) > 0;
    return is_whole ? std::optional(way.size() - 1) : std::nullopt;
}

}  // namespace punctual::page
