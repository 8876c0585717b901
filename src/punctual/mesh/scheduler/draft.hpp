#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "punctual/core/random.hpp"
#include "punctual/mesh/scheduler/collisions.hpp"
#include "punctual/mesh/scheduler/demand.hpp"

// A plan in the making. Each step of the scheduler reads what the earlier ones have put here.
namespace punctual::mesh::scheduler {

/// An appointment or a window, as its link holds it.
struct DraftSlot {
    struct Choice {
        ChannelIndex channel = 0;
        float collision_risk = 0;
        std::optional<LinkChannel> running;  ///< As the plan that is being patched has it. It must stay so.
    };

    RadioIndex from = 0;
    RadioIndex to = 0;
    int start = 0;
    int length = 0;   ///< For a window, `FarWindow::clear_length`.
    int longest = 0;  ///< Only for a window.
    Few<Choice, most_appointment_channels> channels;
    Collisions::Id exchange = 0;
    int early = 0;  ///< See `Appointment::early`.
};

struct DraftLink {
    RadioIndex from = 0;  ///< A node.
    RadioIndex to = 0;    ///< A node.
    Link::Use use = Link::Use::parent;

    int wanted_windows = 0;
    double messages = 0;  ///< In its windows, for one cycle.
    double bits = 0;      ///< Of those.
    /// Each window has room for `needs.largest_bits`, and one slot for this. With 0, the link can do without slots.
    int essential_bits = 0;
    Needs needs;

    std::vector<DraftSlot> appointments;
    std::vector<DraftSlot> windows;

    [[nodiscard]] Direction direction() const { return use == Link::Use::down ? Direction::down : Direction::up; }
};

struct DraftRadio {
    /// Another device, or one radio of a gateway.
    std::optional<RadioIndex> parent;
    DraftLink* way_up = nullptr;  ///< The link to the parent.
    std::vector<RadioIndex> children;
    int depth = 0;
    Load load;                  ///< With its descendants'.
    Needs needs;                ///< Likewise.
    double appointed_bits = 0;  ///< What its appointments should hold in a cycle. With 0 it is to use windows.
    double window_share = 0;    ///< Of its time, for children that use windows.
    double air_in_use = 0;      ///< The share of each channel's time that frames take which could drown its own.
    double commands = 0;        ///< That pass it or end at it, in a cycle.

    Calendar calendar;
    /// A gateway's: the first channels of its appointments, as bits.
    PerTick<std::uint16_t> appointed_channels{};
    /// A gateway's, for the phases in which it polls.
    std::array<std::optional<ChannelIndex>, poll_phases> poll_channels{};
    /// A device's: the nodes that it sends to or receives from.
    std::vector<RadioIndex> table;

    [[nodiscard]] bool is_appointed() const { return way_up != nullptr && !way_up->appointments.empty(); }
    [[nodiscard]] bool polls() const { return poll_channels != decltype(poll_channels){}; }
};

/// One node's next hops towards one valve.
struct DraftRoute {
    struct Way {
        DraftLink* link = nullptr;
        int hops = 0;
    };

    Way way;
    std::optional<Way> detour;
    bool only_for_detours = false;
};

struct Draft {
    explicit Draft(const PlanningTask& task);
    Draft(const Draft&) = delete;
    Draft& operator=(const Draft&) = delete;
    ~Draft() = default;

    [[nodiscard]] bool is_gateway(RadioIndex radio) const { return model[radio].gateway.has_value(); }
    [[nodiscard]] bool is_planned(RadioIndex radio) const { return is_gateway(radio) || radios[radio].parent; }
    /// Of the gateway that has this radio.
    [[nodiscard]] const GatewayRoles& roles(RadioIndex radio) const;
    [[nodiscard]] bool is_full_gateway(RadioIndex radio) const { return is_gateway(radio) && roles(radio).full; }
    [[nodiscard]] bool takes_appointments(RadioIndex radio) const;
    /// The price of air against that of a radio's time. It is 0 with all 16 channels.
    [[nodiscard]] double air_price() const;

    /// How many more neighbours a node's table takes. A gateway's has no limit.
    [[nodiscard]] std::size_t table_room(RadioIndex node) const;
    [[nodiscard]] bool are_neighbours(RadioIndex one, RadioIndex other) const;
    [[nodiscard]] bool may_link(RadioIndex one, RadioIndex other) const;
    [[nodiscard]] DraftLink* find_link(RadioIndex from, RadioIndex to, Link::Use use) const;
    /// Finds the link between two nodes, or makes it and enters each in the other's table.
    DraftLink& link(RadioIndex from, RadioIndex to, Link::Use use);

    /// Makes a device the child of a planned radio.
    void adopt(RadioIndex device, RadioIndex parent);
    /// Parents come before their children.
    [[nodiscard]] std::vector<RadioIndex> top_down() const;

    /// Enters a slot in its link, its ends' calendars and the collisions.
    void add_appointment(DraftLink& link, DraftSlot slot);
    void add_window(DraftLink& link, DraftSlot slot);

    void remove_windows(DraftLink& link);
    [[nodiscard]] Exchange appointment_exchange(const DraftSlot& slot) const;
    [[nodiscard]] Exchange window_exchange(const DraftLink& link, RadioIndex from, RadioIndex to) const;

    /// For each start, the channels that no appointment of the gateway's other radios uses within `length`, as bits.
    [[nodiscard]] PerTick<std::uint16_t> unspoilt_channels(RadioIndex radio, int length) const;
    /// How long a reading that is at a radio at `tick` takes to a gateway, if no try fails.
    [[nodiscard]] int ticks_to_gateway(RadioIndex radio, int tick) const;

    const Hardware& hardware;
    const Fitted& fitted;
    Work work;
    const LinkModel model;
    const SlotSizes sizes;
    Demand demand;
    /// Breaks ties. It is seeded by the region, so that regions that are planned blind to each other choose unalike.
    Random random;
    Collisions collisions;
    std::vector<DraftRadio> radios;
    std::deque<DraftLink> links;
    /// For each of `demand.valves`, by node.
    std::vector<std::map<RadioIndex, DraftRoute>> routes;

private:
    void add_polled(DraftLink& link, DraftSlot slot);

    std::map<std::tuple<RadioIndex, RadioIndex, Link::Use>, DraftLink*> links_by_ends_;
};

}  // namespace punctual::mesh::scheduler
