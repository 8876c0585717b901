#pragma once

#include <functional>
#include <vector>

#include "punctual/core/flow.hpp"
#include "punctual/mesh/old/frame/upkeep.hpp"

namespace punctual::mesh::old {

/// The load that a node must plan for: that of its own flows, and what its children have told it.
class Demands {
public:
    struct Child {
        Address address{};
        std::uint8_t radio = 0;
        Demand demand;
        Instant told_at;
        bool booked = false;  ///< It had an appointment when that was last looked at.
    };

    /// Past `most_children`, further ones count only once their messages come.
    Demands(Duration cycle, std::size_t most_children) : cycle_(cycle), most_children_(most_children) {}

    /// One of this device's flows is being sent at this pace, or with none, is not.
    void on_own_flow(Instant now, const FlowSpec& flow, std::optional<Duration> pace);
    void on_child(Instant now, Address child, std::size_t radio, Demand demand);
    /// Forgets the flows and children that have not been heard of lately.
    void forget_children() { children_.clear(); }
    void tidy(Instant now);
    /// A child whose appointments have lapsed without a word is gone. Its load may be coming back through another,
    /// which needs its share.
    void forget_lapsed(Instant now, const std::function<bool(const Child&)>& is_booked);

    /// With this share of its own flows' headroom planned for.
    [[nodiscard]] Demand total(double reserve) const;
    [[nodiscard]] const std::vector<Child>& children() const { return children_; }
    [[nodiscard]] bool is_child(Address address) const;
    /// Whether one of this device's flows has a deadline of less than a cycle.
    [[nodiscard]] bool is_hurried() const;

private:
    struct Own {
        FlowId flow{};
        float present = 0;
        float most = 0;
        Instant seen_at;
        bool hurried = false;
    };

    Duration cycle_;
    std::size_t most_children_;
    std::vector<Own> own_;
    std::vector<Child> children_;
};

}  // namespace punctual::mesh::old
