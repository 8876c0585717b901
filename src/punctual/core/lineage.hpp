#pragma once

#include <string>

#include "punctual/core/directory.hpp"

// How two directories of one plant relate. Their versions don't say: a state folder from a backup, or a controller
// that proposes a change, gives out a version and numbers that may be in use.
namespace punctual {

/// Without its version and its past, and in the order of the numbers.
Directory lists_of(const Directory& directory);
bool same_lists(const Directory& one, const Directory& other);

/// A number that the two give or gave to different names, in words. Empty if there is none.
std::string clash(const Directory& ours, const Directory& theirs);
/// A name to which `next` gives a new number, though it has or had one. Empty if there is none.
std::string renumbered(const Directory& next, const Directory& before);
/// A flow that `next` gives another device or direction than `before` knows of. Null if there is none.
const FlowEntry* moved_flow(const Directory& next, const Directory& before);

/// Adds to `next`'s past all that only `before` lists or remembers. The two must not clash.
void inherit(Directory& next, const Directory& before);
/// The part of that which keeps `last_rows`.
void inherit_last_rows(Directory& next, const Directory& before);

/// Lists the removed flows and devices again, for finding their history by name. Such a flow's spec has only its
/// number, device and direction.
Directory with_removed(Directory directory);
/// Makes `all` the newer of the two, with the past of both. If they clash it returns that, and changes nothing.
std::string merge(Directory& all, Directory other);
/// Counts each gateway that only `before` lists as having left, beside those that it knew to have.
void inherit_departures(Directory& next, const Directory& before);
/// How often a gateway with this address has been taken off the lists.
std::uint32_t departures_of(const Directory& directory, Address address);
/// Whether it lists that address as a gateway's, or is older than the address, or than the last of so many `returns`.
bool may_be_a_gateway(const Directory& directory, Address address, std::uint32_t returns);
/// Gives a new key to each device that `next` lists with one that `before` has revoked. Returns their names.
std::vector<std::string> replace_revoked_keys(Directory& next, const Directory& before);

/// What `derive_keys` takes for this device's name.
std::string name_in_key(const Directory& directory, const DeviceEntry& device);

}  // namespace punctual
