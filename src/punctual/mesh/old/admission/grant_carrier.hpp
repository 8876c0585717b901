#pragma once

#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/admission/unheard_grants.hpp"

namespace punctual::mesh::old {

/// Takes grants down to their sensors, back along the way that each flow's messages have lately come up.
/// Children need no place in the neighbour table for that: see `Packet::grants`.
class GrantCarrier {
public:
    struct Child {
        Address address = broadcast;
        Channel channel = 0;

        bool operator==(const Child&) const = default;
    };

    /// It remembers the ways back of about `flows` flows, and holds as many grants. Past that, the oldest are lost.
    GrantCarrier(std::size_t flows, Random& random) : capacity_(flows), random_(random) {}

    void on_message(FlowId flow, Child from);
    /// Drops a grant whose way back is not known.
    void carry(Instant now, const Grant& grant);
    /// The same for one from a neighbour, unless it has just been here. The ways back may form a circle.
    void pass_on(Instant now, const Grant& grant);
    [[nodiscard]] Instant due() const { return in_flight_ || waiting_.empty() ? never : due_; }
    /// Puts the oldest grant into `packet`, with the others for the same child.
    Child fill(Packet& packet);
    void on_try(Instant now, bool arrived);
    UnheardGrants& unheard() { return unheard_; }

private:
    struct WayBack {
        FlowId flow{};
        Child child;
    };
    struct Waiting {
        Grant grant;
        Child child;
        bool in_flight = false;
    };
    struct Passed {
        Grant grant;
        Instant at;
    };

    std::size_t capacity_;
    Random& random_;
    std::vector<WayBack> ways_back_;  ///< By flow.
    std::size_t next_evicted_ = 0;
    std::vector<Waiting> waiting_;
    std::vector<Passed> passed_;  ///< The last of each flow, oldest first.
    UnheardGrants unheard_;
    Instant due_ = Instant::min();
    bool in_flight_ = false;
    int tries_ = 0;
};

}  // namespace punctual::mesh::old
