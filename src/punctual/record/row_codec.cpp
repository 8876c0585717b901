#include "punctual/record/row_codec.hpp"

#include <algorithm>

#include "punctual/wire/links.hpp"

// A row is its kind (1 byte), its flow (2) and then the fields of its kind, in the order of its struct.
namespace punctual {
namespace {

/// The first three are the values of Stage.
enum class Kind : std::uint8_t { sent, delivered, confirmed, status, path, stored, gateway, links };

constexpr std::size_t time_bytes = 6;  // Four years either side of the start.
constexpr std::int64_t time_offset = std::int64_t{1} << 47;
constexpr std::size_t bound_bytes = 4;
constexpr std::int64_t no_bound = 0xffff'ffff;
constexpr std::size_t max_text_bytes = 0xffff;

using ShortRow = Bytes<16 + max_payload_bytes>;

template <class Out>
void put_head(Out& out, Kind kind, FlowId flow) {
    put_uint(out, number(kind), 1);
    put_uint(out, number(flow), 2);
}

template <class Out>
void put_time(Out& out, TrueTime at) {
    put_uint(out, static_cast<std::uint64_t>(in_us(at) + time_offset), time_bytes);
}

void put_payload(ShortRow& out, ByteView payload) {
    put_uint(out, payload.size(), 1);
    out.insert(out.end(), payload.begin(), payload.end());
}

void put_text(std::vector<std::uint8_t>& out, std::string_view text) {
    text = text.substr(0, max_text_bytes);
    put_uint(out, text.size(), 2);
    out.insert(out.end(), text.begin(), text.end());
}

void put_bound(ShortRow& out, std::optional<Duration> bound) {
    const std::int64_t value = bound ? std::clamp<std::int64_t>(bound->count(), 0, no_bound - 1) : no_bound;
    put_uint(out, static_cast<std::uint64_t>(value), bound_bytes);
}

TrueTime take_time(ByteReader& in) {
    return TrueTime{Duration{static_cast<std::int64_t>(in.take_uint(time_bytes)) - time_offset}};
}

ByteView take_payload(ByteReader& in) { return in.take(in.take_uint(1)); }

std::string_view take_text(ByteReader& in) {
    const ByteView text = in.take(in.take_uint(2));
    return {reinterpret_cast<const char*>(text.data()), text.size()};
}

std::optional<Duration> take_bound(ByteReader& in) {
    const auto value = static_cast<std::int64_t>(in.take_uint(bound_bytes));
    return value == no_bound ? std::nullopt : std::optional{Duration{value}};
}

std::optional<Address> take_device(ByteReader& in) {
    const auto address = static_cast<Address>(in.take_uint(2));
    return address == broadcast ? std::nullopt : std::optional{address};
}

bool decode_row(ByteReader& in, RowSink& sink) {
    const auto kind = static_cast<Kind>(in.take_uint(1));
    const auto flow = static_cast<FlowId>(in.take_uint(2));
    const auto pass_on = [&](const auto& row) {
        if (in.ok()) sink.add(row);
        return in.ok();
    };
    switch (kind) {
        case Kind::sent:
        case Kind::delivered:
        case Kind::confirmed:
            return pass_on(MessageRow{static_cast<Stage>(kind), flow, take_time(in), take_payload(in)});
        case Kind::status:
            return pass_on(
                StatusRow{flow, take_time(in), take_text(in), take_text(in), take_text(in), take_device(in)});
        case Kind::path:
            return pass_on(PathRow{flow, take_time(in), take_bound(in), take_bound(in),
                                   static_cast<std::uint8_t>(in.take_uint(1)), take_device(in),
                                   static_cast<std::int16_t>(in.take_uint(2))});
        case Kind::stored:
            return pass_on(StoredRow{static_cast<Address>(in.take_uint(2)), flow, take_payload(in)});
        case Kind::gateway: {
            const GatewayRow row{Address{number(flow)}, take_time(in), take_text(in), take_text(in)};
            if (in.ok()) sink.add_gateway(row);
            return in.ok();
        }
        case Kind::links: {
            const TrueTime at = take_time(in);
            const auto links = decode<wire::NodeLinks>(in.take(in.take_uint(4)));
            if (!in.ok() || !links) return false;
            sink.add_links(at, *links);
            return true;
        }
    }
    return false;
}

}  // namespace

void RowEncoder::add(const MessageRow& row) {
    ShortRow out;
    put_head(out, static_cast<Kind>(row.stage), row.flow);
    put_time(out, row.at);
    put_payload(out, row.payload);
    put(row.flow, view(out));
}

void RowEncoder::add(const StatusRow& row) {
    long_row_.clear();
    put_head(long_row_, Kind::status, row.flow);
    put_time(long_row_, row.at);
    for (const std::string_view text : {row.state, row.reason, row.cause}) put_text(long_row_, text);
    put_uint(long_row_, number(row.blame.value_or(broadcast)), 2);
    put(row.flow, view(long_row_));
}

void RowEncoder::add(const PathRow& row) {
    ShortRow out;
    put_head(out, Kind::path, row.flow);
    put_time(out, row.at);
    put_bound(out, row.bound);
    put_bound(out, row.chebyshev_bound);
    put_uint(out, row.hops, 1);
    put_uint(out, number(row.via.value_or(broadcast)), 2);
    put_uint(out, static_cast<std::uint16_t>(row.budget_left), 2);
    put(row.flow, view(out));
}

void RowEncoder::add(const StoredRow& row) {
    ShortRow out;
    put_head(out, Kind::stored, row.flow);
    put_uint(out, number(row.gateway), 2);
    put_payload(out, row.payload);
    put(row.flow, view(out));
}

void RowEncoder::add_gateway(const GatewayRow& row) {
    const FlowId subject{number(row.gateway)};
    long_row_.clear();
    put_head(long_row_, Kind::gateway, subject);
    put_time(long_row_, row.at);
    for (const std::string_view text : {row.state, row.reason}) put_text(long_row_, text);
    put(subject, view(long_row_));
}

void RowEncoder::add_links(TrueTime at, const wire::NodeLinks& links) {
    const FlowId subject{number(links.node)};
    const Buffer bytes = encoded(links);
    long_row_.clear();
    put_head(long_row_, Kind::links, subject);
    put_time(long_row_, at);
    put_uint(long_row_, bytes.size(), 4);
    long_row_.insert(long_row_.end(), bytes.begin(), bytes.end());
    put(subject, view(long_row_));
}

std::size_t decode_rows(ByteView bytes, RowSink& sink) {
    ByteReader in(bytes);
    std::size_t used = 0;
    while (in.left() > 0 && decode_row(in, sink)) used = bytes.size() - in.left();
    return used;
}

}  // namespace punctual
