#pragma once

#include <algorithm>
#include <optional>

#include "punctual/mesh/frame/message_key.hpp"

namespace punctual::mesh {

/// So many serials that end in a message's bits are acceptable, and each gives a forger one chance in 2^32.
inline constexpr Serial tries_a_message = 8;
/// Gateways tell each other when a sensor's serials have risen by this many. The rest of the window of a brief reading
/// is for the time that this takes, and for the readings that are lost while their gateway fails.
inline constexpr Serial serial_stride = 32;

/// The serials that a gateway accepts of one flow: those near the latest that it knows of, and for a brief reading
/// those that the flow would have reached by now at either of its declared paces. A valve's latest is that of a command
/// that may never have reached it, so its proofs and receipts may also be where it was last heard, or in the term
/// before.
class SerialWindow {
public:
    [[nodiscard]] Serial latest() const { return latest_; }
    void learn(Serial serial);
    /// This gateway has itself taken a message.
    void on_heard(Serial serial, Instant sent);
    /// Whether a reading or receipt can be as young as it is said to be. Serials rise, so none was sent after one with
    /// the same or a higher serial had come. A relay could else play a dead device's again, as signs of life.
    bool can_be_from(Instant now, Serial serial, Instant sent);
    void on_reading(bool taken) { astray_ = !taken; }

    /// The whole serial of a message that goes up, if it is acceptable.
    [[nodiscard]] std::optional<Serial> find(const Message& message, const Contents& contents, const FlowSpec& flow,
                                             Instant sent) const;
    /// The one guess at the serial of a reading whose tag is merged. None while the flow's last one was refused.
    [[nodiscard]] std::optional<Serial> guess(const Message& reading, Instant sent) const;
    /// Whether the contents look like those of a true message of the flow, even if it is too far ahead to be taken.
    [[nodiscard]] bool is_plausible(const Contents& contents) const;

private:
    struct Heard {
        Serial serial = 0;
        Instant sent;
    };

    [[nodiscard]] Serial back_by(Serial steps) const { return latest_ - std::min(latest_, steps); }

    Serial latest_ = 0;
    Serial left_ = 0;  ///< The latest, before it last leapt out of the window.
    std::optional<Heard> heard_;
    Serial next_to_come_ = 0;  ///< After the highest reading or receipt.
    Instant highest_came_at_;
    bool astray_ = false;
};

}  // namespace punctual::mesh
