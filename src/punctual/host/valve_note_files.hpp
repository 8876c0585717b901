#pragma once

#include <filesystem>
#include <memory>

#include "punctual/core/ids.hpp"

namespace punctual::host {

/// The notes of one device's valves, each in a small file beside its boot counter. They have a thread of their own, so
/// that no fence, and so no command, waits behind one.
class ValveNoteFiles {
public:
    explicit ValveNoteFiles(const std::filesystem::path& counter);
    ValveNoteFiles(ValveNoteFiles&&) = default;
    /// Waits for the writes, unless the disk hangs.
    ~ValveNoteFiles();

    /// A missing file counts as 0, and a damaged one as unreported actions of any date.
    [[nodiscard]] std::uint64_t read(FlowId flow) const;
    /// Returns at once. A write that fails is logged.
    void write(FlowId flow, std::uint64_t value);

private:
    struct Writer;

    std::shared_ptr<Writer> writer_;
};

}  // namespace punctual::host
