#include "support/later_release.hpp"

#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;

Buffer later_lists(const Cluster& cluster, const std::string& added) {
    Directory lists = cluster.directory;
    ++lists.version;
    return in_place_of<wire::ToPeer, wire::DirectoryUpdate>(Wrapped<Later<Directory>>{{lists, added}});
}

TEST(LaterRelease, ItsListsAreTakenWhileTheyUseNothingNew) {
    Cluster cluster(3);
    cluster.send_bytes(1, 0, later_lists(cluster, ""));
    cluster.run_for(1s);
    EXPECT_EQ(cluster[0].mesh_directory.version, 2);
    EXPECT_EQ(cluster[0].counters().trouble, "");
}

TEST(LaterRelease, ListsThatAGatewayWouldCutShortAreRefusedWhileItServesOn) {
    Cluster cluster(3);
    cluster.send_bytes(1, 0, later_lists(cluster, "bar"));
    cluster.send_bytes(1, 0, later_message);
    cluster.hear(0);
    cluster.run_for(1s);
    EXPECT_EQ(cluster[0].mesh_directory.version, 1);
    EXPECT_THAT(cluster[0].counters().trouble, HasSubstr("install that release"));
    EXPECT_EQ(cluster.handovers.size(), 1);
}

struct LaterNotes {
    std::uint64_t batch = 1;
    std::vector<Later<wire::HistoryRow>> rows;
    static auto fields(auto& self) { return std::tie(self.batch, self.rows); }
};

TEST(LaterRelease, ARowOfANewKindIsKeptButNotOneWithANewField) {
    Cluster cluster(3);
    constexpr wire::RowKind new_kind{77};
    const wire::HistoryRow row{.flow = valve, .kind = new_kind, .serial = 1, .at = cluster.utc(), .text = "whole"};
    const wire::HistoryRow longer{.flow = valve, .kind = new_kind, .serial = 2, .at = cluster.utc()};
    cluster.send(0, wire::Notes{2, {row}});
    cluster.send_bytes(cluster.client(), 0, in_place_of<wire::ToGateway, wire::Notes>(LaterNotes{.rows = {{longer}}}));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.ask(0, {1, valve, new_kind, {}, cluster.utc(), 0, 10}).rows, std::vector{row});
    EXPECT_THAT(cluster[0].counters().trouble, HasSubstr("install that release"));
}

}  // namespace
}  // namespace punctual::testing
