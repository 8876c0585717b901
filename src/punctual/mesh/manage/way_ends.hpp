#pragma once

#include <functional>
#include <optional>

#include "punctual/mesh/manage/by_address.hpp"
#include "punctual/mesh/manage/deployment.hpp"

namespace punctual::mesh {

/// Where the `ancestors` of many nodes end. It looks each node's parent up once.
class WayEnds {
public:
    /// A node without ancestors is its own top.
    struct End {
        Address top{};
        std::size_t hops = 0;
    };

    explicit WayEnds(std::function<std::optional<Address>(Address)> parent_of) : parent_of_(std::move(parent_of)) {}

    End of(Address node) {
        const End end = follow(node);
        return end.hops < too_many_hops ? end : End{node};
    }

private:
    static constexpr std::size_t too_many_hops = most_route_hops + 2;

    End follow(Address node) {
        if (const std::optional<End>& known = known_.of(node)) return *known;
        known_[node] = End{node, too_many_hops};  // In case the parents make a loop.
        End end{node};
        if (const std::optional<Address> parent = parent_of_(node)) {
            end = follow(*parent);
            ++end.hops;
        }
        known_[node] = end;
        return end;
    }

    std::function<std::optional<Address>(Address)> parent_of_;
    ByAddress<std::optional<End>> known_;
};

}  // namespace punctual::mesh
