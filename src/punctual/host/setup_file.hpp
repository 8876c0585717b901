#pragma once

#include <filesystem>
#include <stdexcept>

#include "punctual/host/radio_protocol.hpp"
#include "punctual/net/files.hpp"

// A node's settings and keys in a file: a line that names the format and its version, then the encoded fields.
// A `Setup` has that line as its `heading`, and may have `older_headings` of the same length that it can read too.
namespace punctual::host {

template <class Setup>
std::string setup_text(const Setup& setup) {
    const Buffer bytes = encoded(setup);
    return std::string(Setup::heading).append(bytes.begin(), bytes.end());
}

template <class Setup>
Setup read_setup(const std::filesystem::path& path) {
    const std::string text = net::read_file(path);
    bool known = text.starts_with(Setup::heading);
    if constexpr (requires { Setup::older_headings; }) {
        for (const char* older : Setup::older_headings) known = known || text.starts_with(older);
    }
    if (known) {
        const Buffer bytes(text.begin() + Setup::heading.size(), text.end());
        if (auto setup = decode<Setup>(view(bytes))) return *std::move(setup);
    }
    throw std::runtime_error(path.string() + " is damaged, or of another kind or version: provision the plant again");
}

}  // namespace punctual::host

namespace punctual {

template <>
struct Fields<Hardware> {
    static auto of(auto& self) {
        auto& [bitrate_kbps, channels, tx_power_dbm, sensitivity_dbm, queue_messages, neighbours, clock_ppm] = self;
        return std::tie(bitrate_kbps, channels, tx_power_dbm, sensitivity_dbm, queue_messages, neighbours, clock_ppm);
    }
};

template <>
struct Fields<DeviceKeys> {
    static auto of(auto& self) {
        auto& [frame, ack, device] = self;
        return std::tie(frame, ack, device);
    }
};

}  // namespace punctual
