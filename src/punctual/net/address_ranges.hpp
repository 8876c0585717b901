#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace punctual::net {

/// A set of IP addresses.
class AddressRanges {
public:
    /// Each is an address, or a network such as 10.0.1.0/24. Throws std::invalid_argument, which names the first that
    /// is neither.
    explicit AddressRanges(const std::vector<std::string>& texts);
    static AddressRanges of_loopback() { return AddressRanges({"127.0.0.0/8", "::1"}); }

    /// False for a text that is no address.
    [[nodiscard]] bool has(const std::string& address) const;

private:
    /// An IPv4 network is kept as the IPv6 network that maps it.
    struct Range {
        std::array<std::uint8_t, 16> first{};
        unsigned short bits = 0;
    };
    std::vector<Range> ranges_;
};

/// The IP address at the other end of a TCP socket. Empty if that has gone.
std::string peer_address(int socket);

}  // namespace punctual::net
