#pragma once

#include "punctual/wire/control.hpp"

// Rows of history in the compact form in which gateways store and copy them, and send them to a scan.
namespace punctual::wire {

/// Rows that one gateway wrote at one time: the unit of copying and of repair. It never changes.
/// Sent by itself, it asks the receiver to sync it and answer with `Synced`.
struct Batch {
    BatchId id;
    TimeSpan times;
    ByteView rows;  ///< Points into the message or log entry that it came in.
    static auto fields(auto& self) { return std::tie(self.id, self.times, self.rows); }
};

}  // namespace punctual::wire

namespace punctual {

/// One row of a batch. Its views point into whatever it was made from.
struct BatchRow {
    FlowId flow{};
    wire::RowKind kind = wire::RowKind::arrival;
    Serial serial = 0;
    Duration before_end{};  ///< From its time to the end of its batch's span, which takes fewer bytes than a time.
    Duration uncertainty{};
    ByteView payload;
    std::uint8_t code = 0;
    ByteView text;
    Label label;  ///< Of the payload. Not among the `fields`, which are all that rows of formats 1 to 3 have.

    [[nodiscard]] UtcTime at(const wire::Batch& batch) const { return batch.times.to - before_end; }
    [[nodiscard]] Payload labelled_payload() const { return {PayloadBytes(payload.begin(), payload.end()), label}; }
    [[nodiscard]] wire::HistoryRow whole(const wire::Batch& batch) const {
        return {flow, kind, serial, at(batch), uncertainty, labelled_payload(), code, {text.begin(), text.end()}};
    }
    static auto fields(auto& self) {
        return std::tie(self.flow, self.kind, self.serial, self.before_end, self.uncertainty, self.payload, self.code,
                        self.text);
    }
};

/// Visits the values that were encoded one after another, up to the first that is malformed.
template <class T>
void for_each_encoded(ByteView bytes, auto&& visit) {
    for (codec::Decoder decoder(bytes); !decoder.at_end();) {
        T value;
        decoder.take(value);
        if (decoder.ok()) visit(value);
    }
}

void put_row(Buffer& rows, const BatchRow& row);
BatchRow take_row(codec::Decoder& decoder);

/// Stops at the first row that is malformed.
void for_each_row(const wire::Batch& batch, auto&& visit) {
    for (codec::Decoder decoder(batch.rows); !decoder.at_end();) {
        const BatchRow row = take_row(decoder);
        if (decoder.ok() && row.payload.size() <= max_payload_bytes) visit(row);
    }
}

}  // namespace punctual
