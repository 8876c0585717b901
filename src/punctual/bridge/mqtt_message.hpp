#pragma once

#include <functional>
#include <optional>
#include <string>

#include "punctual/core/time.hpp"

namespace punctual::bridge {

struct MqttMessage {
    /// What becomes of a message when the broker can't take everything.
    enum class Kind : std::uint8_t {
        sample,  ///< Dropped while the broker lags.
        change,  ///< Worth having late.
        repeat,  ///< Says again what its topic has said, and goes only in the room that the others leave.
    };

    /// From `after` its publishing on, a message's text is no longer true, and this one is.
    struct Lapse {
        Duration after{};
        std::function<std::string()> text;
    };

    std::string topic;
    std::string text;
    bool retained = false;
    /// The broker discards the message after this long, and a retained one too.
    std::optional<std::chrono::seconds> life;
    Kind kind = Kind::sample;
    std::optional<Lapse> lapse;
    int qos = 0;
};

}  // namespace punctual::bridge
