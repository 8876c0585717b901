#pragma once

#include "punctual/mesh/old/access/bookings.hpp"
#include "punctual/mesh/old/backbone/demands.hpp"

namespace punctual::mesh::old {

/// How many appointments each of a node's links may hold, up or down. They are all its slots but one, and go in turn
/// to the link that would be fullest without. So a child that comes late is not left short by those that came first.
class Shares {
public:
    /// A link's load, in appointments that it would fill, and how many it holds.
    struct Claim {
        double load = 0;
        int held = 0;
    };

    /// A child counts if it has an appointment, has the load for one, or is the `asker`.
    /// A gateway has no claim of its `own`, and shares out each `radio` by itself.
    Shares(std::optional<Claim> own, const Demands& demands, std::size_t radio, const Bookings& bookings,
           Address asker = broadcast);

    [[nodiscard]] int own() const { return std::max(1, links_.front().share); }
    [[nodiscard]] int of(Address child) const;
    /// Recalls what children hold beyond their shares. `lead` is as for `Bookings::book`.
    void enforce(Bookings& bookings, int lead) const;

private:
    struct Link {
        Address child = broadcast;
        Claim claim;
        int share = 0;
    };

    std::vector<Link> links_;  ///< The relay's own is first.
};

}  // namespace punctual::mesh::old
