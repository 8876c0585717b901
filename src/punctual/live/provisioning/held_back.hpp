#pragma once

#include <set>

#include "punctual/client/access.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/plant/plant.hpp"

// A plant's files may ask for what only `apply` can grant safely: more of a flow, other gateways or other channels. Any
// folder that `provision` or `run` writes may reach the running plant, so they leave those things as they are in force.
namespace punctual::live {

/// What the last `apply` was asked for, and has not granted. It is held back from a stopped plant too.
struct Ungranted {
    static constexpr std::string_view file = "apply.ungranted";
    static constexpr std::string_view heading = "punctual ungranted 1\n";
    std::vector<FlowEntry> flows;
    std::vector<std::string> needed_gateways;  ///< Their rows have been deleted.
    bool channels = false;                     ///< A list with which some device's file has no channel in common.
    static auto fields(auto& self) { return std::tie(self.flows, self.needed_gateways, self.channels); }
};

Ungranted read_ungranted(const StateFolder& state);
void note_ungranted(const StateFolder& state, const Ungranted& ungranted);

/// In the state folder from before a trial begins until the gateways have its result.
struct OpenTrial {
    static constexpr std::string_view file = "apply.trial";
    static constexpr std::string_view heading = "punctual trial 2\n";
    Directory before;  ///< Of the flows, only those on trial.
    Directory tried;   ///< Likewise.
    static auto fields(auto& self) { return std::tie(self.before, self.tried); }
};

void note_open_trial(const StateFolder& state, const OpenTrial& trial);
/// A note of 0.3.0 does not count, since it does not say what was tried.
bool has_open_trial(const StateFolder& state);
/// Call it once the folders have the result, as they do after `hold_back` and `provision` on a stopped plant.
void close_trial(const StateFolder& state);
/// Puts back the rows that an `apply` has left on trial, since they were never granted. Returns them as they were
/// tried.
std::map<FlowId, FlowSpec> discount_open_trial(const StateFolder& state, Directory& in_force);

/// What the gateways that have answered by wire tell. It is empty if none has.
struct Running {
    std::set<std::string> gateways;
    std::vector<Channel> first_channels;
    Duration for_so_long{};  ///< As `GatewayLists::running_for`.
};

/// Call it between `consult_gateways`, which tells what is `running`, and `provision`. Returns a sentence
/// for the operator about each thing that it has put back. To `recover`, the gateways are left as the files have them.
std::vector<std::string> hold_back(const StateFolder& state, const Running& running, Plant& loaded,
                                   client::Addresses& addresses, bool recover = false);

/// Leaves `loaded` with just these gateways. One whose row is gone is as `known` and the air last had it.
void list_gateways(Plant& loaded, const std::set<std::string>& names, const Numbering& known, const StateFolder& state);

/// Leaves just the gateways of the lists. One that `addresses` lacks gets the address that the lists or the state give
/// it.
void follow_lists(client::Addresses& addresses, const Directory& lists, const StateFolder& state);

}  // namespace punctual::live
