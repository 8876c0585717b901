#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace punctual::report {

/// A heading for people, for a cause as status.csv names it, or for "state_" and a gateway's state.
/// One that is not listed is its own heading.
inline std::string_view cause_title(std::string_view cause) {
    using Entry = std::pair<std::string_view, std::string_view>;
    static constexpr std::array titles{
        Entry{"no_gateway", "controller hears no gateway"},
        Entry{"no_replica", "no second disk"},
        Entry{"never_heard", "no path, never heard"},
        Entry{"device_silent", "device silent"},
        Entry{"no_route", "no path down"},
        Entry{"path_too_slow", "deadline below the path's best"},
        Entry{"weak_link", "weak link"},
        Entry{"busy_relay", "busy relay"},
        Entry{"shed", "gave way to other flows"},
        Entry{"over_rate", "sending too fast"},
        Entry{"missing", "too many misses"},
        Entry{"budget_spent", "miss budget too low"},
        Entry{"other_controller", "not this controller's valve"},
        Entry{"on_trial", "on trial"},
        Entry{"boot_counter", "boot counter gone back"},
        Entry{"no_controller", "no controller in charge"},
        Entry{"failed_safe", "valve in fail-safe"},
        Entry{"watchdog_ran_out", "valve's position unknown"},
        Entry{"slow_disk", "slow disks"},
        Entry{"gateway_lost", "a gateway's outage"},
        Entry{"several", "several causes"},
        Entry{"state_lost", "gateway lost"},
        Entry{"state_not_ready", "gateway not ready"},
        Entry{"state_disk_failed", "disk failed"},
        Entry{"state_slow_disk", "slow disk"},
        Entry{"state_needs_renewal", "certificate needs renewing"},
    };
    const auto* found = std::ranges::find(titles, cause, &Entry::first);
    return found == titles.end() ? cause : found->second;
}

}  // namespace punctual::report
