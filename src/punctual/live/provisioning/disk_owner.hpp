#pragma once

#include "punctual/live/gateway/gateway_process.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/store/sqlite_disk.hpp"

namespace punctual::live {

/// Keeps another plant's store from a gateway, which would spread its rows and lists. A store names its plant in a
/// note. Those of 0.1.0 don't, so one is taken only by a folder that last ran under 0.1.0, and only if the lists agree.
class DiskOwner {
public:
    /// Make it before the gateway's boot counter is opened.
    DiskOwner(const GatewaySettings& settings, const GatewaySetup& setup);

    /// Only reads. Throws BadInput for a store that may be another plant's. One that can't be read is left to `take`.
    void check() const;
    /// Makes the store of a gateway that has never run. Call it before the boot counter is opened: a start that fails
    /// after that would otherwise look like one whose disk was lost.
    void prepare() const;
    /// Throws BadInput likewise, and otherwise names the plant in the store. Returns the notes that a full disk kept
    /// out.
    [[nodiscard]] Notes take(DiskWriter& writer) const;

    [[nodiscard]] const Path& disk() const { return disk_; }

private:
    void judge(const StoreContents& contents) const;
    void note_place() const;

    Path folder_;
    Path disk_;
    Directory directory_;
    Buffer plant_;
    bool adopt_;
    bool has_run_;
    bool upgrading_;
};

/// Where the gateway of that folder kept its store when it last ran.
[[nodiscard]] Path last_disk_of(const Path& folder);

}  // namespace punctual::live
