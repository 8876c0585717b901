#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <string>

namespace punctual {

/// Sends these bytes to a test's own server on loopback, and gives all that it answers before it hangs up.
inline std::string http_request(std::uint16_t port, const std::string& request) {
    asio::io_context context;
    asio::ip::tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), port});
    std::error_code hung_up;
    asio::write(socket, asio::buffer(request), hung_up);
    std::string answer;
    asio::read(socket, asio::dynamic_buffer(answer), hung_up);
    return answer;
}

}  // namespace punctual
