#include "punctual/sim/shared_air.hpp"

namespace punctual::sim {

SharedAir::SharedAir(Site site, const AirOptions& options) : site_(std::move(site)), air_(site_, options, *this) {}

void SharedAir::attach(Station& station, const std::vector<Tap*>& taps) {
    const std::size_t place = hosts_.size();
    hosts_.push_back({&station, dynamic_cast<DeviceNode*>(&station), &taps, place - site_.area_of(place).first_device});
}

void SharedAir::run_until(TrueTime time) {
    if (time < agenda_.now()) return;
    // The node holds the list that `warm_up` reads.
    const auto expect = [&](std::optional<std::size_t> index) __attribute__((always_inline)) {
        if (index && hosts_[*index].device != nullptr) prefetch_object(*hosts_[*index].device);
    };
    while (true) {
        if (air_.step(std::min(agenda_.next(), time))) {
            expect(air_.upcoming_host(0));
            continue;
        }
        if (agenda_.next() > time) break;
        agenda_.step();
        expect(agenda_.upcoming());
    }
    agenda_.move_to(time);
}

const SharedAir::Host& SharedAir::arrive(TrueTime now, RadioPlace place) {
    agenda_.move_to(now);
    const Host& host = hosts_[place.device];
    if (host.device != nullptr) host.device->warm_up();
    return host;
}

void SharedAir::on_frame(TrueTime now, RadioPlace place, const Reception& reception) {
    const Host& host = arrive(now, place);
    if (host.taps->empty()) return host.station->on_frame(place.radio, reception);
    Reception tapped = reception;
    const auto passes = [&](Tap* tap) { return tap->on_frame(now, {host.place_in_area, place.radio}, tapped); };
    if (std::ranges::all_of(*host.taps, passes)) host.station->on_frame(place.radio, tapped);
}

void SharedAir::on_transmit_done(TrueTime now, RadioPlace place, const TransmitResult& result) {
    const Host& host = arrive(now, place);
    TransmitResult tapped = result;
    for (Tap* tap : *host.taps) tap->on_transmit_done(now, {host.place_in_area, place.radio}, tapped);
    host.station->on_transmit_done(place.radio, tapped);
}

void SharedAir::on_energy(TrueTime now, RadioPlace place, Channel channel, float dbm) {
    arrive(now, place).station->on_energy(place.radio, channel, dbm);
}

void SharedAir::on_window_failed(TrueTime now, RadioPlace place, const WindowFailure& failure) {
    arrive(now, place).station->on_window_failed(place.radio, failure);
}

}  // namespace punctual::sim
