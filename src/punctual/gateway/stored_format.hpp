#pragma once

#include <optional>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/wire/replication.hpp"

// What a gateway writes into its store's entries and notes.
namespace punctual {

/// The first byte of every entry and note that is written. Those of earlier versions are read as they are.
inline constexpr std::uint8_t store_version = 4;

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

std::uint32_t checksum(ByteView bytes);

/// An entry or note is made by encoding its contents after `blank_record`, and then sealing it.
Buffer blank_record(std::size_t room = 0);
void seal_record(Buffer& record);
/// Nothing if it is torn or damaged. Throws if it is whole and of a later version, which must not be written over.
std::optional<ByteView> open_record(ByteView record);

/// Returns false, having visited nothing, if the entry is torn.
bool for_each_batch(ByteView entry, auto&& visit) {
    const std::optional<ByteView> contents = open_record(entry);
    if (contents) for_each_encoded<wire::Batch>(*contents, visit);
    return contents.has_value();
}

template <class T>
Buffer to_note(const T& value) {
    Buffer note = blank_record();
    encode(note, value);
    seal_record(note);
    return note;
}

template <class T>
std::optional<T> from_note(ByteView note) {
    const std::optional<ByteView> contents = open_record(note);
    return contents ? decode<T>(*contents) : std::nullopt;
}

template <class T>
std::optional<T> find_note(const Notes& notes, const std::string& name) {
    const auto found = notes.find(name);
    return found != notes.end() ? from_note<T>(found->second) : std::nullopt;
}

inline bool is_damaged_note(const Notes& notes, const std::string& name) {
    const auto found = notes.find(name);
    return found != notes.end() && !open_record(found->second);
}

}  // namespace punctual
