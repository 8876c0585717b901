#include "punctual/store/pack.hpp"

#include <algorithm>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/store/bit_coder.hpp"
#include "punctual/store/flow_columns.hpp"

namespace punctual {
namespace {

/// An entry begins with its version, which is never this.
constexpr std::uint8_t pack_mark = 0x7f;
/// A flow's history decodes half of a group. Each group's first guesses and checksum cost about 60 bytes.
constexpr std::size_t least_group_rows = 512;
/// Two such times differ by no more than a row can say.
constexpr Duration furthest_time{codec::max_ticks / 2};

// A pack is its mark, its `PackHead` as a note, and the parts that the head lists. First comes the `Layout`, which puts
// the rows back into their batches and entries, then the list of the rows' shapes, and then groups of flows in columns.
constexpr std::size_t layout_part = 0;
constexpr std::size_t shapes_part = 1;
constexpr std::size_t first_group = 2;

struct PackHead {
    struct Part {
        FlowId first_flow{};
        std::uint64_t bytes = 0;
        std::uint32_t checksum = 0;
        static auto fields(auto& self) { return std::tie(self.first_flow, self.bytes, self.checksum); }
    };
    LogPosition from = 0;
    std::vector<Part> parts;
    static auto fields(auto& self) { return std::tie(self.from, self.parts); }
};

struct Layout {
    std::vector<StreamId> streams;
    std::uint64_t entries = 0;
    ByteView bits;
    static auto fields(auto& self) { return std::tie(self.streams, self.entries, self.bits); }
};

struct PackOpening {
    std::uint8_t mark = pack_mark;
    ByteView head;
    static auto fields(auto& self) { return std::tie(self.mark, self.head); }
};

/// A batch's numbers as they are coded.
struct BatchNumbers {
    std::uint64_t stream = 0;  ///< In `Layout::streams`.
    std::uint64_t number = 0;
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    std::uint64_t rows = 0;
};

std::uint64_t ticks_of(UtcTime time) { return static_cast<std::uint64_t>(time.time_since_epoch().count()); }
UtcTime time_of(std::uint64_t ticks) { return UtcTime{Duration{static_cast<std::int64_t>(ticks)}}; }

/// The times of the earliest and the latest, which for readings are their batch's span.
std::pair<std::uint64_t, std::uint64_t> span_of(std::span<const FlowRow> rows) {
    if (rows.empty()) return {};
    const auto [first, last] =
        std::ranges::minmax_element(rows, {}, [](const FlowRow& row) { return time_of(row.at); });
    return {first->at, last->at};
}

template <class Coder>
class LayoutCoder {
public:
    /// `rows` are in the log's order.
    LayoutCoder(Coder& coder, std::span<const FlowRow> rows) : coder_(coder), rows_left_(rows) {}

    void code_entry(std::uint64_t& version, std::uint64_t& batches) {
        coder_.code_near(versions_, version, version_);
        coder_.code(entry_lengths_, batches);
        version_ = version;
    }

    /// Gives the batch's rows, or nothing if the numbers can't be.
    std::optional<std::span<const FlowRow>> code_batch(BatchNumbers& batch) {
        coder_.code(streams_, batch.stream);
        coder_.code_near(batch_lengths_, batch.rows, 1);
        // Streams are numbered as they first come.
        if (batch.stream > next_numbers_.size() || batch.rows > rows_left_.size()) return std::nullopt;
        if (batch.stream == next_numbers_.size()) next_numbers_.push_back(0);
        coder_.code_near(numbers_, batch.number, next_numbers_[batch.stream]);
        next_numbers_[batch.stream] = batch.number + 1;
        const auto rows = rows_left_.first(batch.rows);
        rows_left_ = rows_left_.subspan(batch.rows);
        const auto [earliest, latest] = span_of(rows);
        coder_.code_near(starts_, batch.from, earliest);
        coder_.code_near(ends_, batch.to, latest);
        return rows;
    }

private:
    Coder& coder_;
    std::span<const FlowRow> rows_left_;
    BitColumn versions_, entry_lengths_, streams_, batch_lengths_, numbers_, starts_, ends_;
    std::uint64_t version_ = store_version;
    std::vector<std::uint64_t> next_numbers_;
};

/// Takes the entries' rows into `flows`, and gives their `Layout`. Nothing if some can't be packed.
std::optional<Buffer> take_apart(const std::vector<StoreEntry>& entries, FlowRows& flows) {
    Layout layout{.entries = entries.size()};
    std::vector<BatchNumbers> batches;
    std::vector<std::uint64_t> entry_lengths;
    bool sound = true;
    for (const StoreEntry& entry : entries) {
        const std::size_t batches_before = batches.size();
        sound &= for_each_batch(entry.bytes, [&](const wire::Batch& batch) {
            const std::size_t rows_before = flows.rows.size();
            for_each_row(batch, [&](const BatchRow& row) {
                sound &= std::chrono::abs(row.at(batch).time_since_epoch()) <= furthest_time;
                flows.add(row, batch);
            });
            const auto stream = std::ranges::find(layout.streams, batch.id.stream) - layout.streams.begin();
            if (stream == std::ssize(layout.streams)) layout.streams.push_back(batch.id.stream);
            batches.push_back({static_cast<std::uint64_t>(stream), batch.id.number, ticks_of(batch.times.from),
                               ticks_of(batch.times.to), flows.rows.size() - rows_before});
        });
        if (!sound) return std::nullopt;
        entry_lengths.push_back(batches.size() - batches_before);
    }
    BitWriter writer;
    LayoutCoder coder(writer, flows.rows);
    auto batch = batches.begin();
    for (std::size_t entry = 0; entry < entries.size(); ++entry) {
        std::uint64_t version = entries[entry].bytes.front();
        coder.code_entry(version, entry_lengths[entry]);
        for (std::uint64_t left = entry_lengths[entry]; left > 0; --left) coder.code_batch(*batch++);
    }
    layout.bits = writer.finish();
    return encoded(layout);
}

/// `flows` has its rows in the log's order.
std::optional<std::vector<StoreEntry>> put_together(LogPosition from, const Layout& layout, const FlowRows& flows) {
    std::vector<StoreEntry> entries;
    BitReader reader(layout.bits);
    LayoutCoder coder(reader, flows.rows);
    Buffer entry;
    Buffer rows;
    while (entries.size() < layout.entries && reader.ok()) {
        std::uint64_t version = 0;
        std::uint64_t batches = 0;
        coder.code_entry(version, batches);
        entry.assign(1, static_cast<std::uint8_t>(version));
        for (; batches > 0 && reader.ok(); --batches) {
            BatchNumbers batch;
            const auto its_rows = coder.code_batch(batch);
            if (!its_rows || batch.stream >= layout.streams.size()) return std::nullopt;
            rows.clear();
            for (const FlowRow& row : *its_rows) flows.put(rows, row, batch.to);
            encode(entry,
                   wire::Batch{
                       {layout.streams[batch.stream], batch.number}, {time_of(batch.from), time_of(batch.to)}, rows});
        }
        seal_record(entry);
        entries.push_back({from + entries.size(), entry});
    }
    return reader.ok() ? std::optional(std::move(entries)) : std::nullopt;
}

struct OpenPack {
    PackHead head;
    std::vector<ByteView> parts;

    /// Nothing if the part is damaged.
    [[nodiscard]] std::optional<ByteView> part(std::size_t index) const {
        return checksum(parts[index]) == head.parts[index].checksum ? std::optional(parts[index]) : std::nullopt;
    }
    bool take_shapes(FlowRows& into) const {
        const std::optional<ByteView> bytes = part(shapes_part);
        return bytes && take_shape_list(*bytes, into);
    }
    bool take_group(std::size_t index, std::optional<FlowId> flow, FlowRows& into) const {
        const std::optional<ByteView> bytes = part(index);
        return bytes && take_columns(*bytes, flow, into);
    }
};

std::optional<OpenPack> open_pack(ByteView pack) {
    PackOpening opening;
    codec::Decoder decoder(pack);
    decoder.take(opening);
    std::optional<PackHead> head = decoder.ok() ? from_note<PackHead>(opening.head) : std::nullopt;
    if (!head || head->parts.size() < first_group) return std::nullopt;
    OpenPack open{std::move(*head)};
    ByteView rest(opening.head.data() + opening.head.size(), pack.data() + pack.size());
    for (const PackHead::Part& part : open.head.parts) {
        if (part.bytes > rest.size()) return std::nullopt;
        open.parts.push_back(rest.first(part.bytes));
        rest = rest.subspan(part.bytes);
    }
    return open;
}

}  // namespace

std::optional<Buffer> pack(const std::vector<StoreEntry>& entries) {
    FlowRows flows;
    const std::optional<Buffer> layout = entries.empty() ? std::nullopt : take_apart(entries, flows);
    if (!layout) return std::nullopt;

    PackHead head{entries.front().position};
    Buffer parts;
    const auto add_part = [&](std::uint64_t first_flow, const Buffer& bytes) {
        head.parts.push_back({static_cast<FlowId>(first_flow), bytes.size(), checksum(bytes)});
        parts.insert(parts.end(), bytes.begin(), bytes.end());
    };
    add_part(0, *layout);
    add_part(0, to_shape_list(flows));
    std::ranges::stable_sort(
        flows.rows, {}, [&](const FlowRow& row) { return row.flow << 8 | number(flows.shapes[row.shape].row.kind); });
    for (std::span<const FlowRow> left = flows.rows; !left.empty();) {
        std::size_t count = std::min(least_group_rows, left.size());
        while (count < left.size() && left[count].flow == left[count - 1].flow) ++count;
        add_part(left.front().flow, to_columns(flows, left.first(count)));
        left = left.subspan(count);
    }

    const Buffer head_note = to_note(head);
    Buffer packed = encoded(PackOpening{.head = head_note});
    packed.insert(packed.end(), parts.begin(), parts.end());

    std::size_t plain_bytes = 0;
    for (const StoreEntry& entry : entries) plain_bytes += entry.bytes.size();
    const auto is_same = [](const StoreEntry& one, const StoreEntry& other) {
        return one.position == other.position && one.bytes == other.bytes;
    };
    const auto again = packed.size() < plain_bytes ? unpack(packed) : std::nullopt;
    return again && std::ranges::equal(*again, entries, is_same) ? std::optional(std::move(packed)) : std::nullopt;
}

bool is_pack(ByteView stored) { return !stored.empty() && stored.front() == pack_mark; }

std::optional<LogPosition> start_of_pack(ByteView pack) {
    const std::optional<OpenPack> open = open_pack(pack);
    return open ? std::optional(open->head.from) : std::nullopt;
}

std::optional<std::vector<StoreEntry>> unpack(ByteView pack) {
    const std::optional<OpenPack> open = open_pack(pack);
    FlowRows flows;
    if (!open || !open->take_shapes(flows)) return std::nullopt;
    // Few rows take less.
    flows.rows.reserve(pack.size() / 6);
    for (std::size_t group = first_group; group < open->parts.size(); ++group) {
        if (!open->take_group(group, std::nullopt, flows)) return std::nullopt;
    }
    std::vector<FlowRow> in_order(flows.rows.size());
    for (const FlowRow& row : flows.rows) {
        if (row.place >= in_order.size()) return std::nullopt;
        in_order[row.place] = row;
    }
    for (std::size_t place = 0; place < in_order.size(); ++place) {
        if (in_order[place].place != place) return std::nullopt;
    }
    flows.rows = std::move(in_order);
    const std::optional<ByteView> bytes = open->part(layout_part);
    const std::optional<Layout> layout = bytes ? decode<Layout>(*bytes) : std::nullopt;
    return layout ? put_together(open->head.from, *layout, flows) : std::nullopt;
}

std::optional<Buffer> unpack_flow(ByteView pack, FlowId flow) {
    const std::optional<OpenPack> open = open_pack(pack);
    FlowRows flows;
    if (!open || !open->take_shapes(flows)) return std::nullopt;
    const auto groups = std::span(open->head.parts).subspan(first_group);
    const auto after = std::ranges::upper_bound(groups, flow, {}, &PackHead::Part::first_flow) - groups.begin();
    if (after > 0 && !open->take_group(first_group + after - 1, flow, flows)) return std::nullopt;
    if (flows.rows.empty()) return Buffer{};
    // Of a row that several batches have, history keeps what came first.
    std::ranges::sort(flows.rows, {}, &FlowRow::place);
    const auto [earliest, latest] = span_of(flows.rows);
    Buffer rows;
    for (const FlowRow& row : flows.rows) flows.put(rows, row, latest);
    return to_note(wire::Batch{{}, {time_of(earliest), time_of(latest)}, rows});
}

}  // namespace punctual
