#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"
#include "punctual/wire/codec.hpp"

// What a gateway tells a client of the mesh's survey and plan. Every gateway knows the whole plant.
namespace punctual::wire {

/// Decibels below a milliwatt on the channels from 11 up. It is 0 for a channel outside the plant's band.
using ChannelLevels = Bytes<16>;

/// A neighbour as one node has heard it.
struct HeardNeighbour {
    Address neighbour{};
    std::optional<Duration> age;
    /// The share that arrived, in percent, of the beacons that the signal should have let through.
    std::uint8_t beacons = 0;
    ChannelLevels signal;
    static auto fields(auto& self) { return std::tie(self.neighbour, self.age, self.beacons, self.signal); }
};

/// A planned link that the node has reported as broken, and not yet as mended.
struct LostLink {
    Address neighbour{};
    Duration age{};
    static auto fields(auto& self) { return std::tie(self.neighbour, self.age); }
};

/// Where a node passes a valve's commands.
struct WayDown {
    FlowId flow{};
    Address next{};
    static auto fields(auto& self) { return std::tie(self.flow, self.next); }
};

/// A node's part in the plan that is in force.
enum class PlanState : std::uint8_t { none, unconfirmed, confirmed };
inline constexpr std::array<std::string_view, 3> plan_state_names{"none", "unconfirmed", "confirmed"};
inline std::string_view name(PlanState state) { return plan_state_names.at(number(state)); }

/// Digests of what a gateway knows of one node. Gateways that know the same give the same.
struct LinkDigests {
    std::uint32_t neighbours = 0;
    std::uint32_t rest = 0;

    bool operator==(const LinkDigests&) const = default;
    static auto fields(auto& self) { return std::tie(self.neighbours, self.rest); }
};

/// Ages count from when the node sent its report until the gateway sent this.
struct NodeLinks {
    Address node{};
    LinkDigests digests;
    PlanState plan = PlanState::none;
    std::vector<Address> ways_up;  ///< The first is its parent.
    std::vector<WayDown> ways_down;
    /// How often it has started or found a new network, for as long as any gateway has been running.
    std::uint32_t joins = 0;
    std::optional<Duration> join_age;
    std::optional<Duration> report_age;
    std::vector<LostLink> lost;
    ChannelLevels noise;  ///< Empty if it has reported none.
    std::optional<Duration> noise_age;
    std::optional<std::vector<HeardNeighbour>> neighbours;  ///< Left out if the client has them.

    static auto fields(auto& self) {
        return std::tie(self.node, self.digests, self.plan, self.ways_up, self.ways_down, self.joins, self.join_age,
                        self.report_age, self.lost, self.noise, self.noise_age, self.neighbours);
    }
};

/// Asks for one page of nodes. The client says what it has, so a gateway keeps nothing for it.
struct LinksWanted {
    /// A page covers so many addresses. More would take fewer messages, and hold readings up for longer.
    static constexpr std::size_t page_size = 64;

    std::uint16_t page = 0;
    std::vector<LinkDigests> known;  ///< By address, from the page's first.
    static auto fields(auto& self) { return std::tie(self.page, self.known); }
};

struct LinkPage {
    bool has_survey = false;  ///< False while a gateway that has just started learns from the others.
    bool is_serving = false;  ///< One that is not may be cut off from the others, and so be behind.
    std::uint16_t page = 0;
    std::uint16_t next = 0;        ///< The next page that has any node, or 0 after the last.
    std::vector<NodeLinks> nodes;  ///< Those whose digests differ from the client's.
    bool has_more = false;         ///< Further nodes of this page differ.
    static auto fields(auto& self) {
        return std::tie(self.has_survey, self.is_serving, self.page, self.next, self.nodes, self.has_more);
    }
};

using OnLinkPage = std::function<void(const LinkPage&)>;

}  // namespace punctual::wire

template <>
inline constexpr punctual::wire::PlanState punctual::last_value<punctual::wire::PlanState> = wire::PlanState::confirmed;
