#include "punctual/mesh/manage/member.hpp"

#include <gtest/gtest.h>

#include "manage/sample_plan.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"
#include "punctual/wire/core_fields.hpp"

namespace punctual::mesh::member_test {
namespace {

using Purpose = DeviceReport::Purpose;

constexpr Address node{20};
constexpr Key device_key{1};
constexpr Key hop_key{2};
constexpr Epoch epoch{3};

class AMember : public testing::Test {
protected:
    Parcel seal(const ToDevice& contents, const ParcelKey& with) const {
        Parcel parcel{.direction = Direction::down, .device = node};
        with.seal(situation.time.mapping.to_network(now), encode_contents(contents), parcel);
        return parcel;
    }
    std::vector<Parcel> pieces(PlanVersion version, const ParcelKey& with) const {
        const Buffer bytes =
            encode_assignment({with.wrap(hop_key, version), encode_plan(sample_plan(node), Timing(config.hardware))});
        std::vector<Parcel> parcels;
        const auto total = static_cast<std::uint16_t>(bytes.size());
        for (std::uint16_t offset = 0; offset < total; offset += 50) {
            const ByteView some = ByteView(bytes).subspan(offset, std::min<std::size_t>(50, bytes.size() - offset));
            parcels.push_back(seal(PlanPiece{version, total, offset, {some.begin(), some.end()}, 10}, with));
        }
        return parcels;
    }
    std::optional<Assignment> give(const std::vector<Parcel>& parcels) {
        std::optional<Assignment> taken;
        for (const Parcel& parcel : parcels) {
            const Member::News news = member.open(now, situation.time, parcel);
            if (const auto* assignment = std::get_if<Assignment>(&news)) taken = *assignment;
        }
        return taken;
    }
    std::vector<DeviceReport> reports_within(Duration span) {
        RadioSurvey survey{.at = {node}};
        for (std::uint16_t from = 100; from < 132; ++from) survey.heard.push_back({Address{from}});
        std::vector<DeviceReport> reports;
        const Instant end = now + span;
        while (member.next_due(situation) <= end) {
            now = std::max(now, member.next_due(situation));
            if (const std::optional<Parcel> parcel = member.poll(now, situation, [&] { return survey; })) {
                if (parcel->direction == Direction::down) continue;  // A notice that it passes on.
                const ParcelKey::Opened opened = key.open(situation.time.mapping.to_network(now), *parcel).value();
                reports.push_back(decode_report(view(opened.contents), config.hardware).value());
            }
        }
        now = end;
        return reports;
    }

    const StationConfig config{.address = node};
    const ParcelKey key{device_key, epoch};
    Instant now{100s};
    Member::Situation situation{.time = {epoch, {now, NetworkTime{0s}}}, .findings = {.surveyed_at = now}};
    Member member{config, device_key, epoch, {}};
};

TEST_F(AMember, ReportEveryLinkWithinTheSpreadOfAColdStartAndAskOnlyLater) {
    situation.findings.report_spread = 5s;
    std::size_t links = 0;
    const std::vector<DeviceReport> reports = reports_within(5s);
    for (const DeviceReport& report : reports) links += report.links.size();
    EXPECT_EQ(links, 32);
    EXPECT_TRUE(reports.front().noise && reports.back().ends_survey);
    EXPECT_TRUE(reports_within(10s).empty());
    EXPECT_EQ(reports_within(40s).at(0).purpose, Purpose::ask);
}

TEST_F(AMember, ThatComeLateAskAtOnceAndUntilTheyHaveAPlan) {
    EXPECT_EQ(reports_within(0s).at(0).purpose, Purpose::ask);
    EXPECT_GE(reports_within(60s).size(), 5);
    const Assignment assignment = give(pieces(7, key)).value();
    EXPECT_EQ(assignment.plan, sample_plan(node));
    EXPECT_EQ(assignment.hop_key, hop_key);
    const Duration cycle = Timing(config.hardware).cycle();
    EXPECT_EQ(assignment.starts_at, NetworkTime{(60s / cycle + 10) * cycle});
    EXPECT_EQ(reports_within(60s), std::vector{DeviceReport{.held = 7}});
}

TEST_F(AMember, ThatIsToldOfAnotherRegionsPlanIsNotLostOnceItsOwnIsConfirmed) {
    situation.findings.hears_a_plan = true;
    ASSERT_TRUE(give(pieces(7, key)));
    reports_within(10s);
    PlanKeeper neighbour(Address{21}, 1, config.hardware, epoch);
    neighbour.pass_on({.edition = 9, .start_cycle = 10s / Timing(config.hardware).cycle()}, hop_key);
    Parcel notice = neighbour.take_parcel();
    notice.device = node;
    give({notice});
    ASSERT_EQ(reports_within(100ms).at(0).purpose, Purpose::ask);
    ASSERT_NE(member.plea_due(situation), never);
    ASSERT_FALSE(give(pieces(7, key)));
    EXPECT_EQ(member.plea_due(situation), never);
}

TEST_F(AMember, IgnoreAPlanThatIsHalfDeliveredMixedOldOrAnothers) {
    std::vector<Parcel> first = pieces(7, key);
    now += 1s;
    std::vector<Parcel> second = pieces(8, key);
    const Parcel last_of_first = first.back();
    const Parcel first_of_second = second.front();
    first.pop_back();
    second.erase(second.begin());
    EXPECT_FALSE(give(first));
    EXPECT_FALSE(give(second));
    EXPECT_FALSE(give(pieces(9, ParcelKey(Key{4}, epoch))));
    EXPECT_TRUE(give({first_of_second}));
    EXPECT_FALSE(give({last_of_first}));
    EXPECT_FALSE(give(pieces(8, key)));
}

TEST_F(AMember, ThatHaveRestartedTakeNoRecordedPlan) {
    const std::vector<Parcel> recorded = pieces(7, key);
    now += 70s;
    EXPECT_FALSE(give(recorded));
}

TEST_F(AMember, RepeatALostLinkEverMoreRarelyAndItsMendingThreeTimes) {
    ASSERT_TRUE(give(pieces(7, key)));
    reports_within(10s);
    const LinkLosses losses{{Address{1}, true}};
    situation.findings.losses = losses;
    situation.findings.losses_changed_at = now;
    EXPECT_EQ(reports_within(0s).at(0), (DeviceReport{.purpose = Purpose::news, .held = 7, .losses = losses}));
    EXPECT_NEAR(reports_within(10min).size(), 10, 2);
    situation.findings.losses = {};
    situation.findings.losses_changed_at = now;
    EXPECT_EQ(reports_within(10min), std::vector(3, DeviceReport{.purpose = Purpose::news, .held = 7}));
}

TEST_F(AMember, TakeNoGrantThatALaterOneHasOvertaken) {
    const Parcel admitted = seal(Grant{FlowId{1}, FlowState::admitted}, key);
    now += 10ms;
    const Grant degraded{FlowId{1}, FlowState::degraded};
    EXPECT_EQ(std::get<Grant>(member.open(now, situation.time, seal(degraded, key))), degraded);
    EXPECT_TRUE(std::holds_alternative<std::monostate>(member.open(now, situation.time, admitted)));
}

}  // namespace
}  // namespace punctual::mesh::member_test
