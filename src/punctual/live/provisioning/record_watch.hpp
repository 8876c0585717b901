#pragma once

#include <future>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Keeps the copies of the boot counts and revoked names outside the state folder up to date for as long as it lives,
/// since a run may be killed and its folder lost.
class RecordWatch {
public:
    RecordWatch(const StateFolder& state, const std::vector<DeviceEntry>& nodes, Duration period = 1s);
    RecordWatch(const RecordWatch&) = delete;
    RecordWatch& operator=(const RecordWatch&) = delete;
    ~RecordWatch() { ended_.set_value(); }

private:
    std::promise<void> ended_;
    std::future<void> watching_;
};

}  // namespace punctual::live
