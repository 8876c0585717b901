#include "punctual/mesh/frame/message_key.hpp"

#include <algorithm>
#include <vector>

#include "punctual/core/names.hpp"

namespace punctual::mesh {
namespace {

Key flow_key(const Key& device_key, std::string_view flow_name) {
    const std::string name = folded(flow_name);
    std::vector<std::uint8_t> purpose{'m'};
    purpose.insert(purpose.end(), name.begin(), name.end());
    return CmacKey(device_key).digest(purpose);
}

/// All that a relay must not change, besides the payload and the rest of the serial.
WideCipher::Tweak tweak_of(const Message& message, const FlowSpec& flow, Meaning meaning) {
    // Relays turn one kind of reading into another, so it has only the family.
    const Kind family = message.is_reading() ? Kind::reading : message.goes_down() ? Kind::command : message.kind;
    const int variant = (message.bundled ? 0x80 : 0) | (message.probe ? 0x40 : 0);
    WideCipher::Tweak tweak{static_cast<std::uint8_t>(number(family) | variant)};
    put_uint(tweak, number(message.flow), 2);
    // A valve takes a long command's serial on trust, and the trace alone would fit many.
    message.goes_down() ? put_uint(tweak, message.serial, 8) : put_uint(tweak, message.serial % serial_page, 1);
    // A gateway works a reading's age out from its time left, so it must know the same deadline as the device.
    if (message.is_reading()) put_uint(tweak, static_cast<std::uint64_t>(life_of(family, flow).count()), 3);
    if (message.goes_down()) put_uint(tweak, (message.long_lived ? 1 : 0) | (message.unvouched ? 2 : 0), 1);
    if (message.goes_down() || message.kind == Kind::proof) put_uint(tweak, number(message.occasion), sizeof(Occasion));
    // A device with an old file must still be able to show that it is alive.
    if (message.kind != Kind::proof) put_uint(tweak, number(meaning), sizeof meaning);
    return tweak;
}

/// Two bytes are too short for the cipher, so they go through a Feistel network that has it as its round function.
void run_on_two_bytes(const WideCipher& cipher, const WideCipher::Tweak& tweak, bool enciphers, PayloadBytes& bytes) {
    constexpr int rounds = 6;
    for (int step = 0; step < rounds; ++step) {
        const auto round = static_cast<std::uint8_t>(enciphers ? step : rounds - 1 - step);
        WideCipher::Text text{round, bytes[round % 2], 0};
        cipher.encipher(tweak, text);
        bytes[1 - round % 2] ^= text.front();
    }
}

/// Enciphers or deciphers what is secret of a payload that goes up. A proof's first byte is not, since its beat is
/// needed for its tag. A plain heartbeat or word of a gap is too short for the cipher, and neither is a secret.
void run_on_hidden_part(const WideCipher& cipher, const WideCipher::Tweak& tweak, bool enciphers, Kind kind,
                        PayloadBytes& payload) {
    // The check in a lone bare receipt would betray its command's value.
    if (kind == Kind::receipt && payload.size() == 2) return run_on_two_bytes(cipher, tweak, enciphers, payload);
    const std::size_t clear = kind == Kind::proof ? 1 : 0;
    if (payload.size() < clear + WideCipher::least_text_bytes) return;
    WideCipher::Text text(payload.begin() + clear, payload.end());
    enciphers ? cipher.encipher(tweak, text) : cipher.decipher(tweak, text);
    std::ranges::copy(text, payload.begin() + clear);
}

// The byte after the common part of the tweak keeps the two steps apart.
WideCipher::Tweak payload_tweak(const Message& reading, const FlowSpec& flow, Meaning meaning, std::uint32_t trace) {
    WideCipher::Tweak tweak = tweak_of(reading, flow, meaning);
    tweak.push_back(0);
    put_uint(tweak, trace, tag_bytes);
    return tweak;
}

WideCipher::Tweak tag_tweak(const Message& reading, const FlowSpec& flow, Meaning meaning) {
    WideCipher::Tweak tweak = tweak_of(reading, flow, meaning);
    tweak.push_back(1);
    tweak.insert(tweak.end(), reading.payload.begin(), reading.payload.end());
    return tweak;
}

/// A life of under 64 ms needs the short time's finer steps.
Life life_class(Duration life) {
    return life <= 64ms || life > 256ms ? Life::any : life <= 128ms ? Life::to_128_ms : Life::to_256_ms;
}

WideCipher::Text joined(std::uint64_t head, const PayloadBytes& payload) {
    WideCipher::Text text;
    put_uint(text, head, tag_bytes);
    text.insert(text.end(), payload.begin(), payload.end());
    return text;
}

std::uint32_t head_of(const WideCipher::Text& text) {
    return static_cast<std::uint32_t>(ByteReader(view(text)).take_uint(tag_bytes));
}

void split(const WideCipher::Text& text, std::uint32_t& head, PayloadBytes& payload) {
    head = head_of(text);
    payload.assign(text.begin() + tag_bytes, text.end());
}

Message unsealed(Kind kind, const FlowSpec& flow, Serial serial, const Payload& payload, Instant expires) {
    const auto* q_class = std::lower_bound(q_classes.begin(), q_classes.end() - 1, flow.q);
    return {.kind = kind,
            .priority = std::min(flow.priority, lowest_priority),
            .q_class = static_cast<std::uint8_t>(q_class - q_classes.begin()),
            .life = flow.direction == Direction::up ? life_class(life_of(kind, flow)) : Life::any,
            .flow = flow.id,
            .serial = serial,
            .expires = expires,
            .payload = {payload.begin(), payload.end()}};
}

}  // namespace

MessageKey::MessageKey(const Key& device_key, std::string_view flow_name) : cipher_(flow_key(device_key, flow_name)) {}

void MessageKey::seal(Message& message, const FlowSpec& flow, Meaning meaning) const {
    const auto trace = static_cast<std::uint32_t>(message.serial % Contents::traces);
    if (!message.goes_down()) {
        run_on_hidden_part(cipher_, payload_tweak(message, flow, meaning, trace), true, message.kind, message.payload);
        message.tag = tag_for(message, flow, message.serial, meaning);
        return;
    }
    WideCipher::Text text = joined(trace, message.payload);
    cipher_.encipher(tweak_of(message, flow, meaning), text);
    split(text, message.tag, message.payload);
}

Tag MessageKey::tag_for(const Message& reading, const FlowSpec& flow, Serial serial, Meaning meaning) const {
    WideCipher::Text text = joined(serial % Contents::traces, {});
    cipher_.encipher(tag_tweak(reading, flow, meaning), text);
    return head_of(text);
}

Contents MessageKey::open(const Message& message, const FlowSpec& flow, Meaning meaning) const {
    Contents contents;
    contents.payload.label.meaning = meaning;
    if (message.goes_down()) {
        WideCipher::Text text = joined(message.tag, message.payload);
        cipher_.decipher(tweak_of(message, flow, meaning), text);
        split(text, contents.trace, contents.payload);
        return contents;
    }
    WideCipher::Text text = joined(message.tag, {});
    cipher_.decipher(tag_tweak(message, flow, meaning), text);
    contents.trace = head_of(text);
    contents.payload.assign(message.payload.begin(), message.payload.end());
    run_on_hidden_part(cipher_, payload_tweak(message, flow, meaning, contents.trace), false, message.kind,
                       contents.payload);
    return contents;
}

Message make_probe(const FlowSpec& flow, Serial next_serial, const Payload& payload, Instant expires,
                   const MessageKey& key) {
    Message probe = unsealed(Kind::reading, flow, next_serial, payload, expires);
    probe.probe = true;
    probe.tenure = Tenure::newcomer;
    key.seal(probe, flow, std::max(payload.label.meaning, Meaning::bare_float));
    return probe;
}

Message make_message(Kind kind, const FlowSpec& flow, Serial serial, const Payload& payload, Instant expires,
                     const MessageKey& key, bool bundled, bool unvouched, Occasion occasion) {
    Message message = unsealed(kind, flow, serial, payload, expires);
    message.bundled = bundled;
    message.whole_serial = message.goes_down();
    message.long_lived = message.goes_down() && life_of(kind, flow) > short_life;
    message.unvouched = unvouched;
    message.occasion = occasion;
    key.seal(message, flow, std::max(payload.label.meaning, Meaning::bare_float));
    return message;
}

}  // namespace punctual::mesh
