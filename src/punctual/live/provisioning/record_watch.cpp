#include "punctual/live/provisioning/record_watch.hpp"

#include "punctual/live/provisioning/boot_counts.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"

namespace punctual::live {

RecordWatch::RecordWatch(const StateFolder& state, const std::vector<DeviceEntry>& nodes, Duration period)
    : watching_(std::async(std::launch::async, [=, ended = ended_.get_future()] {
          bool has_counts = true;
          bool has_names = true;
          while (ended.wait_for(period) == std::future_status::timeout) {
              has_counts = follow_boot_counts(state, nodes, has_counts);
              has_names = follow_revoked_files(state, has_names);
          }
      })) {}

}  // namespace punctual::live
