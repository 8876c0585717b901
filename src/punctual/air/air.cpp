#include "punctual/air/air.hpp"

#include "punctual/air/traffic.hpp"
#include "punctual/core/check.hpp"

namespace punctual {
namespace {

std::vector<DriftingClock> make_clocks(const Site& site, const AirOptions& options) {
    std::vector<DriftingClock> clocks;
    for (const Site::Device& device : site.devices()) {
        const Site::Area& area = site.areas()[device.area];
        clocks.emplace_back(area.own_seed(options.seed), device.name, area.radio.hardware.clock_ppm,
                            options.clock_start);
    }
    return clocks;
}

}  // namespace

class Air::Model {
public:
    Model(const Site& site, const AirOptions& options, AirListener& listener)
        : clocks(make_clocks(site, options)), ether(site, options, listener), traffic(site, clocks, ether) {}

    std::vector<DriftingClock> clocks;
    Ether ether;
    Traffic traffic;
};

Air::Air(const Site& site, const AirOptions& options, AirListener& listener)
    : model_(std::make_unique<Model>(site, options, listener)) {}

Air::~Air() = default;

std::size_t Air::radio_count(std::size_t device) const {
    const Layout& layout = model_->ether.layout;
    check(device < layout.devices(), "the device is in the plant");
    return layout.end_radio(device) - layout.first_radio(device);
}

Radio& Air::radio(RadioPlace place) {
    check(place.radio < radio_count(place.device), "the device has that radio");
    return model_->traffic.transceiver(model_->ether.layout.first_radio(place.device) +
                                       static_cast<RadioId>(place.radio));
}

const DriftingClock& Air::clock(std::size_t device) const { return model_->clocks.at(device); }

TrueTime Air::now() const { return model_->ether.now; }

TrueTime Air::next_event() const { return std::min(model_->ether.timers.next(), model_->ether.hosts.next()); }

std::optional<std::size_t> Air::upcoming_host(std::size_t ahead) const { return model_->ether.hosts.upcoming(ahead); }

void Air::advance_to(TrueTime time) {
    while (step(time)) {
    }
}

bool Air::step(TrueTime limit) {
    Ether& ether = model_->ether;
    for (TrueTime next = next_event(); next <= limit && next != end_of_time; next = next_event()) {
        ether.now = next;
        if (ether.timers.next() == next) {
            model_->traffic.run_timer();
        } else if (ether.hosts.tell_next(next)) {
            return true;
        }
    }
    if (limit != end_of_time) ether.now = std::max(ether.now, limit);
    return false;
}

void Air::schedule(const Event& event, std::size_t area) { model_->ether.medium.schedule(event, area); }

void Air::set_power(std::size_t device, bool on) {
    const RadioId first = model_->ether.layout.first_radio(device);
    for (RadioId radio = 0; radio < radio_count(device); ++radio)
        model_->traffic.transceiver(first + radio).set_power(on);
    if (!on) model_->ether.hosts.forget(device);
}

void Air::set_paused(std::size_t device, bool paused) { model_->ether.hosts.set_paused(device, paused, now()); }

const AirCounters& Air::counters(std::size_t area) const { return model_->ether.areas.at(area).counters; }

}  // namespace punctual
