#include "punctual/controller/explain/assumed.hpp"

#include <fmt/format.h>

namespace punctual::control {

void explain_assumed_misses(FlowStatus& status, Direction direction, int assumed) {
    status.cause = Cause::budget_spent;
    status.blame.reset();
    if (assumed == 0) {
        status.reason = "the misses that were assumed did not happen: it returns once its messages prove to be on time";
        return;
    }
    const std::string misses =
        fmt::format("{} of its {} allowed misses {} only assumed", std::min(assumed, status.budget), status.budget,
                    assumed == 1 ? "is" : "are");
    status.reason =
        direction == Direction::up
            ? fmt::format(
                  "{}, since nobody saw what it sent as a controller stopped, its device restarted or "
                  "it was cut off: it returns once its reports or the disks show that they did not happen, or after {} "
                  "readings",
                  misses, window_messages)
            : fmt::format(
                  "{}, since a controller left without saying what became of its last commands: it "
                  "returns once that controller is heard again, or after {} commands",
                  misses, window_messages);
}

}  // namespace punctual::control
