#pragma once

#include <filesystem>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual::host {

/// Takes a device's `bequest` from an orderly stop to its next start. Only the machine's own clock can be trusted to
/// tell the time between them, so the file counts until the machine restarts. After that, and after any failure here,
/// the valves' notes make history warn.
class BequestFile {
public:
    struct Found {
        Buffer bequest;
        Duration age{};
    };

    BequestFile(const std::filesystem::path& folder, Address device);

    /// Removes the file.
    [[nodiscard]] Found take() const;
    void leave(const Buffer& bequest) const;

private:
    std::filesystem::path path_;
};

}  // namespace punctual::host
