#include "punctual/air/traffic.hpp"

#include <algorithm>

namespace punctual {

Traffic::Traffic(const Site& site, const std::vector<DriftingClock>& clocks, Ether& ether)
    : ether_(ether), flights_(ether.layout.radios()), addressees_(site.areas().size()) {
    const Layout& layout = ether.layout;
    transceivers_.reserve(layout.radios());
    for (RadioId radio = 0; radio < layout.radios(); ++radio) {
        transceivers_.emplace_back(radio, clocks[layout.device_of(radio)], ether, *this);
    }
    for (std::size_t device = 0; device < layout.devices(); ++device) {
        const Site::Device& entry = site.devices()[device];
        set_addressee(entry.address, {layout.first_radio(device), layout.end_radio(device), entry.is_gateway});
    }
}

void Traffic::set_addressee(Address address, Addressee addressee) {
    std::vector<Addressee>& known = addressees_[ether_.layout.area_of(addressee.first)];
    known.resize(std::max<std::size_t>(known.size(), number(address) + 1));
    known[number(address)] = addressee;
}

[[gnu::always_inline]] inline void Traffic::prefetch(RadioId radio) const {
    __builtin_prefetch(&ether_.receivers[radio]);
    __builtin_prefetch(&flights_[radio]);
    ether_.layout.prefetch(radio);
    ether_.medium.prefetch(radio);
    prefetch_object(transceivers_[radio]);
}

void Traffic::run_timer() {
    const Timers::Due due = ether_.timers.pop();
    const Timers::Due next = ether_.timers.upcoming();
    prefetch(next.radio);
    Transceiver& owner = transceivers_[due.radio];
    if (due.kind == TimerKind::signal_end) {
        land(owner);
    } else if (due.kind == TimerKind::job) {
        owner.on_job_timer();
    } else if (due.kind == TimerKind::window) {
        owner.on_window_timer();
    } else {
        owner.on_ack_timer();
    }

    // What the next timer will do has come by now, and shows which sets it needs.
    const Surroundings& surroundings = ether_.medium.surroundings();
    if (next.kind == TimerKind::signal_end) {
        for (const Hearer follower : flights_[next.radio].followers) prefetch(follower.radio);
    } else if (next.kind == TimerKind::ack_start || transceivers_[next.radio].about_to_send()) {
        surroundings.prefetch_receivers(next.radio);
    } else if (transceivers_[next.radio].assessing()) {
        surroundings.prefetch_senders(next.radio);
    }
}

void Traffic::emit(const Emission& emission) {
    const Signal& signal = emission.signal;
    const bool is_frame = emission.kind == Emission::Kind::frame;
    AirCounters& counters = counters_of(signal.sender);
    ++(is_frame ? counters.frames : counters.acks);
    if (is_frame && emission.serves_message) ++counters.message_frames;
    (emission.serves_message ? counters.message_airtime : counters.control_airtime) += signal.during.length();
    counters.traffic_airtime += scaled(signal.during.length(), emission.traffic_share);

    Flight& flight = flights_[signal.sender];
    flight.followers.clear();
    const Address destination = emission.frame.destination;
    ether_.receivers.offer(signal, is_frame ? std::optional(destination) : std::nullopt, find_hearers(signal),
                           flight.followers);
    ether_.medium.begin(signal);
    ether_.timers.set(signal.sender, TimerKind::signal_end, signal.during.until);
    if (!is_frame) return;

    const std::vector<Addressee>& known = addressees_[ether_.layout.area_of(signal.sender)];
    flight.addressee = number(destination) < known.size() ? known[number(destination)] : Addressee{};
    const bool heard =
        std::ranges::any_of(flight.followers, [&](Hearer follower) { return flight.addressee.has(follower.radio); });
    flight.fate = heard ? TryFate::receiver_left : why_unheard(signal, flight.addressee);
}

void Traffic::on_join(RadioId radio, Address group) {
    if (group == broadcast) return;
    const std::vector<Addressee>& known = addressees_[ether_.layout.area_of(radio)];
    const auto own = std::ranges::find_if(known, [&](const Addressee& one) { return one.has(radio); });
    set_addressee(group, {radio, radio + 1, own != known.end() && own->is_gateway});
}

std::span<const Hearer> Traffic::find_hearers(const Signal& signal) {
    const auto listeners = ether_.tables.listeners(ether_.medium.surroundings().in_range(signal.sender), signal.channel,
                                                   ether_.receivers.tuned(signal.channel), ether_.now);
    // A gain is only arithmetic, and catching up is a chain of cache misses. So only those that hear catch up.
    const std::span<const Hearer> hearers = ether_.medium.hearers(signal, listeners);
    stale_.clear();
    for (const Hearer hearer : hearers) {
        __builtin_prefetch(&ether_.receivers[hearer.radio]);
        if (!ether_.tables.is_stale(hearer.radio, ether_.now)) continue;
        stale_.emplace_back(&transceivers_[hearer.radio])->prefetch_windows();
    }
    for (const Transceiver* radio : stale_) radio->prefetch_table();
    for (Transceiver* radio : stale_) radio->catch_up(ether_.now);
    return hearers;
}

void Traffic::cut(const Emission& emission) {
    // Its receivers have read its length, so they stay locked for all of that, and then find the FCS wrong.
    ether_.medium.end(emission.signal, ether_.now);
}

void Traffic::land(Transceiver& sender) {
    const Emission& emission = sender.emission();
    const bool is_frame = emission.kind == Emission::Kind::frame;
    Flight& flight = flights_[emission.signal.sender];
    for (const Hearer follower : flight.followers) ether_.medium.surroundings().prefetch_senders(follower.radio);
    ether_.medium.end(emission.signal, ether_.now);
    for (const Hearer follower : flight.followers) {
        const TryFate fate = deliver(emission, follower);
        if (is_frame && flight.addressee.has(follower.radio) && flight.fate != TryFate::succeeded) flight.fate = fate;
    }
    if (is_frame && !emission.wants_ack) close_try(emission.signal.sender, true);
    sender.catch_up(before_windows());
    sender.on_sent();
}

TryFate Traffic::deliver(const Emission& emission, Hearer follower) {
    Transceiver& receiver = transceivers_[follower.radio];
    receiver.catch_up(before_windows());
    if (!ether_.receivers.still_follows(follower.radio, emission.signal)) return TryFate::receiver_left;
    const auto [decoding, total_dbm] = ether_.medium.decode(emission.signal, follower.radio, follower.dbm);
    if (decoding == Decoding::bit_errors) return TryFate::bit_errors;
    if (decoding == Decoding::dropped) return TryFate::dropped;
    const bool taken = decoding == Decoding::intact ? receiver.on_received(emission, emission.frame, total_dbm)
                                                    : receiver.on_received(emission, damaged(emission), total_dbm);
    return taken ? TryFate::succeeded : TryFate::dropped;
}

Frame Traffic::damaged(const Emission& emission) {
    Frame frame = emission.frame;
    constexpr std::uint32_t header_bytes = 5;  // The sequence number, then the two addresses.
    const std::uint32_t bytes =
        emission.kind == Emission::Kind::short_ack ? 1 : header_bytes + static_cast<std::uint32_t>(frame.body.size());
    const std::uint32_t place = ether_.random.below(bytes);
    const auto flips = static_cast<std::uint8_t>(1 + ether_.random.below(255));
    if (place >= header_bytes) {
        frame.body[place - header_bytes] ^= flips;
    } else if (place == 0) {
        frame.sequence ^= flips;
    } else {
        Address& address = place <= 2 ? frame.destination : frame.source;
        address = static_cast<Address>(number(address) ^ (flips << (8 * (place % 2))));
    }
    return frame;
}

void Traffic::close_try(RadioId sender, bool acknowledged) {
    const Flight& flight = flights_[sender];
    if (flight.addressee.first == flight.addressee.end) return;
    const TryFate fate = flight.fate == TryFate::succeeded && !acknowledged ? TryFate::ack_lost : flight.fate;
    AirCounters& counters = counters_of(sender);
    ++(flight.addressee.is_gateway ? counters.to_gateways : counters.to_devices)[number(fate)];
}

TryFate Traffic::why_unheard(const Signal& signal, Addressee addressee) {
    for (RadioId radio = addressee.first; radio < addressee.end; ++radio) {
        Transceiver& chip = transceivers_[radio];
        chip.catch_up(ether_.now);
        const Receivers::Receiver& receiver = ether_.receivers[radio];
        if (!chip.powered()) return TryFate::receiver_off;
        if (chip.home() != signal.channel && receiver.channel != signal.channel) continue;
        if (chip.on_air()) return TryFate::receiver_sending;
        if (receiver.hears_from > ether_.now) return TryFate::receiver_turning;
        if (receiver.channel != signal.channel) continue;
        return receiver.lock.until > ether_.now ? TryFate::locked_on_other : TryFate::too_weak;
    }
    return TryFate::other_channel;
}

}  // namespace punctual
