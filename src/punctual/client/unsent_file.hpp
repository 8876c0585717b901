#pragma once

#include <filesystem>

#include "punctual/client/access.hpp"
#include "punctual/client/background_write.hpp"
#include "punctual/wire/control.hpp"

namespace punctual::client {

/// A controller that is cut off may end before a gateway has its changes of state. So it keeps those in a file of its
/// own in its folder, and the next controller there takes over all such files. History gives a row once, however often
/// it was sent.
class UnsentFile {
public:
    using Rows = std::vector<wire::HistoryRow>;

    /// It does nothing unless the client `writes_history`.
    UnsentFile(const Access& access, bool writes_history);

    /// The rows of earlier runs with this plant. Their files go with the next `keep`.
    [[nodiscard]] Rows take_over();
    /// Writes them on another thread, unless the last write is still under way. With none, it removes the file.
    void keep(const Rows& unsent);
    /// The same at the end of a run. It waits a moment for the disk.
    void finish(const Rows& unsent);

private:
    std::filesystem::path path_;  ///< Empty if this client has no such file.
    std::vector<std::filesystem::path> taken_over_;
    net::Credential credential_;
    Rows last_;
    BackgroundWrite write_;
};

}  // namespace punctual::client
