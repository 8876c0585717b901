#include "punctual/page/loads.hpp"

#include <algorithm>

namespace punctual::page {
namespace {

double amount_at(const std::unordered_map<Address, double>& amounts, Address device) {
    const auto found = amounts.find(device);
    return found == amounts.end() ? 0 : found->second;
}

}  // namespace

Loads::Loads(const Board& board, const Routes& routes, Board::Step step) : board_(board), routes_(routes), step_(step) {
    for (const DeviceEntry& device : board.directory().devices) {
        if (device.role == Role::gateway) gateways_.insert(device.address);
    }
}

void Loads::add(Address device, std::uint8_t hops, double per_second) {
    const std::vector<Address> way = routes_.way_up(device);
    add_along(way, per_second);
    // A device that states no first hop has no path.
    if (way.size() == 1 || gateways_.contains(way.back())) return;
    short_of_a_gateway_ += per_second;
    if (hops == way.size()) return;  // The one hop that is missing leads to a gateway.
    short_of_a_relay_ += per_second;
    ending_at_[way.back()] += per_second;
}

void Loads::add_along(const std::vector<Address>& way, double per_second) {
    for (const Address hop : way) known_[hop] += per_second;
}

void Loads::add_unrouted(Address device, double per_second) {
    unrouted_.insert(device);
    known_[device] += per_second;
    short_of_a_gateway_ += per_second;
    short_of_a_relay_ += per_second;
    ending_at_[device] += per_second;
}

double Loads::known(const DeviceEntry& device) const {
    return board_.load(device.address, step_).value_or(amount_at(known_, device.address));
}

double Loads::untraced(const DeviceEntry& device) const {
    if (device.role == Role::gateway) return board_.load(device.address, step_) ? 0 : short_of_a_gateway_;
    return std::max(0.0, short_of_a_relay_ - amount_at(ending_at_, routes_.way_up(device.address).back()));
}

}  // namespace punctual::page
