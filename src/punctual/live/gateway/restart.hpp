#pragma once

#include "punctual/live/provisioning/state_folder.hpp"

// How `punctual restart` finds a gateway's process by its folder, and learns how its restart went.
namespace punctual::live {

struct RestartOutcome {
    static constexpr std::string_view heading = "punctual restart 1\n";

    bool kept_place = false;
    std::string text;

    static auto fields(auto& self) { return std::tie(self.kept_place, self.text); }
};

/// Marks this process as the folder's gateway while the result is kept. Waits a few seconds for one that is stopping.
/// Throws std::runtime_error if another stays.
[[nodiscard]] net::Descriptor claim_gateway(const Path& folder);
void report_restart(const Path& folder, const RestartOutcome& outcome);

/// Until the claim is closed in a deputy too, `restart_gateway` and `gateway_runs` wait for the new program.
void announce_succession(const net::Descriptor& claim);

/// Whether this process was started by the folder's gateway, to see if it could take over.
[[nodiscard]] bool is_rehearsal(const Path& folder);
/// Why it could not, for `restart_gateway` to add to the outcome.
void report_obstacle(const Path& folder, const std::string& text);

/// These two wait for a restart that is under way.
[[nodiscard]] bool gateway_runs(const Path& folder);
/// Returns when the gateway has recovered, or has failed to.
RestartOutcome restart_gateway(const Path& folder);

}  // namespace punctual::live
