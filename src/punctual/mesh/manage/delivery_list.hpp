#pragma once

#include <array>
#include <map>
#include <set>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// The parts that this gateway is to deliver, by the neighbour that they go through.
///
/// The gateway's loop serves its radios too, so a revision is made in slices. It looks at every device only if the
/// plans have changed, and otherwise at those whose holdings have.
class DeliveryList {
public:
    /// In the order in which they are served. A `fallback` is the standby plan of a gateway that has died.
    enum Need : std::uint8_t { in_force, urgent, fallback, next, standing_by, needs };
    struct Delivery {
        Instant due;
        Edition edition = 0;
        bool is_shared = false;  ///< An idle gateway delivers it too, and may well be done before its turn here.
        bool is_leaf = false;    ///< Relays go first, since a plan is of no use to a device before its parent has one.
        std::size_t depth = 0;
        Address device{};
        PlanVersion version = 0;
        int tries = 0;

        auto operator<=>(const Delivery&) const = default;
    };
    struct Entry {
        Address neighbour{};
        Need need = in_force;
        Delivery delivery;
    };
    using Queues = std::array<std::set<Delivery>, needs>;

    explicit DeliveryList(const PlantView& view) : view_(view) {}

    /// The plans have changed, or the gateways that are ready.
    void on_plans() { unswept_from_ = Address{}; }
    void on_holding(Address device) { changed_.insert(device); }
    /// Does one slice of a revision. Returns whether the list is now up to date.
    bool revise(Instant now);

    [[nodiscard]] bool empty() const { return entries_.empty(); }
    [[nodiscard]] const std::map<Address, Queues>& by_neighbour() const { return queues_; }
    [[nodiscard]] std::optional<Entry> find(Address device, Need need) const;
    void put(const Entry& entry);
    void remove(const Entry& entry);
    /// Whether the part's device holds it. One in force is noted for `held_plan`.
    bool is_delivered(const Part& part, Need need);
    /// The last part in force that the device was seen to hold.
    [[nodiscard]] const Buffer* held_plan(Address device) const;

private:
    /// A region whose parts are owed.
    struct Source {
        const Region* region = nullptr;
        Need need = in_force;
        bool has_started = false;  ///< Ways change at its start.

        bool operator==(const Source&) const = default;
    };

    [[nodiscard]] std::vector<Source> find_sources(Instant now) const;
    std::optional<Address> take_outdated();
    /// Returns how many ways that took.
    std::size_t revise(Instant now, Address device);

    const PlantView& view_;
    std::vector<Source> sources_;
    std::optional<Address> unswept_from_;
    std::set<Address> changed_;
    std::map<Address, Queues> queues_;
    std::map<std::tuple<Address, Need, PlanVersion>, Entry> entries_;  ///< The same, by device.
    std::map<Address, Buffer> held_plans_;
};

/// The way by which a part first goes, as `ancestors`. The way that is in force has slots. An orphan is reached from
/// its parent in the edition.
std::vector<Address> usual_way(Instant now, const PlantView& view, Address device, Edition edition);
/// Empty if no gateway without a cell has one.
std::vector<Address> way_from_idle_gateway(Instant now, const PlantView& view, Address device, Edition edition);

}  // namespace punctual::mesh
