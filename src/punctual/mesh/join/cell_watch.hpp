#pragma once

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Has a gateway listen to every device's beacons in turn while a plan runs, so that it can check the survey. It takes
/// only time that the plan leaves free, and sends nothing.
class CellWatch {
public:
    explicit CellWatch(JoinState& state) : state_(state) {}

    void set_devices(std::vector<Address> devices) { devices_ = std::move(devices); }
    /// Any beacon of the present epoch, whether or not it was watched for.
    void on_beacon(const Reception& reception);
    Instant run(Instant now);
    /// Oldest first.
    std::vector<Sighting> take_sightings() { return std::exchange(sightings_, {}); }

private:
    struct Watched {
        std::size_t radio = 0;
        ReceiveWindow window;
        Instant end;  ///< Of the beacon.
    };

    [[nodiscard]] std::optional<Watched> next_of(Instant from, Address device) const;
    [[nodiscard]] bool is_free(std::size_t radio, Instant from, Duration length) const;

    JoinState& state_;
    std::vector<Address> devices_;
    std::optional<Watched> next_;
    Instant rests_until_ = Instant::min();
    std::vector<Sighting> sightings_;
};

}  // namespace punctual::mesh
