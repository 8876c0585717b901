#include "punctual/air/receivers.hpp"

namespace punctual {

Receivers::Receivers(const Site& site, const Layout& layout)
    : receivers_(layout.radios()), tuned_(channel_count, RadioSet(layout.radios())) {
    for (RadioId radio = 0; radio < layout.radios(); ++radio) {
        receivers_[radio].filter.address = site.devices()[layout.device_of(radio)].address;
        networks_.push_back(site.area_of(layout.device_of(radio)).network);
    }
}

void Receivers::turn(RadioId radio, Channel channel, TrueTime now, TrueTime hears_from) {
    Receiver& receiver = receivers_[radio];
    if (receiver.channel != untuned) tuned_[channel_index(receiver.channel)].erase(radio);
    if (channel != untuned && hears_from != end_of_time) tuned_[channel_index(channel)].insert(radio);
    receiver.channel = channel;
    receiver.hears_from = hears_from;
    receiver.lock = {now, now};
}

void Receivers::offer(const Signal& signal, std::optional<Address> destination, std::span<const Hearer> hearers,
                      Followers& followers) {
    const TrueTime now = signal.during.from;
    for (const Hearer hearer : hearers) {
        Receiver& receiver = receivers_[hearer.radio];
        if (receiver.channel != signal.channel || std::max(receiver.hears_from, receiver.lock.until) > now) continue;
        receiver.lock = signal.during;
        const bool wanted = destination
                                ? receiver.filter.passes(*destination) && share_network(signal.sender, hearer.radio)
                                : receiver.filter.awaits_ack;
        receiver.locked_onto = !wanted ? Interest::none : destination ? Interest::frame : Interest::ack;
        if (wanted) followers.push_back(hearer);
    }
}

}  // namespace punctual
