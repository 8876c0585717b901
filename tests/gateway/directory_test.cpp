// Lists from a state folder that was put back from a backup, or that knows nothing of a controller's changes.
#include <gmock/gmock.h>

#include "gateway/cluster.hpp"
#include "punctual/core/lineage.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;

constexpr Address spare{1001};

Directory with_valve(Directory directory, const std::string& name, std::uint64_t version) {
    directory.version = version;
    directory.devices.push_back({name, spare, Role::actuator});
    return directory;
}

class Lists : public ::testing::Test {
protected:
    void propose(const Directory& directory) {
        cluster.propose(0, directory);
        cluster.run_for(1s);
    }
    void restart_with(const Directory& given) {
        cluster.directory = given;
        for (std::size_t i = 0; i < 3; ++i) cluster.power_off(i);
        for (std::size_t i = 0; i < 3; ++i) cluster.start(i);
        cluster.run_for(3s);
    }
    const Directory& in_force() { return cluster[2].mesh_directory; }

    Cluster cluster{3, {}, {.name = "controller", .may_read = true, .permit = Permit::full()}};
    const Directory first = cluster.directory;
};

TEST_F(Lists, NoVersionGivesANumberToASecondName) {
    const Directory second = with_valve(first, "PV-202", 2);
    propose(second);
    propose(with_valve(first, "PV-201", 3));
    EXPECT_EQ(in_force(), second);
    restart_with(with_valve(first, "PV-201", 9));
    EXPECT_EQ(in_force(), second);
    EXPECT_THAT(cluster[2].counters().trouble, HasSubstr(R"("PV-201" has the number of "PV-202")"));
}

TEST_F(Lists, NoProposalChangesTheGateways) {
    Directory changed = first;
    changed.version = 2;
    changed.devices.push_back({"GW-9", spare, Role::gateway});
    propose(changed);
    EXPECT_EQ(in_force(), first);
    changed.devices.pop_back();
    changed.devices.erase(changed.devices.begin() + 1);
    propose(changed);
    EXPECT_EQ(in_force(), first);
}

TEST_F(Lists, AGatewayThatIsOffThemDoesNotCountItsOwnDisk) {
    Directory without = first;
    without.version = 2;
    without.devices.erase(without.devices.begin());
    cluster.power_off(2);
    cluster[0].sync_time = 20ms;
    cluster.hear(0);
    cluster.run_for(10ms);
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, without); });
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.handovers.empty());
}

TEST_F(Lists, NoProposalBreaksTheRulesButThoseInForceStillSpread) {
    const Directory flawed = with_valve(first, "PV-\xb0", 2);
    propose(flawed);
    EXPECT_EQ(in_force(), first);
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, flawed); });
    cluster.run_for(1s);
    EXPECT_EQ(in_force(), flawed);
}

/// Two proposals of one version give one address to two names. Either may have the higher checksum.
class RivalLists : public ::testing::TestWithParam<std::tuple<std::size_t, bool>> {
protected:
    void expect_everywhere(const Directory& lists) {
        for (std::size_t i = 0; i < cluster.client(); ++i) {
            EXPECT_EQ(cluster[i].mesh_directory, lists) << i;
            EXPECT_EQ(cluster[i].counters().trouble, "");
        }
        for (const auto& [from, message] : cluster.received) {
            const auto* told = std::get_if<wire::DirectoryUpdate>(&message);
            EXPECT_TRUE(told == nullptr || told->directory == cluster.directory || told->directory == lists) << from;
        }
    }

    /// Only gateway 0 saves the first, and it is off while the second is proposed.
    void propose_across_a_power_cut(Directory first, const Directory& second) {
        for (std::size_t i = 1; i < cluster.client(); ++i) cluster[i].sync_time = 1s;
        cluster.propose(0, first);
        cluster.run_for(50ms);
        first.version = cluster.directory.version + 1;
        EXPECT_EQ(cluster[0].mesh_directory, first);
        for (std::size_t i = 0; i < cluster.client(); ++i) {
            cluster[i].writing.reset();
            cluster.power_off(i);
            cluster[i].sync_time = 1ms;
        }
        for (std::size_t i = 1; i < cluster.client(); ++i) cluster.start(i);
        cluster.run_for(3s);
        cluster.propose(1, second);
        cluster.run_for(3s);
        cluster.start(0);
        cluster.run_for(5s);
    }

    Cluster cluster{std::get<0>(GetParam())};
    const Directory one = with_valve(cluster.directory, std::get<1>(GetParam()) ? "PV-201" : "PV-202", 2);
    const Directory other = with_valve(cluster.directory, std::get<1>(GetParam()) ? "PV-202" : "PV-201", 2);
};

TEST_P(RivalLists, OneWinsEverywhereIfBothComeAtOnce) {
    cluster.propose(0, one);
    cluster.propose(1, other);
    cluster.run_for(5s);
    expect_everywhere(cluster[0].mesh_directory == one ? one : other);
}

TEST_P(RivalLists, ThoseThatOneGatewayHadSavedAtAPowerCutGiveWay) {
    propose_across_a_power_cut(one, other);
    // One gateway of two takes no change.
    expect_everywhere(cluster.client() == 2 ? one : other);
}

using RivalsAmongThree = RivalLists;

TEST_P(RivalsAmongThree, AnUnconfirmedProposalThatSkipsAVersionUndoesNoChange) {
    Directory skipping = cluster.directory;
    skipping.version = 3;
    propose_across_a_power_cut(skipping, other);
    expect_everywhere(other);
}

TEST_P(RivalsAmongThree, StayTiedButStoreReadingsUntilTheThirdGatewayIsBack) {
    cluster.power_off(2);
    cluster.propose(0, one);
    cluster.propose(1, other);
    cluster.run_with_readings(3s, 100ms);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.handovers.size(), cluster.heard.size());
    cluster.start(2);
    cluster.run_for(5s);
    expect_everywhere(cluster[0].mesh_directory == one ? one : other);
}

INSTANTIATE_TEST_SUITE_P(Gateways, RivalsAmongThree, ::testing::Combine(::testing::Values(3), ::testing::Bool()));
INSTANTIATE_TEST_SUITE_P(Gateways, RivalLists, ::testing::Combine(::testing::Values(2, 3, 4, 5), ::testing::Bool()));

TEST_F(Lists, NoProposalUndoesAChangeThatItsControllerHadNotSeen) {
    const Directory second = with_valve(first, "PV-202", 2);
    propose(second);
    Directory late = first;
    late.version = 3;
    cluster.send(0, wire::DirectoryUpdate{late, first.version});
    cluster.run_for(1s);
    EXPECT_EQ(in_force(), second);
}

TEST_F(Lists, NorANumberWhoseNameHasGone) {
    Directory changed = first;
    changed.version = 2;
    changed.flows.pop_back();
    propose(changed);
    changed = first;
    changed.version = 3;
    changed.flows.back().name = "another valve";
    restart_with(changed);
    EXPECT_EQ(in_force().flows.size(), 2);
}

TEST_F(Lists, ThoseThatCameByFileAreRememberedToo) {
    const Directory second = with_valve(first, "PV-202", 2);
    restart_with(second);
    restart_with(with_valve(first, "PV-201", 2));
    EXPECT_EQ(in_force(), second);
}

TEST_F(Lists, ARevokedKeyStaysSoInAHigherVersion) {
    propose(with_valve(first, "PV-202", 2));
    Directory without = first;
    without.version = 3;
    propose(without);
    restart_with(with_valve(first, "PV-202", 4));
    EXPECT_EQ(in_force().devices.back(), (DeviceEntry{"PV-202", spare, Role::actuator, 1}));
    EXPECT_EQ(in_force(), cluster[0].mesh_directory);
}

TEST_F(Lists, OtherListsUnderTheVersionInForceGetAHigherOne) {
    Directory changed = first;
    changed.version = 2;
    changed.flows[0].spec.q = 0.9;
    propose(changed);
    changed.flows[0].spec.q = 0.99;
    restart_with(changed);
    EXPECT_TRUE(same_lists(in_force(), changed));
    EXPECT_EQ(in_force().version, 3);
    restart_with(changed);
    EXPECT_EQ(in_force().version, 3);
}

TEST_F(Lists, ANewDiskLearnsTheFormerDeadlinesThatItsFilesLack) {
    Directory changed = first;
    changed.version = 2;
    changed.flows[0].spec.deadline *= 2;
    propose(changed);
    for (const std::uint64_t version : {2, 3}) {
        cluster.power_off(2);
        cluster[2].disk = {};
        cluster.directory = changed;
        cluster.directory.version = version;
        cluster.start(2);
        cluster.run_for(3s);
        EXPECT_THAT(in_force().past.deadlines,
                    ::testing::ElementsAre(FormerDeadline{first.flows[0].spec.id, first.flows[0].spec.deadline, 1}));
    }
}

TEST_F(Lists, AGatewayThatHasMissedSomeChangesPushesNoLaterDeadlineOut) {
    Directory changed = first;
    const auto lengthen = [&] {
        ++changed.version;
        changed.flows[0].spec.deadline += 1s;
        propose(changed);
    };
    lengthen();
    cluster.power_off(2);
    for (int i = 0; i < 4; ++i) lengthen();
    const std::vector<FormerDeadline> latest = cluster[0].mesh_directory.past.deadlines;
    cluster.start(2);
    cluster.run_for(3s);
    for (std::size_t i = 0; i < 3; ++i) EXPECT_EQ(cluster[i].mesh_directory.past.deadlines, latest);
}

struct FormerDeadlines : Lists {
    /// Its deadline goes to so many seconds.
    void change(int seconds, std::uint64_t versions = 1) {
        changed = cluster[0].mesh_directory;
        changed.version += versions;
        changed.flows[0].spec.deadline = seconds * 1s;
        propose(changed);
    }
    void expect_former(const std::vector<Duration>& expected) {
        for (std::size_t i = 0; i < 3; ++i) {
            std::vector<Duration> former;
            for (const FormerDeadline& one : cluster[i].mesh_directory.past.deadlines) former.push_back(one.deadline);
            EXPECT_EQ(former, expected) << "gateway " << i;
        }
    }

    Directory changed;
};

TEST_F(FormerDeadlines, AreTheLatestThoughAProposalSkipsAVersion) {
    for (const int seconds : {1, 2, 3}) change(seconds);
    change(4, 2);
    expect_former({3s, 2s, 1s, first.flows[0].spec.deadline});
}

TEST_F(FormerDeadlines, AreTheLatestThoughAGatewayThatMissedSomeStartsFromNewFiles) {
    for (const int seconds : {1, 2, 3}) change(seconds);
    cluster.power_off(2);
    for (const int seconds : {4, 5}) change(seconds);
    cluster.directory = changed;
    cluster.directory.past.deadlines.clear();
    cluster.start(2);
    cluster.run_for(3s);
    expect_former({4s, 3s, 2s, 1s, first.flows[0].spec.deadline});
}

TEST_F(FormerDeadlines, OutlastAFlowsRemoval) {
    change(1);
    Directory without = in_force();
    ++without.version;
    without.flows.erase(without.flows.begin());
    propose(without);
    changed.version = without.version + 1;
    changed.past = {};
    propose(changed);
    expect_former({first.flows[0].spec.deadline});
}

TEST_F(Lists, NewOnesInAGatewaysFolderReachTheOthers) {
    const Directory second = with_valve(first, "PV-202", 2);
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, second); });
    cluster.run_for(1s);
    EXPECT_EQ(in_force(), second);
}

TEST_F(Lists, AGatewayThatHasMissedAChangeTakesNoneFromItsFolderBeforeItHasHeardTheOthers) {
    Directory second = first;
    second.version = 2;
    second.flows[0].spec.q = 0.9;
    propose(second);
    for (const bool restarts : {false, true}) {
        cluster.partition({2});
        Directory missed = cluster[0].mesh_directory;
        const Directory before = missed;
        ++missed.version;
        missed.devices.push_back({restarts ? "PV-204" : "PV-202", restarts ? Address{1002} : spare});
        propose(missed);
        cluster.directory = missed;
        cluster.directory.devices.back().name = "PV-201";
        if (restarts) cluster.power_off(2);
        if (restarts) cluster.start(2);
        cluster.act(2, [&](WiredSide& side, Instant now) { side.follow(now, cluster.directory); });
        cluster.run_for(1s);
        EXPECT_EQ(in_force(), before);
        cluster.partition({});
        cluster.run_for(1s);
        EXPECT_EQ(in_force(), missed);
        EXPECT_THAT(cluster[2].counters().trouble, HasSubstr("it ignores the lists in its folder"));
    }
}

TEST_F(Lists, TheFirstClientsGetThoseThatTheGatewaysStartedWith) {
    propose(with_valve(first, "PV-202", 2));
    Directory third = in_force();
    third.version = 3;
    third.flows[0].spec.q = 0.9;
    cluster.received.clear();
    restart_with(third);
    std::set<std::uint64_t> versions;
    for (const auto& [from, message] : cluster.received) {
        if (const auto* update = std::get_if<wire::DirectoryUpdate>(&message))
            versions.insert(update->directory.version);
    }
    EXPECT_THAT(versions, ::testing::ElementsAre(3));
}

TEST_F(Lists, ThoseOfTheFolderAreTakenAgainAfterATornWrite) {
    propose(with_valve(first, "PV-202", 2));
    const Buffer before = cluster[0].disk.notes.at("directory");
    Directory third = in_force();
    third.version = 3;
    third.flows[0].spec.q = 0.9;
    restart_with(third);
    for (std::size_t i = 0; i < 3; ++i) cluster.power_off(i);
    for (std::size_t i = 0; i < 3; ++i) cluster[i].disk.notes.at("directory") = before;
    restart_with(third);
    EXPECT_EQ(in_force(), third);
}

TEST_F(Lists, AFolderThatIsOneChangeBehindTheWireIsNoTrouble) {
    const Directory second = with_valve(first, "PV-202", 2);
    propose(second);
    Directory third = second;
    third.version = 3;
    third.flows.front().spec.period *= 2;
    propose(third);
    ASSERT_EQ(in_force().version, 3);
    cluster.act(2, [&](WiredSide& side, Instant now) { side.follow(now, second); });
    cluster.run_for(1s);
    EXPECT_EQ(cluster[2].counters().trouble, "");
}

TEST_F(Lists, NewOnesWithALowVersionAreTroubleAndOldOnesAreNot) {
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, with_valve(first, "PV-202", 3)); });
    cluster.run_for(1s);
    restart_with(first);
    EXPECT_THAT(cluster[2].counters().trouble, ::testing::Not(HasSubstr("lists")));
    Directory behind = first;
    behind.version = 2;
    behind.flows.pop_back();
    restart_with(behind);
    EXPECT_THAT(cluster[2].counters().trouble, HasSubstr("they are version 2 and it has 3"));
    const Directory cured = in_force();
    cluster.act(2, [&](WiredSide& side, Instant now) { side.follow(now, cured); });
    cluster.run_for(1s);
    EXPECT_THAT(cluster[2].counters().trouble, ::testing::Not(HasSubstr("lists")));
}

TEST_F(Lists, ANewMachineWithOtherNumbersIsKeptOutUntilItHasTheRightOnes) {
    const Directory second = with_valve(first, "PV-202", 2);
    propose(second);
    const auto replace_machine = [&](const Directory& given) {
        cluster.power_off(0);
        cluster[0].disk = {};
        cluster.directory = given;
        cluster.start(0);
        cluster.run_for(5s);
    };
    replace_machine(with_valve(first, "PV-201", 3));
    EXPECT_EQ(in_force(), second);
    EXPECT_FALSE(cluster[0].serving);
    EXPECT_TRUE(cluster[1].serving);
    EXPECT_THAT(cluster[0].counters().trouble, HasSubstr("it does not work with GW-1"));
    EXPECT_THAT(cluster[1].counters().trouble, HasSubstr("it does not work with GW-0"));
    cluster.received.clear();
    cluster.send(0, wire::Hello{1, "controller"});
    cluster.run_for(200ms);
    for (const auto& [from, message] : cluster.received)
        EXPECT_FALSE(std::holds_alternative<wire::DirectoryUpdate>(message));
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr("it does not work with GW-1"));
    replace_machine(second);
    EXPECT_TRUE(cluster[0].serving);
    EXPECT_THAT(cluster[1].counters().trouble, ::testing::Not(HasSubstr("lists")));
}

}  // namespace
}  // namespace punctual::testing
