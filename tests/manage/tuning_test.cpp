#include <gtest/gtest.h>

#include "punctual/mesh/join/join_frames.hpp"
#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {
namespace {

TEST(Tunings, ABeaconTellsOfAChangeUntilItsStartAndThenOnlyOfTheChannels) {
    const Timing timing{Hardware{}};
    const JoinCodec codec(Key{1}, timing);
    const Duration period = Timetable::beacon_period(timing);
    const Tuning tuning{7, channel_set({11, 12}), channel_set({12, 26}), NetworkTime(20 * period)};
    const auto heard_at = [&](NetworkTime time) {
        Frame frame{Address{1}, broadcast};
        codec.seal(Beacon{.size = largest_plant_size, .sent_at = time, .tuning = tuning}, frame);
        return std::get<Beacon>(codec.open(frame).value()).tuning.value();
    };
    for (const Duration lead : {timing.tick, period, 7 * period + timing.tick})
        EXPECT_EQ(heard_at(tuning.from - lead), tuning);
    EXPECT_EQ(heard_at(tuning.from), (Tuning{7, tuning.after, tuning.after}));
}

TEST(Tunings, AnEarlierChangeNeverReplacesALaterOne) {
    const Tuning earlier{.changes = 255, .from = NetworkTime(1h)};
    const Tuning later{.changes = 0};
    EXPECT_TRUE(later.replaces(earlier));
    EXPECT_FALSE(earlier.replaces(later));
}

TEST(Tunings, AReportThatNamesItsChannelsIsReadWithAnySetup) {
    const Hardware device{.channels = {12, 20, 26}};
    HeardLink link{.from = Address{3}, .delivery = 1};
    link.signal_dbm[12] = -88;
    link.signal_dbm[20] = -80;
    link.signal_dbm[26] = -84;
    const DeviceReport report{.purpose = DeviceReport::Purpose::survey,
                              .links = {to_report(link, device)},
                              .channels = channel_set(device.channels)};
    EXPECT_EQ(decode_report(encode_contents(report, device), {.channels = {11}}), report);
    EXPECT_FLOAT_EQ(from_report(report.links.front(), Hardware{}).signal_dbm[15], -84);
}

}  // namespace
}  // namespace punctual::mesh
