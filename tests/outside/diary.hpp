#pragma once

#include <fmt/format.h>

#include <bit>
#include <chrono>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <punctual/client/value.hpp>
#include <punctual/core/bytes.hpp>
#include <punctual/core/time.hpp>
#include <string>

namespace outside {

using punctual::Duration;
using punctual::Instant;
using punctual::Payload;

/// The clock that the library's instants are on, read without the library.
inline Instant own_now() {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return Instant{std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec / 1000)};
}

inline std::string hex(punctual::ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }
inline std::string hex(const Payload& payload) { return hex(punctual::view(payload)); }

/// A float with a good status, as the bridges want. It looks random, and differs for each `number` under 2^30: an odd
/// factor permutes them.
inline Payload payload_for(std::uint64_t number, std::size_t bytes) {
    constexpr std::uint32_t first_float = 1U << 29;  // The 2^30 from here on are all normal numbers.
    const auto bits = static_cast<std::uint32_t>(first_float + number * 0x9e3779b9U % (1U << 30));
    return punctual::client::value_payload(std::bit_cast<float>(bits), bytes);
}

/// What one process did and saw, as lines of tab-separated fields: the kind, the time, the flow, and more.
class Diary {
public:
    Diary(const std::string& path, Instant zero) : zero_(zero) {
        file_.exceptions(std::ios::failbit | std::ios::badbit);
        file_.open(path, std::ios::app);
    }

    [[nodiscard]] std::int64_t micros(Instant instant) const { return (instant - zero_).count(); }

    /// The line is with the kernel when this returns, so it survives SIGKILL.
    template <class... Fields>
    void note(std::string_view kind, Instant when, const Fields&... fields) {
        std::string line = fmt::format("{}\t{}", kind, micros(when));
        ((line += fmt::format("\t{}", fields)), ...);
        file_ << line << '\n' << std::flush;
    }

private:
    std::ofstream file_;
    Instant zero_;
};

}  // namespace outside
