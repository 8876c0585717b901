#pragma once

#include <set>

#include "punctual/wire/control.hpp"

namespace punctual {

/// The part of the plant that a client with a limited certificate may see and touch. It is told of no other flow, so a
/// client that follows the protocol needs no rule of its own. See journal/limited-credentials.md.
class ClientScope {
public:
    /// `names` are those of loops or flows, in any letter case.
    explicit ClientScope(const std::vector<std::string>& names);

    /// Leaves only its flows in the lists, and goes by those from now on.
    void follow(Directory& lists);
    [[nodiscard]] bool has(FlowId flow) const { return flows_.contains(flow); }
    /// Takes out what is about other flows. Returns false if the whole message is.
    bool confine(wire::ToGateway& message) const;
    void confine(wire::Evidence& evidence) const;

private:
    std::set<std::string> names_;
    std::set<FlowId> flows_;
    /// With those that it has had on this link. It has their last rows and checkpoints still to write.
    std::set<FlowId> ever_;
};

}  // namespace punctual
