#pragma once

#include "punctual/client/access.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {

/// Whether any gateway is left whose history could be kept.
enum class Stores : bool { kept, lost };

/// Makes the keys and credentials that the state folder lacks, and writes every part's folder for the plant as it is
/// now. Gives `plant` the numbers that its names have had since the first time. Boot counters and disks are kept.
/// Throws BadInput unless `addresses` has the air and exactly the plant's gateways, if keys or numbers have been lost,
/// and if history would be. The gateways that `never_ran` get folders as from before the plant's first start.
void provision(const StateFolder& state, Plant& plant, const client::Addresses& addresses, Stores stores = Stores::kept,
               const std::vector<std::string>& never_ran = {});
/// A part of that. Gateways that run from this folder take it up within a second. Returns whether any had others.
bool write_load_limits(const StateFolder& state, const Plant& plant);

/// Throws BadInput unless the state folder has a plant's keys.
void require_provisioned(const StateFolder& state);

/// Whether the credential is of this plant, or of a copy of it.
bool has_issued(const StateFolder& state, const net::Credential& credential);
/// The folder of the client that has that name, in any letter case.
std::optional<Path> find_client(const StateFolder& state, const std::string& name);
/// Throws BadInput if no client may have that name, as after it was revoked.
void require_usable_name(const StateFolder& state, const std::string& name);
/// Writes a new client's folder within the state, and returns it. Throws BadInput if the name is or was in use.
Path add_client(const StateFolder& state, const std::string& name, const Permit& permit);

/// Puts the client on every gateway's list of those to turn away. Returns whether the state has its folder, which may
/// have been moved, or be newer than a backup. `tell` is called once the state's own list has the name: a gateway that
/// found it in its folder first could not record who has revoked it.
bool revoke_client(const StateFolder& state, const std::string& name, const std::function<void()>& tell = {});

}  // namespace punctual::live
