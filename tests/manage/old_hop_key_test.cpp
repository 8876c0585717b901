// How a device comes to use a hop key that a revoked device knows. See journal/review-of-the-planned-link-layer.md.
#include <gtest/gtest.h>

#include "manage/sample_plan.hpp"
#include "punctual/mesh/link/hop_guard.hpp"
#include "punctual/mesh/manage/member.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"
#include "punctual/wire/core_fields.hpp"

namespace punctual::mesh::old_hop_key_test {
namespace {

constexpr Address valve{20};
constexpr Address thief{21};
constexpr Key device_key{1};
constexpr Key old_key{2};
constexpr Key new_key{3};
constexpr Epoch epoch{4};
constexpr Challenge first_challenge{5};

/// A valve has taken a plan at 10 s, and another with a new hop key at 20 s, because `thief` was revoked. The thief
/// has recorded the first plan's parcels, and knows the old key.
class AfterARevocation : public testing::Test {
protected:
    void SetUp() override {
        Member first_life(config, device_key, epoch, first_challenge);
        ASSERT_EQ(key_taken(first_life, recorded, NetworkTime{10s}), old_key);
        ASSERT_EQ(key_taken(first_life, plan(new_key, NetworkTime{20s}), NetworkTime{20s}), new_key);
        ASSERT_FALSE(key_taken(first_life, recorded, NetworkTime{30s}));
    }

    [[nodiscard]] std::vector<Parcel> plan(const Key& hop_key, NetworkTime sent_at) const {
        const ParcelKey key(device_key, epoch, first_challenge);
        const auto version = static_cast<PlanVersion>(sent_at.time_since_epoch() / 1ms);
        const Buffer bytes =
            encode_assignment({key.wrap(hop_key, version), encode_plan(sample_plan(valve), Timing(config.hardware))});
        const auto total = static_cast<std::uint16_t>(bytes.size());
        std::vector<Parcel> parcels;
        for (std::uint16_t offset = 0; offset < total; ++offset) {
            Parcel& parcel = parcels.emplace_back(Parcel{.direction = Direction::down, .device = valve});
            key.seal(sent_at, encode_contents(PlanPiece{version, total, offset, {bytes[offset]}, 0}), parcel);
        }
        return parcels;
    }

    /// `believed` is the network time that the member's device has from beacons.
    [[nodiscard]] std::optional<Key> key_taken(Member& member, const std::vector<Parcel>& parcels,
                                               NetworkTime believed) const {
        std::optional<Key> taken;
        for (const Parcel& parcel : parcels) {
            const Member::News news = member.open(now, {epoch, {now, believed}}, parcel);
            if (const auto* assignment = std::get_if<Assignment>(&news)) taken = assignment->hop_key;
        }
        return taken;
    }

    /// The valve restarts and is played the recording. Returns whether the thief can then give a message more time.
    [[nodiscard]] bool believes_the_thief(NetworkTime believed) const {
        Member second_life(config, device_key, epoch, Challenge{6});
        const std::optional<Key> key = key_taken(second_life, recorded, believed);
        return key && takes_a_forged_deadline(*key, now);
    }

    [[nodiscard]] bool takes_a_forged_deadline(const Key& key, Instant at) const {
        HopGuard valves_guard(valve, HopGuard::draw_origin(1), config.hardware.clock_ppm);
        valves_guard.use_keys(key, {});

        HopGuard thiefs_guard(thief, HopGuard::draw_origin(2), config.hardware.clock_ppm);
        thiefs_guard.use_keys(old_key, {});
        thiefs_guard.set_receivers(std::array{valve});
        if (!thiefs_guard.take_clock(valve, {}, view(valves_guard.state_clock({}, at)), at)) return false;
        DataFrame data;
        data.list.messages.push_back({.expires = at + 1s, .payload = {1}});
        Frame frame;
        thiefs_guard.seal(at, valve, data, frame);
        return valves_guard.open({.frame = frame, .started_at = at}, data) && data.list.messages.at(0).expires > at;
    }

    const StationConfig config{.address = valve};
    const Instant now{1h};
    const std::vector<Parcel> recorded = plan(old_key, NetworkTime{10s});
};

TEST_F(AfterARevocation, ADeviceThatRestartsLaterAndHasTheTrueTimeRefusesTheOldKey) {
    EXPECT_FALSE(believes_the_thief(NetworkTime{80s}));
}

TEST_F(AfterARevocation, ADeviceThatRestartsWithinAMinuteRefusesARecording) {
    EXPECT_FALSE(believes_the_thief(NetworkTime{60s}));
}

// A device with no plan takes its time from any beacon under the join key, which the thief still has.
TEST_F(AfterARevocation, ADeviceThatRestartsAndIsToldAnOldTimeRefusesARecording) {
    EXPECT_FALSE(believes_the_thief(NetworkTime{10s}));
}

TEST_F(AfterARevocation, ADeviceThatNoNewKeyReachesOpensNoLaterCommand) {
    const auto occasions = [&](Address node, const Key& key) {
        HopGuard guard(node, HopGuard::draw_origin(number(node)), config.hardware.clock_ppm);
        guard.use_keys(key, {});
        return Occasions{ClockMapping{}, number(epoch), guard.key_marks()};
    };
    const Occasion sealed = occasions(Address{1}, new_key).of_command(now);
    EXPECT_EQ(std::ranges::count(occasions(valve, old_key).of_arrived_command(now), sealed), 0);
    EXPECT_EQ(std::ranges::count(occasions(valve, new_key).of_arrived_command(now), sealed), 1);
}

// Commands from before the new key would otherwise fit again.
TEST_F(AfterARevocation, ADeviceThatNoNewKeyReachesNoticesThatItsTimeIsHeldBack) {
    Member member(config, device_key, epoch, first_challenge);
    const ClockMapping slowest{now, NetworkTime{10s}, 1 - 2e-6 * config.hardware.clock_ppm};
    for (Duration later = 0h; later <= 24h; later += 1h) ASSERT_TRUE(member.follow_time(now + later, slowest));
    const ClockMapping held_back{now + 24h, slowest.to_network(now + 24h), 0.9};
    Duration later = 24h;
    while (later < 25h && member.follow_time(now + later, held_back)) later += 100ms;
    EXPECT_LT(later, 24h + 5s);
}

}  // namespace
}  // namespace punctual::mesh::old_hop_key_test
