#pragma once

#include <map>
#include <vector>

#include "punctual/page/board.hpp"

namespace punctual::page {

/// Each device's preferred first hop towards a gateway at one step, as its flows state it. None is a lost gateway.
class Routes {
public:
    Routes(const Board& board, Board::Step step);

    [[nodiscard]] const std::map<Address, Address>& first_hops() const { return first_hops_; }
    /// From `device` itself on, as far as it is known. Reports of different ages may form a loop, which ends it.
    [[nodiscard]] std::vector<Address> way_up(Address device) const;

private:
    std::map<Address, Address> first_hops_;
};

}  // namespace punctual::page
