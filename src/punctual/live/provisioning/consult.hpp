#pragma once

#include "punctual/live/provisioning/administrator.hpp"
#include "punctual/live/provisioning/held_back.hpp"

// A state folder may be a backup, and controllers change the lists without it. So what it gives out, and what it
// revokes, goes by the gateways.
namespace punctual::live {

/// The gateways that last ran from the state folder itself. The disk of one with another machine's address is a copy
/// that was left behind.
std::set<std::string> local_gateways(const StateFolder& state);

/// Adds their revoked names and renewed keys to the state folder, and notes that the plant has run. Returns the state's
/// numbering with all that they know, which the caller saves.
Numbering learn(const StateFolder& state, const GatewayLists& lists);

/// What `provision` or `run` is about to do.
struct ProvisioningTask {
    const Plant& loaded;  ///< As `load_plant` numbered it.
    const client::Addresses& addresses;
    /// The gateways that `run` starts from the state folder, whose disks are therefore the ones in it.
    std::set<std::string> started_here;
    /// Lists that are no edit of the state's leave a controller's changes in force.
    bool restart = false;
    bool recover = false;  ///< The plant has run, and the operator goes on without the gateways that don't answer.
};

/// Call it before `provision`. Throws BadInput if the lists have been edited, the plant may have run, and too few
/// gateways can be read to know every number and key that it has used.
Running consult_gateways(const StateFolder& state, const ProvisioningTask& next);

/// Adds the names that the gateways in reach have revoked to the state folder.
void learn_revoked(const StateFolder& state);
/// Does that, and then `add_client`, which it has those gateways record. It says on standard error if none has.
Path issue_client(const StateFolder& state, const std::string& name, const Permit& permit);
/// Gives the gateways all of the state folder's revoked names. Once a majority has them, it returns only when every
/// other gateway has them too or has stopped serving readers.
Confirmations spread_revoked(const StateFolder& state);

}  // namespace punctual::live
