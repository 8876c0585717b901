#pragma once

#include <filesystem>

#include "punctual/bridge/sparkplug/sent_rows.hpp"
#include "punctual/client/background_write.hpp"
#include "punctual/net/files.hpp"

namespace punctual::bridge::sparkplug {

/// What an edge node keeps from one run to the next.
struct Place {
    Bookmark bookmark;
    std::uint8_t next_session = 0;  ///< The bdSeq of the next connection.
    std::optional<FedHost> host;
};

class PlaceFile {
public:
    /// Throws BadInput if it can't be written, or another bridge has it.
    explicit PlaceFile(std::filesystem::path path);

    /// Nothing if there is no file. Throws BadInput if it is damaged.
    [[nodiscard]] std::optional<Place> read() const;
    /// Writes it on another thread, unless the last write is still under way. A failure is logged.
    void keep(const Place& place);
    /// The same for the end of a run. It waits a moment for the disk.
    void finish(const Place& place);

private:
    std::filesystem::path path_;
    net::Descriptor lock_;  ///< Of another file, since each write replaces this one.
    std::shared_ptr<bool> has_failed_ = std::make_shared<bool>();  ///< The writing thread's.
    client::BackgroundWrite write_;
};

}  // namespace punctual::bridge::sparkplug
