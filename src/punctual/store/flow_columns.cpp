#include "punctual/store/flow_columns.hpp"

#include <array>

#include "punctual/store/bit_coder.hpp"

namespace punctual {
namespace {

constexpr std::size_t usual_shape_bytes = 32;
constexpr std::size_t word_bytes = 4;
constexpr std::size_t most_words = max_payload_bytes / word_bytes;

struct StoredColumns {
    std::uint64_t series = 0;
    ByteView bits;
    static auto fields(auto& self) { return std::tie(self.series, self.bits); }
};

/// A shape is stored as a row without flow, serial or times. Its payload is one byte, which is the real payloads' size.
void put_shape(Buffer& out, const RowShape& shape) {
    const std::array size{static_cast<std::uint8_t>(shape.payload_bytes)};
    BatchRow row = shape.row;
    row.payload = size;
    put_row(out, row);
}

/// A row's numbers as they are coded, but for its payload.
struct Numbers {
    std::uint64_t shape = 0;
    std::uint64_t serial = 0;
    std::uint64_t at = 0;
    std::uint64_t uncertainty = 0;
    std::uint64_t place = 0;
};

/// Codes series one after another. A series is the rows of one flow and kind.
template <class Coder>
class SeriesCoder {
public:
    explicit SeriesCoder(Coder& coder) : coder_(coder) {}

    void begin(std::uint64_t& flow, std::uint64_t& rows) {
        coder_.code_near(flows_, flow, flow_ + 1);
        coder_.code(lengths_, rows);
        flow_ = flow;
        done_ = 0;
    }

    /// Each series' first row is guessed from that of the series before, and so are its first steps.
    void code(Numbers& row) {
        Columns& columns = columns_[std::min(done_, columns_.size() - 1)];
        const Numbers& last = done_ == 0 ? first_ : last_;
        coder_.code_near(columns.shape, row.shape, last.shape);
        coder_.code_near(columns.serial, row.serial, last.serial + (done_ == 0 ? 0 : 1));
        // Readings that went to other gateways leave gaps.
        const std::uint64_t steps = done_ == 0 ? 0 : row.serial - last.serial;
        coder_.code_near(columns.at, row.at, last.at + steps * period_);
        coder_.code(uncertainties_, row.uncertainty);
        coder_.code_near(columns.place, row.place, last.place + steps * place_period_);
        if (steps > 0) {
            period_ = each_of(steps, row.at - last.at);
            // Delays vary from row to row, so the mean from the series' start is the better guess.
            place_period_ = each_of(row.serial - first_.serial, row.place - first_.place);
        }
        last_ = row;
        if (done_++ == 0) first_ = row;
    }

    /// Follows `code` for each four bytes of the payload, which have their high byte first as values do.
    void code_word(std::size_t index, std::uint64_t& word) {
        coder_.code_near(words_[done_ == 1 ? 0 : 1][index], word, last_words_[index]);
        last_words_[index] = word;
    }

private:
    struct Columns {
        BitColumn shape, serial, at, place;
    };

    static std::uint64_t each_of(std::uint64_t steps, std::uint64_t total) { return steps > 1 ? total / steps : total; }

    Coder& coder_;
    BitColumn flows_, lengths_, uncertainties_;
    std::array<Columns, 3> columns_;  ///< For a series' first row, its second, and the rest, whose guesses are better.
    std::array<std::array<BitColumn, most_words>, 2> words_;
    std::array<std::uint64_t, most_words> last_words_{};
    std::uint64_t flow_ = 0;
    std::size_t done_ = 0;
    Numbers first_, last_;
    std::uint64_t period_ = 0;
    std::uint64_t place_period_ = 0;
};

}  // namespace

void FlowRows::add(const BatchRow& row, const wire::Batch& batch) {
    const RowShape shape{{.kind = row.kind, .code = row.code, .text = row.text, .label = row.label},
                         row.payload.size()};
    Buffer stored;
    stored.reserve(usual_shape_bytes);
    put_shape(stored, shape);
    const auto [known, is_new] = shape_numbers.try_emplace({stored.begin(), stored.end()}, shapes.size());
    if (is_new) shapes.push_back(shape);
    rows.push_back({number(row.flow), row.serial, static_cast<std::uint64_t>(row.at(batch).time_since_epoch().count()),
                    static_cast<std::uint64_t>(row.uncertainty.count()), rows.size(), known->second,
                    static_cast<std::uint32_t>(payloads.size())});
    payloads.insert(payloads.end(), row.payload.begin(), row.payload.end());
}

void FlowRows::put(Buffer& out, const FlowRow& row, std::uint64_t end) const {
    const RowShape& shape = shapes[row.shape];
    BatchRow whole = shape.row;
    whole.flow = static_cast<FlowId>(row.flow);
    whole.serial = row.serial;
    whole.before_end = Duration{static_cast<std::int64_t>(end - row.at)};
    whole.uncertainty = Duration{static_cast<std::int64_t>(row.uncertainty)};
    whole.payload = ByteView(payloads).subspan(row.payload_from, shape.payload_bytes);
    put_row(out, whole);
}

Buffer to_shape_list(const FlowRows& all) {
    Buffer bytes;
    for (const RowShape& shape : all.shapes) put_shape(bytes, shape);
    return bytes;
}

bool take_shape_list(ByteView bytes, FlowRows& into) {
    for (codec::Decoder decoder(bytes); !decoder.at_end();) {
        const BatchRow row = take_row(decoder);
        if (!decoder.ok() || row.payload.size() != 1 || row.payload[0] > max_payload_bytes) return false;
        into.shapes.push_back({row, row.payload[0]});
    }
    return true;
}

Buffer to_columns(const FlowRows& all, std::span<const FlowRow> some) {
    StoredColumns stored;
    BitWriter writer;
    SeriesCoder coder(writer);
    const auto series_of = [&](const FlowRow& row) { return std::pair{row.flow, all.shapes[row.shape].row.kind}; };
    for (; !some.empty(); ++stored.series) {
        std::uint64_t flow = some.front().flow;
        std::uint64_t count = 1;
        while (count < some.size() && series_of(some[count]) == series_of(some.front())) ++count;
        coder.begin(flow, count);
        for (const FlowRow& row : some.first(count)) {
            const RowShape& shape = all.shapes[row.shape];
            const ByteView payload = ByteView(all.payloads).subspan(row.payload_from, shape.payload_bytes);
            Numbers numbers{row.shape, row.serial, row.at, row.uncertainty, row.place};
            coder.code(numbers);
            for (std::size_t from = 0; from < payload.size(); from += word_bytes) {
                std::uint64_t word = 0;
                for (std::size_t at = from; at < std::min(from + word_bytes, payload.size()); ++at)
                    word = word << 8 | payload[at];
                coder.code_word(from / word_bytes, word);
            }
        }
        some = some.subspan(count);
    }
    stored.bits = writer.finish();
    return encoded(stored);
}

bool take_columns(ByteView bytes, std::optional<FlowId> flow, FlowRows& into) {
    const auto stored = decode<StoredColumns>(bytes);
    if (!stored) return false;
    BitReader reader(stored->bits);
    SeriesCoder coder(reader);
    for (std::uint64_t series = 0; series < stored->series && reader.ok(); ++series) {
        std::uint64_t its_flow = 0;
        std::uint64_t count = 0;
        coder.begin(its_flow, count);
        if (flow && its_flow > number(*flow)) break;
        for (; count > 0 && reader.ok(); --count) {
            Numbers row;
            coder.code(row);
            if (row.shape >= into.shapes.size()) return false;
            const std::size_t size = into.shapes[row.shape].payload_bytes;
            const bool is_wanted = !flow || its_flow == number(*flow);
            if (is_wanted) {
                into.rows.push_back({its_flow, row.serial, row.at, row.uncertainty, row.place,
                                     static_cast<std::uint32_t>(row.shape),
                                     static_cast<std::uint32_t>(into.payloads.size())});
            }
            for (std::size_t from = 0; from < size; from += word_bytes) {
                std::uint64_t word = 0;
                coder.code_word(from / word_bytes, word);
                for (std::size_t left = is_wanted ? std::min(word_bytes, size - from) : 0; left > 0; --left)
                    into.payloads.push_back(static_cast<std::uint8_t>(word >> 8 * (left - 1)));
            }
        }
    }
    return reader.ok();
}

}  // namespace punctual
