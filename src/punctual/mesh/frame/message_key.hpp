#pragma once

#include <optional>
#include <string_view>

#include "punctual/core/wide_cipher.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {

/// What a message holds, once deciphered. It is authentic only if its trace is that of a serial that was expected.
struct Contents {
    /// A prime near 2^32 over the golden ratio, which keeps the traces of controllers' terms well apart.
    static constexpr Serial traces = 2'654'435'761;

    /// The serial modulo `traces`. A wrong key, or any change on the way, makes it 32 random bits.
    std::uint32_t trace = 0;
    Payload payload;

    /// The first serial from `lowest` up that has this trace.
    [[nodiscard]] std::optional<Serial> serial_from(Serial lowest) const {
        if (trace >= traces) return std::nullopt;
        return lowest + (trace + traces - lowest % traces) % traces;
    }
    [[nodiscard]] bool is_of(Serial serial) const { return trace == serial % traces; }
};

/// Hides and authenticates one flow's messages from end to end. A payload and its serial's trace are enciphered as
/// one block, whose first four bytes travel as the tag. So the receiver reads the serial off, and need not guess it.
///
/// All but a command must be legible without its tag, which may be merged with others. So its payload is enciphered
/// with the trace as a tweak, and its tag is the trace enciphered with the result as a tweak.
///
/// The seal covers what the payload means, so a message opens only with the meaning that its sender gave it.
class MessageKey {
public:
    /// Two copies of a state folder may give one number to different flows of a device. So the key depends on the
    /// flow's name, in any letter case, and an end that has the other name can open nothing.
    explicit MessageKey(const Key& device_key, std::string_view flow_name = {});

    /// Enciphers the payload and sets the tag. The message must have its whole serial.
    void seal(Message& message, const FlowSpec& flow, Meaning meaning = Meaning::bare_float) const;
    /// It must have its `occasion` again, and a command its whole serial. Of any other, the bits of a brief one are
    /// enough.
    [[nodiscard]] Contents open(const Message& message, const FlowSpec& flow,
                                Meaning meaning = Meaning::bare_float) const;
    /// The tag that a sealed message, other than a command, has if this is its serial. No two traces give the same.
    [[nodiscard]] Tag tag_for(const Message& reading, const FlowSpec& flow, Serial serial,
                              Meaning meaning = Meaning::bare_float) const;

private:
    WideCipher cipher_;
};

/// A sealed message of `flow`. Only a receipt may be `bundled`, and only a command `unvouched`. A payload that states
/// no meaning is a bare float.
Message make_message(Kind kind, const FlowSpec& flow, Serial serial, const Payload& payload, Instant expires,
                     const MessageKey& key, bool bundled = false, bool unvouched = false, Occasion occasion = {});
/// A sealed probe. It ranks as the readings of a flow on trial do.
Message make_probe(const FlowSpec& flow, Serial next_serial, const Payload& payload, Instant expires,
                   const MessageKey& key);

}  // namespace punctual::mesh
