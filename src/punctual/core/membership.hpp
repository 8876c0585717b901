#pragma once

#include <set>

#include "punctual/core/directory.hpp"

namespace punctual {

std::set<std::string> gateway_names(const Directory& directory);
/// The one that is being added or removed.
std::optional<Address> changing_gateway(const Directory& directory);
bool is_at_stage(const Directory& directory, GatewayChange::Stage stage);
/// Whether that gateway has been taken off the lists, and is not back.
bool has_left(const Directory& directory, Address gateway);
/// Whether both have the same gateways, at the same stage of any change.
bool same_gateways(const Directory& one, const Directory& other);

/// The list after it has become these channels, in rising order. `first` are those of a list that has never changed.
ChannelList with_channels(const ChannelList& list, std::vector<std::uint8_t> first, std::vector<std::uint8_t> channels);

}  // namespace punctual
