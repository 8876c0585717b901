#include "punctual/mesh/old/station.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

constexpr Duration survey_gap = 1500us;
/// A device that has found the band noisy goes on measuring until it is not.
constexpr Duration noise_gap = 400ms;
/// How many flows' ways back a node remembers.
constexpr std::size_t relay_flows = 512;
constexpr std::size_t root_flows = 16384;
constexpr std::size_t usual_chore_bytes = 28;
/// Grants that have waited this long for a gap between messages go before them.
constexpr Duration grant_patience = 100ms;
/// Chores that yield to a command look again this often.
constexpr Duration yielding_gap = 4ms;

}  // namespace

Station::Station(Instant now, const StationConfig& config, Role role, const DeviceKeys& keys,
                 const std::vector<Radio*>& radios, Blocks& blocks, DropSink& drops, Forwarder::Deliver deliver,
                 TakeGrant take_grant)
    : random_(config.random_seed, number(config.address)),
      guard_(now - first_uptime(config.random_seed), config.address, keys, blocks),
      radios_(radios, config.hardware, keys.frame, guard_, random_),
      router_(make_router(config.router, config.hardware)),
      topology_(now, config, role == Role::root ? radios.size() : 0, router_->plans(), random_,
                [this](Instant at, const Ways& ways) { return forwarder_.summarise(at, Direction::down, ways); }),
      watch_(now, config.address),
      forwarder_(config, *router_, topology_, radios_, watch_, drops, std::move(deliver)),
      grants_(role == Role::root ? root_flows : relay_flows, random_),
      take_grant_(std::move(take_grant)),
      band_(to_set(config.hardware.channels)),
      acknowledgements_(now, role == Role::root),
      next_second_(now),
      next_survey_(topology_.to_survey() ? now : never),
      wakeup_(now) {
    if (!router_->plans()) return;
    forwarder_.use(backbone_.emplace(now, config, topology_, radios_, guard_, random_));
    backbone_->use(grants_.unheard());
}

void Station::set_on_air(Instant now, bool on_air) {
    on_air_ = on_air;
    wakeup_ = on_air ? now : never;
}

void Station::use(Objections& objections) {
    objections_ = &objections;
    if (backbone_) backbone_->use(objections);
}

void Station::on_frame(Instant now, std::size_t radio, const Reception& reception) {
    if (!on_air_) return;
    Packet packet;
    const std::optional<FrameGuard::Opened> opened = guard_.open(now, reception, packet, [this](Address sender) {
        const Neighbour* parent = topology_.neighbours().find(sender);
        return parent != nullptr ? &parent->lifetime : nullptr;
    });
    if (!opened) {
        if (reception.frame.destination != broadcast && !packet.is_for_senders_life())
            on_damaged(now, reception, packet);
        return;
    }
    // A neighbour may have been given another band, and nothing must be sent outside this node's.
    if (packet.hello) packet.hello->channels &= band_;
    if (reception.frame.destination != broadcast) watch_.on_tag(now, true);
    // The sender of a command wants only the busy ticks.
    if (!packet.messages.empty()) acknowledgements_.on_frame(!packet.expected_rank || backbone_.has_value());
    if (packet.messages.empty() && !packet.is_for_senders_life() && !packet.hello && !packet.upkeep)
        acknowledgements_.on_probe(now);
    topology_.on_packet(now, reception, packet, *opened);
    if (census_ != nullptr && packet.hello && !packet.expected_rank)
        census_->on_hello(now, reception.frame.source, packet.advert.rank != no_rank);
    if (backbone_) backbone_->on_frame(now, radio, reception, packet);
    if (reception.frame.destination != broadcast && !topology_.is_root()) radios_.on_frame(now, reception, packet);
    if (reception.frame.destination != broadcast) grants_.unheard().on_frame(now, radio, reception.frame.source);
    for (const Grant& grant : packet.grants) on_grant(now, grant);
    for (const Message& message : packet.messages) {
        if (!message.goes_down() && band_[packet.home - first_channel])
            grants_.on_message(message.flow, {reception.frame.source, packet.home});
    }
    // A relay can't carry a reading on without its tag.
    if (objections_ == nullptr && std::ranges::any_of(packet.messages, &Message::merged)) return;
    if (objections_ != nullptr) objections_->part_tags(now, radio, reception.frame.source, packet);
    forwarder_.take_in(now, reception, packet);
    if (objections_ == nullptr) return;
    objections_->look_for_blame(now, reception.frame.source, packet);
    load_acks(now, false);
}

void Station::on_grant(Instant now, const Grant& grant) {
    if (take_grant_ && !take_grant_(now, grant)) grants_.pass_on(now, grant);
}

/// The radio has acknowledged it. Its sender may not know that this node has restarted.
void Station::on_damaged(Instant now, const Reception& reception, const Packet& packet) {
    acknowledgements_.on_refused(now);
    topology_.on_refused(now);
    if (!guard_.looks_new(reception, packet)) return;
    watch_.on_tag(now, false);
    const Address sender = reception.frame.source;
    const Neighbour* known = topology_.neighbours().find(sender);
    const Channel channel = known != nullptr ? known->channel : packet.home;
    const bool had_messages =
        !packet.hello && byte_bits * reception.frame.body.size() >= encoded_bits(Packet{}) + byte_bits * tag_bytes;
    if (had_messages && sender != broadcast && band_[channel - first_channel])
        requests_.on_damaged(now, {sender, channel});
}

void Station::on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) {
    const Try ended = radios_.on_done(now, radio, result, topology_.neighbours());
    if (backbone_) backbone_->on_try(now, ended);
    if (ended.grant) on_grant(now, *ended.grant);
    const bool acknowledged = result.outcome == TransmitResult::Outcome::acknowledged;
    if (ended.load == Try::Load::grants) return grants_.on_try(now, acknowledged);
    if (ended.load == Try::Load::request) return requests_.on_try(acknowledged);
    // A probe asks far more often than any message would, and its failures would soon break a link that is only faded.
    if (prober_.on_try(now, ended) && !ended.arrived) return;
    forwarder_.on_try(now, ended);
    topology_.on_try(now, ended);
}

void Station::on_energy(Instant now, Channel channel, float dbm) {
    measuring_ = false;
    if (std::exchange(watching_, false)) {
        // A survey of the band also shows whether the noise has risen everywhere.
        if (channel != topology_.listening().front()) {
            noise_.on_energy(dbm);
            if (radios_.set_noise(noise_.dbm())) next_survey_ = std::min(next_survey_, now + noise_gap);
        }
        return topology_.on_watched(now, channel, dbm);
    }
    noise_.on_energy(dbm);
    if (topology_.to_survey()) topology_.on_energy(now, channel, dbm);
    if (topology_.to_survey()) {
        next_survey_ = now + survey_gap;
    } else if (radios_.set_noise(noise_.dbm())) {
        next_survey_ = now + random_.between(noise_gap / 2, noise_gap);
    }
}

void Station::run(Instant now) {
    if (!on_air_) return;
    if (backbone_ && now >= wakeup_) backbone_->lateness().on_wakeup(now - wakeup_);
    if (now >= measuring_due() && !measuring_ && radios_.all_idle() && chore_opening(now) <= now) {
        measuring_ = true;
        watching_ = now < next_survey_;
        if (!watching_) next_survey_ = never;
        radios_.measure_energy(watching_               ? topology_.to_watch()
                               : topology_.to_survey() ? *topology_.to_survey()
                                                       : topology_.any_channel());
    }
    if (measuring_ || topology_.to_survey()) {
        wakeup_ = measuring_ ? never : next_survey_;
        return;
    }
    const bool new_second = now >= next_second_;
    if (new_second) {
        topology_.on_second(now, forwarder_.is_crowded());
        next_second_ = guard_.lifetime().began + (guard_.lifetime().seconds(now) + 1) * 1s;
    }
    if (new_second || radios_.any_idle()) forwarder_.expire(now);
    Vigil& vigil = forwarder_.vigil();
    vigil.follow(now);
    if (backbone_) keep_appointment(now);
    if (const auto sender = requests_.due(); sender && radios_.all_idle()) {
        Packet packet{.advert = acknowledgements_.advert(), .asks_again = true};
        send_back(now, sender->address, sender->channel, packet);
    }
    for (bool sent = true; sent && radios_.any_idle();) {
        const bool chore_first = topology_.chore_is_urgent(now) || grants_.due() <= now - grant_patience ||
                                 (backbone_ && backbone_->errand_due() <= now && forwarder_.queued() > 2);
        sent = (chore_first && send_chore(now)) || forwarder_.send(now, acknowledgements_.advert()) ||
               (!chore_first && send_chore(now));
    }
    if (new_second || topology_.rank() != acknowledgements_.advert().rank ||
        acknowledgements_.is_stale(now, forwarder_.queued())) {
        advertise(now, new_second);
    }
    wakeup_ =
        std::min({next_second_, radios_.tune(now, vigil.on_second(now)), vigil.next_change(),
                  radios_.any_idle() ? forwarder_.held_until() : never,
                  radios_.all_idle() ? std::max(std::min(chore_due(now), measuring_due()), chore_opening(now)) : never,
                  backbone_ ? backbone_->give_orders(now, forwarder_.has_readings()) : never});
}

void Station::keep_appointment(Instant now) {
    backbone_->plan(now);
    watch_.set_appointed(radios_.calendar().page(0).sends != 0);
    if (forwarder_.yields(now)) return;
    if (Neighbour* to = backbone_->due_departure(now, forwarder_.has_readings()))
        radios_.all_idle() ? forwarder_.depart(now, acknowledgements_.advert(), *to) : radios_.call_back();
}

/// Only a neighbour that listens out is looked for on other channels with an empty frame.
Channel Station::channel_for(Instant now, const Neighbour& to, Packet& packet) const {
    packet.only_way = now < to.listens_out_until;
    return radios_.channel_to(now, to, packet.only_way);
}

bool Station::send_errand(Instant now) {
    Packet packet{.advert = acknowledgements_.advert(), .home = topology_.listening().front()};
    const Neighbour* to = backbone_->take_errand(now, packet);
    if (to != nullptr) radios_.transmit(now, 0, channel_for(now, *to, packet), to, packet);
    return to != nullptr;
}

Instant Station::chore_opening(Instant now) const {
    if (std::min(chore_due(now), measuring_due()) > now) return now;
    const auto chance = radios_.chance_for(now, 0, nullptr, usual_chore_bytes);
    return chance ? chance->opening.at : now;
}

Instant Station::chore_due(Instant now) const {
    if (forwarder_.yields(now)) return now + yielding_gap;
    return std::max(std::min({topology_.chore_due(), grants_.due(), watch_.probe_due(now),
                              backbone_ ? backbone_->errand_due() : never}),
                    radios_.paused_until(Direction::up));
}

bool Station::send_chore(Instant now) {
    // Which channel a chore needs is known only once it is taken, and two radios must not share one.
    if (chore_due(now) > now || !radios_.all_idle() || chore_opening(now) > now) return false;
    if (backbone_ && backbone_->errand_due() <= now && !topology_.chore_is_urgent(now)) return send_errand(now);
    if (std::min(topology_.chore_due(), grants_.due()) > now) return prober_.send(now, acknowledgements_.advert());
    if (grants_.due() < topology_.chore_due()) {
        send_grants(now);
        return true;
    }
    Packet packet{.home = topology_.listening().front()};
    const std::optional<Chore> chore = topology_.take_chore(now, guard_.lifetime(), packet);
    advertise(now, false);
    if (!chore) return topology_.chore_due() > now && send_chore(now);
    packet.advert = acknowledgements_.advert();
    packet.has_advert = packet.hello && chore->kind != Chore::Kind::time;
    if (chore->kind == Chore::Kind::time) packet.advert.pulse = {};
    const Channel channel = chore->kind == Chore::Kind::probe ? channel_for(now, *chore->to, packet) : chore->channel;
    radios_.transmit(now, radios_.chance_for(now, channel, nullptr, usual_chore_bytes).value().radio, channel,
                     chore->to, packet);
    return true;
}

void Station::send_grants(Instant now) {
    Packet packet{.advert = acknowledgements_.advert()};
    const GrantCarrier::Child child = grants_.fill(packet);
    send_back(now, child.address, child.channel, packet);
}

void Station::send_back(Instant now, Address address, Channel channel, Packet& packet) {
    const Neighbour to{.address = address, .channel = channel, .lifetime = guard_.lifetime()};
    radios_.transmit(now, radios_.chance_for(now, channel, nullptr, usual_chore_bytes).value().radio, channel, &to,
                     packet);
}

void Station::advertise(Instant now, bool new_second) {
    Advert advert{.rank = topology_.rank()};
    if (advert.rank != no_rank && !topology_.is_root()) {
        advert = forwarder_.summarise(now, Direction::up, forwarder_.ways_up(now));
        advert.rank = topology_.rank();
    }
    if (topology_.is_root()) advert.state = forwarder_.summarise_end(now);
    if (backbone_ && topology_.is_root()) {
        const BackbonePlace place = backbone_->place(now);
        advert.state[0] |= MeanCode::encode(place.delay.mean);
        advert.state[1] = PriceCode::encode(place.price);
    }
    advert.pulse = topology_.pulse(now, guard_.lifetime());
    const bool changed = acknowledgements_.update(now, advert, forwarder_.queued(), random_) || new_second;
    if (backbone_)
        backbone_->set_advert(advert, acknowledgements_.bare(), acknowledgements_.urgent(now),
                              acknowledgements_.with_pulse());
    load_acks(now, changed);
    if (changed) radios_.listen(topology_.listening());
}

/// The backbone loads its own, for each appointment.
void Station::load_acks(Instant now, bool changed) {
    if (backbone_) return;
    changed |= std::exchange(addresses_one_, false);
    for (std::size_t radio = 0; radio < topology_.listening().size(); ++radio) {
        Ack ack{.advert = acknowledgements_.advert(),
                .objection = objections_ != nullptr ? objections_->load(now, radio, std::nullopt) : std::nullopt};
        ack.grant = grants_.unheard().load(now, radio, !ack.objection && !acknowledgements_.with_pulse(), std::nullopt);
        const bool addressed = ack.objection || ack.grant;
        addresses_one_ |= addressed;
        if (changed || addressed)
            radios_.load_ack(radio, acknowledgements_.bare() && !addressed ? AckBody() : guard_.make_ack(now, ack));
    }
}

}  // namespace punctual::mesh::old
