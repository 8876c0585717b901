#include "punctual/page/server.hpp"

#include <gmock/gmock.h>
#include <malloc.h>

#include "support/http_request.hpp"
#include "support/known_issue.hpp"

namespace punctual::page {
namespace {

using testing::HasSubstr;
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

TEST(LargePlantsPage, KeepsNoMemoryForEachThreadOfItsServer) {
    const Plant plant = load_plant(PUNCTUAL_SOURCE_DIR "/plants/marrowind", {});
    Source source{plant, Board(plant.directory, 1s, 10)};
    const Server server{source, "127.0.0.1", 0};
    const auto taken_after_requests = [&](int requests) {
        while (requests-- > 0) {
            EXPECT_THAT(http_request(server.port(), "GET /moment/newest.json HTTP/1.1\r\nHost: localhost\r\n\r\n"),
                        StartsWith("HTTP/1.1 200"));
        }
        return mallinfo2().arena;
    };
    const std::size_t at_first = taken_after_requests(0);
    // Each request takes 4 MB while it is answered.
    EXPECT_LT(taken_after_requests(32) - at_first, 24 << 20);
}

/// An area whose plant has kept the name that `init` gave it.
class AreasPage : public testing::Test {
protected:
    AreasPage() {
        front.areas.emplace_back("north", Directory{}).set({&source});
        server.emplace(front, "127.0.0.1", 0);
    }
    std::string get(const std::string& path) const {
        return http_request(server->port(), "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
    }

    Source source{Plant{.name = "starter"}, Board({}, 1s, 10)};
    Front front{"estuary"};
    std::optional<Server> server;
};

TEST_F(AreasPage, KnownIssueHasItsPlantsNameAndNotItsAreas) {
    expect_known_issue(get("/north/plant.json"), {.right = HasSubstr("north"), .at_worst = HasSubstr("starter")});
}

TEST_F(AreasPage, KnownIssueIsNotFoundWithoutTheLastSlash) {
    ASSERT_THAT(get("/north/"), StartsWith("HTTP/1.1 200"));
    expect_known_issue(get("/north"), {.right = StartsWith("HTTP/1.1 30"), .at_worst = StartsWith("HTTP/1.1 404")});
}

}  // namespace
}  // namespace punctual::page
