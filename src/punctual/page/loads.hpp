#pragma once

#include <set>
#include <unordered_map>

#include "punctual/page/routes.hpp"

namespace punctual::page {

/// The messages a second at each device at one step: each flow's rate, added along the way that its messages take.
///
/// Where no plan is known, a repeater's first hop is not either, since it has no flow to state one. What goes on from
/// it may then pass any device that is not behind it.
class Loads {
public:
    /// The board and the routes must outlive it.
    Loads(const Board& board, const Routes& routes, Board::Step step);

    /// A flow of this device, whose path has so many hops, or 0 if that is not known.
    void add(Address device, std::uint8_t hops, double per_second);
    /// A flow whose whole way is known.
    void add_along(const std::vector<Address>& way, double per_second);
    /// A flow of a device that has a way up, but has not stated it yet.
    void add_unrouted(Address device, double per_second);

    [[nodiscard]] std::size_t unrouted_devices() const { return unrouted_.size(); }
    [[nodiscard]] double known(const DeviceEntry& device) const;
    /// The most that may pass it besides, by ways that nobody states.
    [[nodiscard]] double untraced(const DeviceEntry& device) const;

private:
    const Board& board_;
    const Routes& routes_;
    Board::Step step_;
    std::set<Address> gateways_;
    std::set<Address> unrouted_;
    std::unordered_map<Address, double> known_;
    double short_of_a_gateway_ = 0;  ///< Of the ways that end before one.
    /// Of those with a relay still to come: in all, and by the device at which they end.
    double short_of_a_relay_ = 0;
    std::unordered_map<Address, double> ending_at_;
};

}  // namespace punctual::page
