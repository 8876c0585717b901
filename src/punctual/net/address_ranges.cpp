#include "punctual/net/address_ranges.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/network_v6.hpp>
#include <asio/ip/tcp.hpp>
#include <charconv>
#include <stdexcept>

namespace punctual::net {
namespace {

asio::ip::address_v6 as_v6(const asio::ip::address& address) {
    return address.is_v6() ? address.to_v6() : make_address_v6(asio::ip::v4_mapped, address.to_v4());
}

auto first_of(const asio::ip::address& address, unsigned short bits) {
    return asio::ip::network_v6(as_v6(address), bits).network().to_bytes();
}

}  // namespace

AddressRanges::AddressRanges(const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
        const std::size_t slash = text.find('/');
        std::error_code error;
        const asio::ip::address address = asio::ip::make_address(text.substr(0, slash), error);
        const unsigned width = address.is_v6() ? 128 : 32;
        const std::string digits = slash == std::string::npos ? std::to_string(width) : text.substr(slash + 1);
        unsigned bits = width + 1;
        const char* end = std::from_chars(digits.data(), digits.data() + digits.size(), bits).ptr;
        if (error || end != digits.data() + digits.size() || bits > width)
            throw std::invalid_argument(
                fmt::format("{:?} is neither an IP address nor a network such as 10.0.1.0/24", text));
        const auto mapped_bits = static_cast<unsigned short>(128 - width + bits);
        ranges_.push_back({first_of(address, mapped_bits), mapped_bits});
    }
}

bool AddressRanges::has(const std::string& address) const {
    std::error_code error;
    const asio::ip::address parsed = asio::ip::make_address(address, error);
    return !error && std::ranges::any_of(
                         ranges_, [&](const Range& range) { return first_of(parsed, range.bits) == range.first; });
}

std::string peer_address(int socket) {
    asio::ip::tcp::endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    if (getpeername(socket, peer.data(), &size) != 0) return {};
    const asio::ip::address_v6 address = as_v6(peer.address());
    return address.is_v4_mapped() ? make_address_v4(asio::ip::v4_mapped, address).to_string() : address.to_string();
}

}  // namespace punctual::net
