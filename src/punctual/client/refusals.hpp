#pragma once

#include <string_view>

namespace punctual::client {

/// Whether a `ControllerClient::refusal` is of this client's credential or release, so that waiting would not help.
/// A gateway's words on a credential begin with "this client". Its others are on its own state, as when it has just
/// started and hears too few peers.
inline bool is_lasting(std::string_view refusal) {
    constexpr std::string_view says = " says that ";
    const std::size_t at = refusal.find(says);
    return at == std::string_view::npos ? !refusal.empty()
                                        : refusal.substr(at + says.size()).starts_with("this client");
}

}  // namespace punctual::client
