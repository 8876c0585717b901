#pragma once

#include <map>
#include <set>

#include "punctual/wire/administration.hpp"

// Takes a running plant from one set of gateways to another, one gateway and one stage at a time. The lists in force
// say where it stands, so it can be broken off, taken up again or turned round at any point.
// journal/changing-gateways.md has the argument for its safety.
namespace punctual::change {

/// The last word of each gateway that is in reach, by name.
using Reports = std::map<std::string, wire::ChangeProgress>;

/// The next version of the lists.
struct GatewayStep {
    std::string gateway;
    std::optional<GatewayChange::Stage> stage;  ///< None ends the gateway's change.
    bool is_listed = true;
};

struct Waiting {
    std::string reason;  ///< It follows "waiting for".
};

/// These devices can reach no gateway but the one that is leaving.
struct Stranded {
    std::string gateway;
    std::vector<std::string> devices;
};

struct Finished {};

using NextStep = std::variant<GatewayStep, Waiting, Stranded, Finished>;

NextStep next_step(const Directory& in_force, const std::set<std::string>& wanted, const Reports& reports);

/// What the lists say after the step. A gateway that it adds listens at `endpoint`.
Membership after(const GatewayStep& step, const Directory& in_force, const std::string& endpoint);

/// For the user, once the step has been taken.
std::string in_words(const GatewayStep& step);

}  // namespace punctual::change
