#include "punctual/sim/station.hpp"

#include "punctual/air/mixing.hpp"
#include "punctual/mesh/frame/data_frame.hpp"
#include "punctual/sim/addressees.hpp"

namespace punctual::sim {
namespace {

class TappedRadio final : public Radio {
public:
    TappedRadio(World& world, RadioPlace place)
        : world_(world), place_(place), radio_(world.air.radio({world.place_in_air(place.device), place.radio})) {}

    void listen(Channel channel) override { radio_.listen(channel); }
    void open_window(const ReceiveWindow& window) override { radio_.open_window(window); }
    void load_windows(const WindowTable& table) override { radio_.load_windows(table); }
    void set_overhearing(bool all_frames) override { radio_.set_overhearing(all_frames); }
    void join_group(std::optional<Address> group) override { radio_.join_group(group); }
    void load_ack(const AckBody& body, float power_dbm) override { radio_.load_ack(body, power_dbm); }
    void load_key(const Key& key) override { radio_.load_key(key); }
    void transmit(const Transmission& transmission) override {
        for (Tap* tap : world_.options.taps) tap->on_transmit(world_.agenda.now(), place_, transmission);
        const auto wants_hops = [&](const Tap* tap) { return tap->wants_hops(world_.agenda.now()); };
        if (std::ranges::any_of(world_.options.taps, wants_hops)) tell_hops(transmission.frame);
        radio_.transmit(transmission);
    }
    void cancel() override { radio_.cancel(); }
    void measure_energy(Channel channel) override { radio_.measure_energy(channel); }

private:
    void tell_hops(const Frame& frame) {
        if (frame.destination == broadcast || frame.body.size() <= tag_bytes) return;
        mesh::HopHeader header;
        mesh::DataFrame data;
        if (!decode(view(frame.body).first(frame.body.size() - tag_bytes), {}, header, data)) return;
        const Address to = addressees_.node_of(frame.destination);
        for (const mesh::Message& message : data.list.messages) {
            for (Tap* tap : world_.options.taps) tap->on_hop(world_.agenda.now(), place_, to, message);
        }
    }

    World& world_;
    RadioPlace place_;
    Radio& radio_;
    Addressees addressees_{world_.plant.directory};
};

}  // namespace

Station::Station(World& world, std::size_t index)
    : Process(world.agenda, world.air.clock(world.place_in_air(index)), world.plant.directory.devices[index].name),
      world_(world),
      index_(index),
      random_(mix(mix(world.seed, "station"), name())) {
    if (world.options.taps.empty()) return;
    for (std::size_t radio = 0; radio < world.air.radio_count(place_in_air()); ++radio) {
        tapped_radios_.push_back(std::make_unique<TappedRadio>(world, RadioPlace{index, radio}));
    }
}

void Station::on_frame(std::size_t radio, const Reception& reception) {
    if (running()) call([&](Instant now) { host().on_frame(now, radio, reception); });
}

void Station::on_transmit_done(std::size_t radio, const TransmitResult& result) {
    call([&](Instant now) { host().on_transmit_done(now, radio, result); });
}

void Station::on_energy(std::size_t radio, Channel channel, float dbm) {
    call([&](Instant now) { host().on_energy(now, radio, channel, dbm); });
}

void Station::on_window_failed(std::size_t radio, const WindowFailure& failure) {
    call([&](Instant now) { host().on_window_failed(now, radio, failure); });
}

void Station::stop() { world_.air.set_power(place_in_air(), false); }

void Station::on_paused(bool paused) { world_.air.set_paused(place_in_air(), paused); }

std::vector<Radio*> Station::start_radios() {
    world_.air.set_power(place_in_air(), true);
    std::vector<Radio*> radios;
    for (std::size_t radio = 0; radio < world_.air.radio_count(place_in_air()); ++radio) {
        radios.push_back(tapped_radios_.empty() ? &world_.air.radio({place_in_air(), radio})
                                                : tapped_radios_[radio].get());
    }
    return radios;
}

StationConfig Station::next_config() {
    Hardware hardware = world_.plant.radio.hardware;
    if (!world_.options.first_channels.empty()) hardware.channels = world_.options.first_channels;
    return {entry().address, hardware, random_.bits(), world_.options.fitted};
}

}  // namespace punctual::sim
