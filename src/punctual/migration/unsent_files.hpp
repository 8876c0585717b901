#pragma once

#include <filesystem>

#include "punctual/client/access.hpp"
#include "punctual/client/background_write.hpp"
#include "punctual/wire/control.hpp"

namespace punctual::client {

/// Controllers of 0.3.0, revised, kept their unconfirmed changes of state in `.unsent` files in their folder. The first
/// controller that finds such files stores their rows, and removes them.
class UnsentFiles {
public:
    /// Finds none unless the client `writes_history`.
    UnsentFiles(const Access& access, bool writes_history);
    ~UnsentFiles() { removal_.is_done(BackgroundWrite::exit_patience); }

    /// Those of this plant.
    [[nodiscard]] const std::vector<wire::HistoryRow>& rows() const { return rows_; }
    /// Call it once the gateways have confirmed the rows.
    void remove();

private:
    std::vector<std::filesystem::path> files_;
    std::vector<wire::HistoryRow> rows_;
    BackgroundWrite removal_;
};

}  // namespace punctual::client
