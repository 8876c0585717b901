#pragma once

#include <map>

#include "punctual/live/process/orders.hpp"
#include "punctual/report/run_figures.hpp"

namespace punctual::live {

/// Adds up what a run's processes report, and shows its progress on standard error.
class RunLog {
public:
    void begin(net::MachineTime zero) { zero_ = shown_at_ = zero; }
    void take(const News& news);
    /// A line that begins with the scenario's time.
    void say(const std::string& text) const;
    void show_progress();

    /// With the frames, the air's counters and the group "live" filled in.
    [[nodiscard]] RunFigures figures() const;
    [[nodiscard]] std::vector<DropCount> drops() const;
    [[nodiscard]] std::uint64_t acknowledged() const { return total_.acknowledged; }
    /// Says that the machine could not keep up, and what that means. Empty if it could.
    [[nodiscard]] std::string slowness() const;

private:
    void take(const Tally& tally);

    std::optional<net::MachineTime> zero_;
    net::MachineTime shown_at_;
    Tally total_;
    Tally recent_;
    std::map<std::pair<FlowId, DropReason>, std::uint64_t> drops_;
    Census census_;
    AirCounters scored_;
};

}  // namespace punctual::live
