#pragma once

#include <set>

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Has a gateway listen to every device's beacons in turn while a plan runs, so that it can check the survey. It takes
/// only time that the plan leaves free, and sends nothing.
///
/// A gateway that has missed the survey finds its neighbours in the same way, since a crowd's answers to its calls
/// collide.
class CellWatch {
public:
    explicit CellWatch(JoinState& state) : state_(state) {}

    void set_devices(std::vector<Address> devices) {
        devices_ = std::move(devices);
        turn_.reset();
    }
    /// Any beacon of the present epoch, whether or not it was watched for.
    void on_beacon(const Reception& reception);
    /// While the gateway `surveys`, it listens to all devices at once.
    Instant run(Instant now, bool surveys);
    /// Oldest first.
    std::vector<Sighting> take_sightings() { return std::exchange(sightings_, {}); }

private:
    /// The places in `devices_` that are watched, from the first to before the second. They wrap round.
    using Turn = std::pair<std::size_t, std::size_t>;

    /// One radio listens, and so do all others that would be free again by `spare_until`.
    void watch(Instant now, const Timetable::BeaconSlot& slot, Instant spare_until);
    [[nodiscard]] bool is_free(std::size_t radio, Instant from, Duration length) const;

    JoinState& state_;
    std::vector<Address> devices_;
    std::optional<Turn> turn_;
    std::set<std::pair<NetworkTime, Address>> agenda_;  ///< The next beacon of each that is watched.
    std::array<Instant, most_radios> listens_until_{};
    std::vector<Sighting> sightings_;
};

}  // namespace punctual::mesh
