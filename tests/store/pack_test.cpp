#include "punctual/store/pack.hpp"

#include <gmock/gmock.h>

#include "punctual/core/random.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "punctual/store/bit_coder.hpp"

namespace punctual {
namespace {

/// Of any width up to that many bits.
std::uint64_t any_number(Random& random, unsigned most_bits = 64) {
    const std::uint64_t bits = std::uint64_t{random.below(1U << 22)} << 42 ^
                               std::uint64_t{random.below(1U << 21)} << 21 ^ random.below(1U << 21);
    const unsigned width = random.below(most_bits + 1);
    return width == 0 ? 0 : bits >> (64 - width);
}

Duration any_time(Random& random) { return Duration{any_number(random, 55)} * (random.chance(0.5) ? 1 : -1); }

/// Mostly steady readings, and among them rows with any numbers, kinds, payloads, texts and labels.
std::vector<StoreEntry> varied_entries(Random& random) {
    std::vector<StoreEntry> entries;
    const std::uint32_t flows = 1 + random.below(300);
    for (LogPosition position = 70; position < 470; ++position) {
        Buffer entry = blank_record();
        entry[0] = 1 + random.below(store_version);
        for (std::uint32_t batches = random.below(4); batches > 0; --batches) {
            const bool is_odd = random.chance(0.1);
            Buffer rows;
            for (std::uint32_t count = random.below(6); count > 0; --count) {
                Buffer payload(is_odd ? random.below(max_payload_bytes + 1) : 5);
                for (std::size_t byte = is_odd ? 0 : 4; byte < payload.size(); ++byte)
                    payload[byte] = random.below(256);
                const Buffer text(is_odd ? random.below(30) : 0, random.below(256));
                BatchRow row{.flow = static_cast<FlowId>(2 * random.below(flows)),
                             .serial = position,
                             .payload = payload,
                             .text = text};
                if (is_odd) {
                    if (random.chance(0.2)) row.flow = FlowId{0xffff};
                    row.kind = static_cast<wire::RowKind>(random.below(256));
                    row.serial = any_number(random);
                    row.before_end = any_time(random);
                    row.uncertainty = any_time(random);
                    row.code = random.below(256);
                    row.label = {static_cast<Meaning>(any_number(random, 32)), random.chance(0.5)};
                    if (random.chance(0.5)) row.label.limits = ValueRange{0, static_cast<float>(random.below(3))};
                }
                put_row(rows, row);
            }
            const UtcTime end{is_odd ? any_time(random) : std::chrono::days{20'000} + Duration{1000 * position}};
            const BatchId id{{static_cast<Address>(random.below(3)), 9}, is_odd ? any_number(random) : position};
            encode(entry, wire::Batch{id, {is_odd ? UtcTime{any_time(random)} : end, end}, rows});
        }
        seal_record(entry);
        entries.push_back({position, entry});
    }
    return entries;
}

/// Each with its time in place of `before_end`, so that its batch does not matter.
void add_rows_of(FlowId flow, ByteView entry, Buffer& rows) {
    for_each_batch(entry, [&](const wire::Batch& batch) {
        for_each_row(batch, [&](BatchRow row) {
            row.before_end = row.at(batch).time_since_epoch();
            if (row.flow == flow) put_row(rows, row);
        });
    });
}

TEST(BitCoder, GivesBackNumbersOfEveryWidth) {
    Random random(1);
    std::vector<std::uint64_t> numbers{UINT64_MAX, UINT64_MAX, 0, 0, 1ULL << 63};
    while (numbers.size() < 10'000) numbers.push_back(any_number(random));
    BitWriter writer;
    BitColumn column;
    for (const std::uint64_t number : numbers) writer.code(column, number);
    BitReader reader(writer.finish());
    column = {};
    for (const std::uint64_t number : numbers) {
        std::uint64_t read = 0;
        reader.code(column, read);
        ASSERT_EQ(read, number);
    }
    EXPECT_TRUE(reader.ok());
}

TEST(Pack, GivesBackEveryEntryAndEachFlowsRows) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
        Random random(seed);
        const std::vector<StoreEntry> entries = varied_entries(random);
        const Buffer packed = pack(entries).value();
        EXPECT_TRUE(is_pack(packed));
        EXPECT_EQ(start_of_pack(packed), 70);
        const std::vector<StoreEntry> again = unpack(packed).value();
        EXPECT_TRUE(std::ranges::equal(entries, again, {}, &StoreEntry::bytes, &StoreEntry::bytes));
        EXPECT_EQ(again.back().position, entries.back().position);
        for (const std::uint32_t number : {0U, 1U, 0xfffeU, 0xffffU, 2 * random.below(300), 2 * random.below(30)}) {
            const auto flow = static_cast<FlowId>(number);
            Buffer stored;
            for (const StoreEntry& entry : entries) add_rows_of(flow, entry.bytes, stored);
            Buffer found;
            add_rows_of(flow, unpack_flow(packed, flow).value(), found);
            EXPECT_EQ(found, stored) << "seed " << seed << ", flow " << number;
        }
    }
}

TEST(Pack, IsNotMadeOfWhatItCouldNotGiveBack) {
    Random random(1);
    std::vector<StoreEntry> entries = varied_entries(random);
    entries[9].bytes.back() ^= 1;
    EXPECT_FALSE(pack(entries));
    // A later release may add to a row what this one can't read.
    const Buffer row{0, 0, 0, 0, 0, 0, 0x80, 0x20, 0};
    entries[9].bytes = to_note(wire::Batch{.rows = row});
    EXPECT_FALSE(pack(entries));
}

TEST(Pack, ThatIsDamagedAnywhereGivesNoWrongRow) {
    Random random(2);
    const Buffer packed = pack(varied_entries(random)).value();
    const Buffer right = unpack_flow(packed, FlowId{0}).value();
    for (std::size_t byte = 1; byte < packed.size(); byte += 1 + byte / 20) {
        Buffer flipped = packed;
        flipped[byte] ^= 1 << random.below(8);
        for (const ByteView damaged : {view(flipped), view(packed).first(byte)}) {
            EXPECT_FALSE(unpack(damaged)) << byte;
            EXPECT_EQ(unpack_flow(damaged, FlowId{0}).value_or(right), right) << byte;
        }
    }
}

TEST(Pack, TakesUnderNineBytesForAReadingThatWanders) {
    Random random(3);
    std::map<UtcTime, std::tuple<FlowId, Serial, UtcTime, float>> arrivals;
    for (std::uint16_t flow = 0; flow < 600; ++flow) {
        const UtcTime start = UtcTime{std::chrono::days{20'000}} + random.between(0ms, 250ms);
        const Serial first = random.below(100'000);
        for (int count = 0; count < 14; ++count) {
            const UtcTime at = start + count * 250ms + random.between(0ms, 1ms);
            const auto value = static_cast<float>((5 + flow) * (1 + random.uniform() / 500));
            arrivals[at + random.between(5ms, 60ms)] = {FlowId{flow}, first + count, at, value};
        }
    }
    std::vector<StoreEntry> entries;
    for (const auto& [arrived, reading] : arrivals) {
        const auto& [flow, serial, at, value] = reading;
        const auto bytes = std::bit_cast<std::array<std::uint8_t, 4>>(value);
        const Buffer payload{bytes[3], bytes[2], bytes[1], bytes[0], 0};
        Buffer row;
        put_row(row, {.flow = flow, .serial = serial, .uncertainty = arrived - at, .payload = payload});
        entries.push_back({entries.size(), to_note(wire::Batch{{{}, entries.size()}, {at, at}, row})});
    }
    EXPECT_LT(pack(entries).value().size(), 9 * arrivals.size());
}

}  // namespace
}  // namespace punctual
