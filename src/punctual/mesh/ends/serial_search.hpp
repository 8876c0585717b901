#pragma once

#include <algorithm>
#include <optional>

#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {

/// Finds the part of a message's serial that is not on the air, by trying its tag with one serial after another.
///
/// Each try gives a forger one more chance in 2^32, so a message gets eight. A brief reading mostly needs one,
/// and the rest are saved for flows that this gateway has not heard for a long time. So forgers get no more in all.
class SerialSearch {
public:
    /// `latest` is the highest serial that is known of the flow, and `fits` tries the tag. With `far`, the search for a
    /// brief reading may spend what has been saved.
    template <class Fits>
    std::optional<Serial> find(const Message& message, Serial latest, bool far, Fits fits) {
        if (!message.brief) {
            for (Serial step = 0; step < tries_a_message; ++step) {
                const Serial block = latest / serial_block + (step + 1 < tries_a_message ? step : -Serial{1});
                if (const Serial serial = block * serial_block + message.serial; fits(serial)) return serial;
            }
            return std::nullopt;
        }
        saved_ = std::min(saved_ + tries_a_message, most_saved);
        const Serial tries = far ? std::min(saved_, most_pages) : tries_a_message;
        // Only upwards, so that a tag which fits by chance gives too low a serial, unless more have overtaken it than
        // its rate allows. Too high a serial would shut out the flow's next readings.
        const Serial lowest = latest - std::min(latest, most_overtakers);
        const Serial first = lowest + (message.serial - lowest) % serial_page;
        for (Serial serial = first; serial < first + tries * serial_page; serial += serial_page) {
            --saved_;
            if (fits(serial)) return serial;
        }
        return std::nullopt;
    }

private:
    static constexpr Serial tries_a_message = 8;
    /// Enough for the fast flows of a whole cell whose gateway has died.
    static constexpr Serial most_saved = Serial{1} << 20;
    /// Gateways tell each other of each block that a flow enters.
    static constexpr Serial most_pages = 2 * serial_block / serial_page;

    Serial saved_ = most_saved;
};

}  // namespace punctual::mesh
