#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "punctual/client/access.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/net/files.hpp"

namespace punctual::live {

using Path = std::filesystem::path;

/// The client whose credential `watch`, `send` and `history` use unless they are given another.
inline constexpr std::string_view operator_client = "operator";

inline Path device_file(const Path& folder, std::string_view name) { return folder / (std::string(name) + ".device"); }

/// A live plant's keys, numbers and disks. Each part has a folder with all that it needs and no more, so that it
/// can be copied to the part's own machine.
struct StateFolder {
    Path root;
    /// Unless it is a drill, its renewals are known to be the real plant's, even if it is a copy.
    bool renews_real_plant = false;

    [[nodiscard]] Path authority() const { return root / "authority.pem"; }
    [[nodiscard]] Path plant_key() const { return root / "plant.key"; }
    [[nodiscard]] Path air() const { return root / "air"; }
    [[nodiscard]] Path devices() const { return root / "devices"; }
    [[nodiscard]] Path gateways() const { return root / "gateways"; }
    [[nodiscard]] Path clients() const { return root / "clients"; }
    [[nodiscard]] Path device(std::string_view name) const { return device_file(devices(), name); }
    [[nodiscard]] Path gateway(std::string_view name) const { return gateways() / name; }
    [[nodiscard]] Path client(std::string_view name) const { return clients() / name; }
    /// Exists while `renew authority` is unfinished.
    [[nodiscard]] Path open_renewal() const { return root / "renewal" / "authority"; }
    /// What one run writes and no later one needs.
    [[nodiscard]] Path scratch() const { return root / "scratch"; }
    [[nodiscard]] Path journals() const { return scratch() / "journals"; }
    /// Exists while the plant plays a scenario.
    [[nodiscard]] Path scenario_mark() const { return scratch() / "scenario"; }
};

/// Within the state folder.
inline constexpr std::string_view numbering_file = "numbering.json";
/// Within the state folder and each gateway's, once the plant is known to have run. A blank disk is then a lost one.
inline constexpr std::string_view founded_file = "founded";
using client::drill_file;
/// Within the air's folder.
inline constexpr std::string_view air_socket_file = "air.sock";
/// Within a gateway's folder. The last is in the state folder too.
inline constexpr std::string_view gateway_setup_file = "gateway.setup";
inline constexpr std::string_view disk_folder = "disk";
inline constexpr std::string_view revoked_file = "revoked.txt";

inline bool is_drill(const StateFolder& state) {
    std::error_code unreadable;
    return exists(state.root / drill_file, unreadable) && exists(state.root / numbering_file, unreadable);
}

/// $XDG_STATE_HOME/punctual, or its default. Nothing for a user without a home.
std::optional<Path> state_home();

/// A file of this plant's under `state_home`, which stays as it is when the state folder is put back from a backup.
/// A scenario's temporary folder has none.
std::optional<Path> outside_copy(const StateFolder& state, std::string_view kind, std::string_view extension);

/// Whether the device runs, with the file that is in the state folder.
bool runs_from(const StateFolder& state, Address device);

/// Call it before the authority is replaced: the first one names the `outside_copy` files.
void keep_plant_id(const StateFolder& state);

/// Keeps other changes and renewals out while the result is kept. Throws BadInput if one is under way.
[[nodiscard]] net::Descriptor lock_for_change(const StateFolder& state);

/// Where a plant's state is kept unless the user names a place: under $XDG_STATE_HOME/punctual.
StateFolder usual_state_folder(const Path& plant_folder);

/// The state of the one plant that is running under $XDG_STATE_HOME/punctual, among those of `plant_folder` if it is
/// given. Failing that, the usual state of `plant_folder`, whose parts may be running elsewhere. Throws BadInput if
/// several are running. A drill is found only by its `plant_folder`.
std::optional<StateFolder> find_state_folder(const std::optional<Path>& plant_folder);
/// Any under $XDG_STATE_HOME/punctual.
std::optional<StateFolder> running_drill();
/// The plants' state folders under $XDG_STATE_HOME/punctual, but for those of drills and scenarios.
std::vector<StateFolder> lasting_state_folders();
/// Whether a `run` has that folder now.
bool is_running(const StateFolder& state);
/// Whether any state of that plant is kept under $XDG_STATE_HOME/punctual.
bool has_state_here(const Path& plant_folder);

/// Keeps other runs out of a state folder.
class StateLease {
public:
    /// Makes the folder if need be. Throws BadInput if another run has it, or if it holds files of the user's own
    /// that a run would replace.
    explicit StateLease(const StateFolder& folder) : StateLease(folder, false) {}
    /// A new folder, which is removed afterwards. Also removes those that killed runs have left.
    static StateLease temporary(const Path& plant_folder);

    StateLease(const StateLease&) = delete;
    StateLease& operator=(const StateLease&) = delete;
    ~StateLease();

    [[nodiscard]] const StateFolder& folder() const { return folder_; }

private:
    StateLease(const StateFolder& folder, bool temporary);

    StateFolder folder_;
    bool temporary_;
    net::Descriptor lock_;
};

}  // namespace punctual::live
