// A revoked device gains nothing by notices under the hop key that it knows. See
// journal/review-of-the-planned-link-layer.md.
#include <gtest/gtest.h>

#include "manage/sample_plan.hpp"
#include "punctual/mesh/manage/member.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh::forged_notice_test {
namespace {

constexpr Address gateway{1};
constexpr Address valve{20};
constexpr Address thief{21};
constexpr Key device_key{1};
constexpr Key old_key{2};
constexpr Key new_key{3};
constexpr Epoch epoch{4};
constexpr Challenge challenge{5};

/// A valve runs a plan from 10 s, under the old key. It never restarts, and hears all that the gateways send.
class ForgedNotice : public testing::Test {
protected:
    void SetUp() override {
        hear(10s, first_plan);
        ASSERT_EQ(key_in_use, old_key);
    }

    /// As a gateway sends it. A part for a gateway's absence has no start, and only names the new key.
    [[nodiscard]] std::vector<Parcel> part(Duration sent_at, const std::optional<Key>& hop_key, bool starts) const {
        const ParcelKey key(device_key, epoch, challenge);
        SealedAssignment sealed{.plan = encode_plan(sample_plan(valve), timing)};
        if (hop_key) sealed.wrapped_key = key.wrap(*hop_key, edition_of(sent_at));
        if (!hop_key) sealed.absent = gateway;
        sealed.key_name = name_of(new_key);
        const Buffer bytes = encode_assignment(sealed);
        PlanPiece piece{.version = edition_of(sent_at), .total_bytes = static_cast<std::uint16_t>(bytes.size())};
        if (starts) piece.starts_in = 0;
        std::vector<Parcel> parcels(bytes.size(), {.direction = Direction::down, .device = valve});
        for (; piece.offset < piece.total_bytes; ++piece.offset) {
            piece.bytes = {bytes[piece.offset]};
            key.seal(NetworkTime{sent_at}, encode_contents(piece), parcels[piece.offset]);
        }
        return parcels;
    }

    [[nodiscard]] std::vector<Parcel> notice(Duration sent_at, Duration starts_at, const Key& hop_key) const {
        PlanKeeper sender(thief, 1, config.hardware, epoch);
        sender.pass_on({edition_of(sent_at), starts_at / timing.cycle()}, hop_key);
        Parcel parcel = sender.take_parcel();
        parcel.device = valve;
        return {parcel};
    }

    void hear(Duration at, const std::vector<Parcel>& parcels) {
        for (const Parcel& parcel : parcels) {
            const Member::News news = member.open(Instant{at}, {epoch, {Instant{at}, NetworkTime{at}}}, parcel);
            if (const auto* assignment = std::get_if<Assignment>(&news)) key_in_use = assignment->hop_key;
        }
    }

    static Edition edition_of(Duration sent_at) { return static_cast<Edition>(sent_at / 1ms); }

    const StationConfig config{.address = valve};
    const Timing timing{config.hardware};
    const std::vector<Parcel> first_plan = part(10s, old_key, true);
    Member member{config, device_key, epoch, challenge};
    Key key_in_use{};
};

TEST_F(ForgedNotice, StartsNoRecordedPlanWithTheOldKey) {
    hear(20s, part(20s, new_key, true));
    ASSERT_EQ(key_in_use, new_key);
    hear(30s, first_plan);
    hear(1h, notice(10s, 1h, old_key));
    EXPECT_EQ(key_in_use, new_key);
}

TEST_F(ForgedNotice, WithADistantStartDoesNotKeepTheNewKeyOut) {
    hear(15s, notice(10s, 15min, old_key));
    hear(20s, part(20s, new_key, true));
    hear(21s, notice(20s, 22s, new_key));
    EXPECT_EQ(key_in_use, new_key);
}

// The valve hears the notice of the new key only after a standby part that was meant to have that key.
TEST_F(ForgedNotice, StartsNoStandbyPlanThatWasGivenTheOldKey) {
    hear(20s, part(20s, new_key, false));
    hear(23s, part(23s, std::nullopt, false));
    hear(24s, notice(20s, 22s, new_key));
    ASSERT_EQ(key_in_use, new_key);
    hear(1h, notice(23s, 1h, old_key));
    EXPECT_EQ(key_in_use, new_key);
}

}  // namespace
}  // namespace punctual::mesh::forged_notice_test
