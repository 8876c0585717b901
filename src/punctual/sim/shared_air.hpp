#pragma once

#include <vector>

#include "punctual/air/air.hpp"
#include "punctual/sim/agenda.hpp"
#include "punctual/sim/device_node.hpp"
#include "punctual/sim/tap.hpp"

namespace punctual::sim {

/// The air of a site and its virtual time, which is all that the simulations of its areas share.
class SharedAir final : private AirListener {
public:
    /// Throws BadInput if the site's traces can't be read.
    SharedAir(Site site, const AirOptions& options);

    [[nodiscard]] const Site& site() const { return site_; }
    [[nodiscard]] Agenda& agenda() { return agenda_; }
    [[nodiscard]] Air& air() { return air_; }

    /// Call for each device of the site, in order, before time moves. The taps see it at its place in its own area.
    void attach(Station& station, const std::vector<Tap*>& taps);
    void run_until(TrueTime time);

private:
    struct Host {
        Station* station = nullptr;
        DeviceNode* device = nullptr;  ///< Null for a gateway.
        const std::vector<Tap*>* taps = nullptr;
        std::size_t place_in_area = 0;
    };

    void on_frame(TrueTime now, RadioPlace place, const Reception& reception) override;
    void on_transmit_done(TrueTime now, RadioPlace place, const TransmitResult& result) override;
    void on_energy(TrueTime now, RadioPlace place, Channel channel, float dbm) override;
    void on_window_failed(TrueTime now, RadioPlace place, const WindowFailure& failure) override;
    /// Moves to the time of an event for this radio's host.
    const Host& arrive(TrueTime now, RadioPlace place);

    Site site_;
    Agenda agenda_;
    Air air_;
    std::vector<Host> hosts_;
};

}  // namespace punctual::sim
