#pragma once

#include <map>
#include <vector>

#include "punctual/page/board.hpp"

namespace punctual::page {

/// Each device's first hop towards a gateway at one step: its planned parent, or where no plan is known, the one that
/// its flows state. None is a lost gateway.
class Routes {
public:
    Routes(const Board& board, Board::Step step);

    [[nodiscard]] const std::map<Address, Address>& first_hops() const { return first_hops_; }
    /// From `device` itself on, as far as it is known. Reports of different ages may form a loop, which ends it.
    [[nodiscard]] std::vector<Address> way_up(Address device) const;
    /// The plan's route for a valve's commands, from its gateway on. Empty if none is known.
    [[nodiscard]] std::vector<Address> way_down(const FlowSpec& valve) const;
    /// Of the way that the map draws for the flow. Absent unless that is known from end to end.
    [[nodiscard]] std::optional<std::size_t> hops(const FlowSpec& flow) const;

private:
    links::Snapshot plan_;
    std::vector<Address> gateways_;
    std::map<Address, Address> first_hops_;
};

}  // namespace punctual::page
