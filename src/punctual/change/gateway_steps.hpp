#pragma once

#include <map>
#include <set>

#include "punctual/wire/administration.hpp"

// Takes a running plant from one set of gateways to another, one gateway and one stage at a time. The lists in force
// say where it stands, so it can be broken off, taken up again or turned round at any point.
// journal/changing-gateways.md has the argument for its safety.
namespace punctual::change {

/// The last word of each gateway that is in reach, by name.
using Reports = std::map<std::string, wire::ListsSaved>;

/// The next version of the lists.
struct GatewayStep {
    std::string gateway;
    std::optional<GatewayChange::Stage> stage;  ///< None ends the gateway's change.
    bool is_listed = true;
    /// It is taken without the word of every gateway. One of the others may hold the next stage, from an `apply` whose
    /// state folder has been put back since. So this step counts as two, and outranks that stage.
    bool by_majority = false;
};

struct Waiting {
    std::string reason;            ///< It follows "waiting for".
    std::string cure;              ///< Sentences that say how to do without a gateway that does not answer.
    bool is_for_operator = false;  ///< Waiting longer is of no use, and a pause of a gateway might pass for consent.
    bool copies_made = false;      ///< As in `Finished`: only the mesh is awaited.
};

/// These devices can reach no gateway but the one that is leaving.
struct Stranded {
    std::string gateway;
    std::vector<std::string> devices;
};

struct Finished {
    bool copies_made = true;  ///< Of all that the gateways which have left held. Not while a listed one is dead.
};

using NextStep = std::variant<GatewayStep, Waiting, Stranded, Finished>;

NextStep next_step(const Directory& in_force, const std::set<std::string>& wanted, const Reports& reports);

/// The step that gives a leaver its full vote back, if that is the next. Alone of all steps, it needs no majority by
/// the lists in force, but only by those that it makes.
std::optional<GatewayStep> recall(const Directory& in_force, const std::set<std::string>& wanted,
                                  const Reports& reports);

/// What the lists say after the step. A gateway that it adds listens at `endpoint`.
Membership after(const GatewayStep& step, const Directory& in_force, const std::string& endpoint);

/// For the user, once the step has been taken.
std::string in_words(const GatewayStep& step);

}  // namespace punctual::change
