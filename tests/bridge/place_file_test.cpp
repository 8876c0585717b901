#include "punctual/bridge/sparkplug/place_file.hpp"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "punctual/record/file.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::bridge::sparkplug {
namespace {

TEST(SparkplugPlace, OfRelease040OpensWholeAndIsKeptWithItsUnfinishedBatches) {
    const ScratchFolder folder;
    const std::filesystem::path path = folder.path() / "place";
    write_text(path, "punctual sparkplug place 1\n" +
                         boost::algorithm::unhex(std::string("0714280101020100050000010300010809fb819fbd08")));
    PlaceFile file(path);
    Place place = file.read().value();
    const BatchId batch{{Address{1}, 2}, 4};
    EXPECT_EQ(place.next_session, 7);
    EXPECT_TRUE(place.bookmark.cursor.has_passed(batch, UtcTime{19us}));
    EXPECT_FALSE(place.bookmark.cursor.has_passed(batch, UtcTime{20us}));
    EXPECT_TRUE(place.bookmark.beyond.at({FlowId{3}, false}).contains(8));

    place.bookmark.cursor.unfinished.push_back({UtcTime{15us}, place.bookmark.cursor.batches});
    file.finish(place);
    EXPECT_TRUE(file.read().value().bookmark.cursor.has_passed(batch, UtcTime{14us}));
    EXPECT_FALSE(file.read().value().bookmark.cursor.has_passed(batch, UtcTime{15us}));
}

TEST(SparkplugPlace, KeepsWhatTheHostIsKnownToHaveHad) {
    const ScratchFolder folder;
    PlaceFile file(folder.path() / "place");
    file.finish({{{.until = UtcTime{50s}}}, 1, FedHost{100, {{.until = UtcTime{5s}}}}});
    const FedHost host = file.read().value().host.value();
    EXPECT_EQ(host.since, 100U);
    EXPECT_EQ(host.has_had.cursor.until, UtcTime{5s});
}

}  // namespace
}  // namespace punctual::bridge::sparkplug
