#pragma once

#include <map>
#include <set>
#include <vector>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// The gateways' side of the way back into the mesh. A *stray* is a device that pleads, since its plan leads nowhere or
/// its part does not reach it. It is asked for a new survey through the neighbours that its plea names, and is then
/// placed like a newcomer, in any region. Nothing here rests on its old part or its old links.
class Strays {
public:
    using Ends = std::pair<Address, Address>;

    explicit Strays(const PlantView& view) : view_(view) {}

    /// Call it before the report is added to the survey. Returns the links that a stray's survey lacked, and that this
    /// report shows to be back.
    std::vector<Ends> on_report(Instant now, Address node, const DeviceReport& report);
    /// Plans may use this link again. False if they already could.
    bool restore(Address one, Address other);

    [[nodiscard]] bool contains(Instant now, Address device) const;
    /// Whether so few strays are probing their links that this one may too. It takes that as begun.
    bool take_turn(Instant now, Address device);
    /// As `ancestors`, from a device over one of these links. It goes on over the links that strays and newcomers have
    /// named, up to a node whose planned way has no stray. Empty if they lead to no gateway.
    [[nodiscard]] std::vector<Address> way_from(Instant now, Address device, std::span<const LinkReport> links) const;
    /// The strays whose surveys have come, each with its region's place in the layout. It takes them as placed.
    std::vector<std::pair<Address, std::size_t>> take_surveyed(Instant now);
    /// Whether one end has made a new survey, and has not heard the other.
    [[nodiscard]] bool has_vanished(Address one, Address other) const;

private:
    struct Stray {
        Instant heard_at;
        bool has_moved = false;         ///< Its best neighbour is not in its old survey.
        std::vector<LinkReport> links;  ///< Of its pleas and its new survey.
        Instant turn_at = Instant::min();
        Instant surveyed_at = never;  ///< When its survey ended, or is taken to have if the last part is lost.
    };
    /// What a device found in its last survey as a stray.
    struct Surroundings {
        bool has_moved = false;
        std::set<Address> heard;
        std::set<Address> watched;  ///< Lost neighbours for whose beacons it listens.
    };

    void on_stray(Instant now, Address device, const DeviceReport& report);
    std::vector<Ends> on_losses(Address device, const LinkLosses& losses);

    const PlantView& view_;
    std::map<Address, Stray> strays_;
    std::map<Address, Surroundings> surroundings_;
};

}  // namespace punctual::mesh
