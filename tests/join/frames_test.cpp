#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "join/fuzz_input.hpp"
#include "join/rig/rig.hpp"
#include "punctual/mesh/join/wire_time.hpp"

namespace punctual::mesh::frames_test {
namespace {

const Timing timing{Hardware()};
const JoinCodec codec(rig_join_key, timing);

std::uint8_t random_byte(Random& random) { return static_cast<std::uint8_t>(random.below(256)); }

/// Small values are as likely as large ones.
std::int64_t random_number(Random& random, std::uint32_t most_bits) {
    return static_cast<std::int64_t>(low_bits(random.bits(), random.below(most_bits + 1)));
}

JoinFrame random_frame(Random& random) {
    const auto rank = static_cast<Rank>(random_number(random, rank_bits));
    const auto challenge = static_cast<Challenge>(random_number(random, challenge_bits));
    if (random.chance(0.1)) return Knock{};
    if (random.chance(0.2)) return Call{challenge, random.chance(0.5)};
    if (random.chance(0.4)) {
        Parcel parcel{random.chance(0.5) ? Direction::up : Direction::down, static_cast<Address>(random.below(5))};
        while (parcel.direction == Direction::down && random.chance(0.5) && parcel.route.size() < most_route_hops)
            parcel.route.push_back(static_cast<Address>(random.below(5)));
        parcel.sealed.resize(random.below(sealed_room(parcel.route.size()) + 1), random_byte(random));
        ParcelFrame frame{rank, {parcel}};
        while (frame.parcels.size() < most_frame_parcels &&
               bytes_for((frame.parcels.size() + 1) * encoded_bits(parcel)) <= most_parcel_bytes && random.chance(0.7))
            frame.parcels.push_back(parcel);
        return frame;
    }
    Beacon beacon{static_cast<Epoch>(random_number(random, 32)),
                  static_cast<PlantSize>(random.below(number(largest_plant_size) + 1)),
                  NetworkTime(random_number(random, 44) * timing.tick)};
    beacon.stamp = stamp_at(beacon.sent_at, timing) - random_number(random, 10);
    beacon.rank = rank;
    beacon.is_minority = random.chance(0.2);
    beacon.crystal = {static_cast<std::uint16_t>(random_number(random, CrystalReading::phase_bits)),
                      static_cast<std::uint16_t>(random.bits()),
                      static_cast<std::uint8_t>(random_number(random, CrystalReading::doubt_bits))};
    if (random.chance(0.3))
        beacon.gateway = {radio_group(random.below(100)), static_cast<std::uint8_t>(1 + random.below(most_radios))};
    if (random.chance(0.3)) beacon.answers = challenge;
    if (random.chance(0.5)) beacon.statement.resize(ClockStatement::static_capacity, random_byte(random));
    return beacon;
}

TEST(JoinFrames, OpenAsTheyWereSealedAndNotIfAltered) {
    Random random(1);
    for (int count = 0; count < 5000; ++count) {
        const JoinFrame contents = random_frame(random);
        Frame frame{Address{3}, Address{4}};
        codec.seal(contents, frame);
        ASSERT_EQ(codec.open(frame), contents);
        ASSERT_FALSE(codec.open({Address{4}, Address{3}, 0, frame.body}));
        ASSERT_FALSE(JoinCodec(Key{9}, timing).open(frame));
        frame.body[random.below(frame.body.size())] ^= 1 << random.below(8);
        ASSERT_FALSE(codec.open(frame));
    }
}

TEST(JoinFrames, AnAcknowledgementIsItsSendersAlone) {
    const RelayState state{300, 17, true};
    const AckBody body = codec.seal_ack(Address{3}, state);
    EXPECT_EQ(codec.open_ack(Address{3}, body), state);
    EXPECT_FALSE(codec.open_ack(Address{4}, body));
    EXPECT_FALSE(codec.open_ack(Address{3}, {}));
}

Buffer random_piece(Random& random, JoinStep step) {
    const NetworkTime time(Duration(random_number(random, 56)) * (random.chance(0.1) ? -1 : 1));
    const auto epoch = static_cast<Epoch>(random.below(3));
    if (step <= JoinStep::beacon_in_time) {
        Frame frame;
        codec.seal(random_frame(random), frame);
        return {frame.body.begin(), frame.body.end() - tag_bytes};
    }
    if (step == JoinStep::from_peer && random.chance(0.5)) {
        const WireTime::Standing standing{epoch, static_cast<PlantSize>(random.below(70)), time, random.below(4)};
        return encoded(WireTime::Message{WireTime::Status{standing, time}});
    }
    if (step == JoinStep::from_peer) return encoded(WireTime::Message{WireTime::Pong{Instant(), epoch, time}});
    if (step == JoinStep::resume) {
        return Rig(chain(1), 1 + random.below(2)).nodes[0]->joining.save();
    }
    return Buffer(random.below(60));
}

Buffer random_input(Random& random) {
    Buffer input;
    for (int count = 0; count < 150; ++count) {
        const auto step = static_cast<JoinStep>(
            random.below(random.chance(0.2) ? number(JoinStep::count) : number(JoinStep::resume)));
        const JoinStep taken = random.chance(0.1) ? JoinStep::wait : step;
        Buffer piece = random_piece(random, taken);
        for (std::uint8_t& byte : piece) {
            if (random.chance(0.01)) byte = random_byte(random);
        }
        input.insert(input.end(), {number(taken), random_byte(random), random_byte(random),
                                   static_cast<std::uint8_t>(piece.size())});
        input.insert(input.end(), piece.begin(), piece.end());
    }
    return input;
}

TEST(JoinFuzz, NeighboursAndPeersThatSayAnythingBringNoNodeDown) {
    const char* corpus = std::getenv("PUNCTUAL_FUZZ_CORPUS");
    JoinTally total;
    for (std::uint64_t count = 0; count < 100; ++count) {
        Random random(first_seed(), count);
        const Buffer input = random_input(random);
        if (corpus != nullptr) {
            std::ofstream file(std::filesystem::path(corpus) / std::to_string(count), std::ios::binary);
            std::ranges::copy(input, std::ostreambuf_iterator(file));
        }
        JoinTally tally;
        ASSERT_NO_THROW(tally = feed_join_input(view(input))) << "input " << count;
        total = {total.well_formed + tally.well_formed, total.arrivals + tally.arrivals};
    }
    // The input gets past the guards, and so tests what is behind them.
    EXPECT_GT(total.well_formed, 5000);
    EXPECT_GT(total.arrivals, 500);
}

}  // namespace
}  // namespace punctual::mesh::frames_test
