#include "punctual/page/routes.hpp"

#include <algorithm>

namespace punctual::page {

Routes::Routes(const Board& board, Board::Step step) {
    const auto& flows = board.directory().flows;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (const auto via = board.path(i, step).via) first_hops_[flows[i].spec.device] = *via;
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

}  // namespace punctual::page
