#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "punctual/gateway/wired_side.hpp"
#include "punctual/wire/control.hpp"

namespace punctual {

/// What each controller on a link says of the flows. The mesh is given the best of their words, since a promise by any
/// of them needs its air.
class GrantBook {
public:
    explicit GrantBook(MeshSide& mesh) : mesh_(mesh) {}

    void take(LinkId controller, const std::vector<Grant>& grants);
    /// Call it now and then. The grants of a controller that has long been silent are set aside until it is heard.
    void set_silence(LinkId controller, Duration silence);
    void on_link_down(LinkId link);
    /// Whether any controller that is heard has the flow admitted.
    [[nodiscard]] bool is_admitted(FlowId flow) const { return best(flow).state == FlowState::admitted; }

private:
    using ByFlow = std::vector<std::optional<Grant>>;

    [[nodiscard]] Grant best(FlowId flow) const;
    void tell_mesh(FlowId flow) { mesh_.set_grant(best(flow)); }
    void tell_mesh(const ByFlow& flows);

    MeshSide& mesh_;
    std::map<LinkId, ByFlow> by_controller_;
    std::set<LinkId> silent_;
};

}  // namespace punctual
