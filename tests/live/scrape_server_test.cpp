#include "punctual/live/gateway/scrape_server.hpp"

#include <gmock/gmock.h>

#include "support/http_request.hpp"

namespace punctual::live {
namespace {

using testing::EndsWith;

const std::string request_line = "GET /metrics HTTP/1.1\r\n";

TEST(ScrapeServer, OutlivesARequestWithAHugeTrailer) {
    const net::PortReservation port;
    const ScrapeServer server(port.endpoint(), [] { return "up 1\n"; });
    http_request(port.endpoint().port,
                 request_line + "Transfer-Encoding: chunked\r\n\r\n0\r\nX: " + std::string(70'000, 'x') + "\r\n\r\n");
    EXPECT_THAT(http_request(port.endpoint().port, request_line + "\r\n"), EndsWith("up 1\n"));
}

TEST(ScrapeServer, EndsOnlyTheConnectionWhoseAnswerFails) {
    const net::PortReservation port;
    int answers = 0;
    const ScrapeServer server(port.endpoint(), [&] {
        if (++answers == 1) throw std::runtime_error("once");
        return "up 1\n";
    });
    EXPECT_EQ(http_request(port.endpoint().port, request_line + "\r\n"), "");
    EXPECT_THAT(http_request(port.endpoint().port, request_line + "\r\n"), EndsWith("up 1\n"));
}

}  // namespace
}  // namespace punctual::live
