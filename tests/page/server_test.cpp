#include "punctual/page/server.hpp"

#include <gmock/gmock.h>

#include "support/http_request.hpp"

namespace punctual::page {
namespace {

using testing::Not;
using testing::StartsWith;

class PageServer : public testing::Test {
protected:
    std::string get(const std::string& headers) const {
        return http_request(server.port(), "GET / HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n");
    }

    Source source{Plant{}, Board({}, 1s, 10)};
    Server server{source, "127.0.0.1", 0};
};

TEST_F(PageServer, ReadsOnlySoMuchOfARequest) {
    std::string headers;
    for (int i = 0; i < 100; ++i) headers += "X: " + std::string(4000, 'x') + "\r\n";
    EXPECT_THAT(get(headers), Not(StartsWith("HTTP/1.1 200")));
    EXPECT_THAT(get(""), StartsWith("HTTP/1.1 200"));
}

TEST_F(PageServer, MakesOneCopyOfAnAnswerHoweverManyRangesAreAskedFor) {
    EXPECT_EQ(get("Range: bytes=0-,0-,0-,0-\r\n"), get(""));
}

}  // namespace
}  // namespace punctual::page
