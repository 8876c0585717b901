#include <gtest/gtest.h>

#include "gateway/cluster.hpp"
#include "gateway/fuzz_input.hpp"
#include "punctual/gateway/segment_index.hpp"
#include "punctual/gateway/stored_format.hpp"

namespace punctual::testing {
namespace {

using Piece = std::pair<Victim, Buffer>;

std::vector<Piece> sound_pieces() {
    const UtcTime at{std::chrono::days{20'000}};
    const Buffer rows = encoded(BatchRow{});
    const wire::Batch batch{{{Address{1}, 5}, 2}, {at, at}, rows};
    Holdings held;
    held.add(batch.id);
    const wire::DirectoryUpdate update{Cluster(2).directory};

    const wire::StoreMark mark{wire::StoreId{1}};
    const wire::GoneStore gone{.span = batch.times, .lost_with = {mark.store}, .damaged = {{mark.store}}};
    const wire::Offer offer{held, {{{mark.store}, {wire::StoreId{2}, Address{1}, "GW", 1, gone}}}, mark, mark};
    std::vector<Piece> pieces{{Victim::entry, encoded(batch)},
                              {Victim::segment_note, encoded(Segment{0, 1, 9, batch.times, held})}};
    const auto add = [&]<class Protocol>(Victim victim, std::initializer_list<Protocol> messages) {
        for (const Protocol& message : messages) {
            encode_message<Protocol>(pieces.emplace_back(victim, Buffer{}).second, message);
        }
    };
    add(Victim::from_peer, std::initializer_list<wire::ToPeer>{
                               batch, wire::Synced{batch.id}, wire::Ping{}, wire::Pong{{}, at}, offer,
                               wire::Want{held, at}, wire::Page{{batch}, at}, wire::SerialBlocks{{{sensor, 9}}},
                               wire::DirectoryStamp{2, 3}, update, PlantKeys{}.next_stage({1}),
                               wire::StoredSwitch{PlantKeys{}.next_stage({1}).next_stage({}).next_stage({})}});
    add(Victim::from_client,
        std::initializer_list<wire::ToGateway>{
            wire::Hello{}, ClockBeat{{}, {{}}}, wire::Command{valve, 1, {1, 2, 3, 4}}, wire::Claims{"a", {{}}},
            wire::Interests{{{valve, wire::Stance::ousts, 3}}}, wire::Checkpoints{{{sensor, 1, {2}}}},
            wire::Notes{1, {{valve, wire::RowKind::status, 1, at}}},
            wire::HistoryRequest{2, sensor, wire::RowKind::arrival, {}, at + 1h, 0, 2}, update});
    add(Victim::to_controller,
        std::initializer_list<wire::ToController>{
            wire::Pulse{}, wire::Evidence{{{}}, {{{}, 1, {}, PathReport{}}}, {{}}}, wire::HistoryReply{1, {{}}},
            wire::Fences{{{valve, 1}}}, wire::Owners{{{{valve, wire::Stance::holds, 3}, 7}}, true}, update});
    return pieces;
}

void append(Buffer& input, const Piece& piece) {
    input.push_back(number(piece.first));
    input.push_back(static_cast<std::uint8_t>(piece.second.size()));
    input.insert(input.end(), piece.second.begin(), piece.second.end());
}

TEST(Fuzz, SoundMessagesAreAllUnderstood) {
    Buffer input;
    for (const Piece& piece : sound_pieces()) append(input, piece);
    EXPECT_EQ(feed_fuzz_input(input), 0);
}

TEST(Fuzz, DamagedMessagesAndRecordsBringNoGatewayDown) {
    const std::vector<Piece> sound = sound_pieces();
    Random random(1);
    std::uint64_t rejected = 0;
    for (int round = 0; round < 1000; ++round) {
        Buffer input;
        for (int count = 0; count < 8; ++count) {
            Piece piece = sound[random.below(sound.size())];
            Buffer& bytes = piece.second;
            const auto place = bytes.begin() + random.below(bytes.size());
            if (random.chance(0.7)) {
                *place = static_cast<std::uint8_t>(random.bits());
            } else {
                bytes.insert(place, 1 + random.below(9), 0xff);
            }
            append(input, piece);
        }
        rejected += feed_fuzz_input(input);
    }
    EXPECT_GT(rejected, 1000);
}

}  // namespace
}  // namespace punctual::testing
