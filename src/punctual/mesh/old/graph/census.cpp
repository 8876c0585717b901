#include "punctual/mesh/old/graph/census.hpp"

#include <algorithm>

namespace punctual::mesh::old {

void Census::set_directory(const Directory& directory) {
    gateways_.clear();
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway) gateways_.insert(device.address);
    }
}

void Census::set_serving(bool serving) {
    serving_ = serving;
    words_.clear();
}

void Census::on_hello(Instant now, Address sender, bool has_way) {
    if (!serving_ && !gateways_.contains(sender)) words_[sender] = {now, has_way};
}

bool Census::is_stranded(Instant since) const {
    const auto asks = [&](const auto& each) { return !each.second.has_way && each.second.at >= since; };
    const auto has_way = [](const auto& each) { return each.second.has_way; };
    return std::ranges::count_if(words_, asks) > std::ranges::count_if(words_, has_way);
}

}  // namespace punctual::mesh::old
