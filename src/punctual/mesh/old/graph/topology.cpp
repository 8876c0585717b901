#include "punctual/mesh/old/graph/topology.hpp"

#include "punctual/mesh/old/link/signal_margin.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::size_t device_routes = 96;
/// A gateway with this many radios keeps one for sending, so that the others are never away when a frame comes.
constexpr std::size_t radios_to_spare_one = 6;
constexpr std::size_t root_routes = 4096;
/// How long a new device listens for its neighbours' channels before it picks its own.
constexpr Duration settling_time = 1200ms;
constexpr std::size_t few_neighbours = 1;
/// Above this, a link works on any channel.
constexpr double weak_margin_db = 6;
constexpr Duration orphan_patience = 8s;
/// For each crowded second.
constexpr Duration crowded_beacon_delay = 750ms;
constexpr Duration child_memory = 2500ms;
/// A chore that has waited this long for a gap between messages goes before them.
constexpr Duration chore_patience = 150ms;
/// A fall in rank that the neighbours should hear of without asking.
constexpr int news_ranks = 3 * rank_per_hop;
/// When a gateway is gone, all its cell would say so at once. Each waits a little, and keeps quiet if enough others
/// have.
constexpr Duration gone_news_spread = 40ms;
constexpr int enough_hearings = 4;
constexpr Duration denial_gap = 500ms;
constexpr Duration resurvey_gap = 17ms;
constexpr Duration greeting_wait = 300ms;
constexpr int greeting_tries = 4;
/// A link that fails this often on its receiver's own channel needs another, if noise may have driven the receiver
/// there. Once a node is known to be stranded, less will do.
constexpr double stranding_outage = 0.3;
constexpr double rescuing_outage = 0.05;

Hello bare_hello(Instant now, const Lifetime& lifetime) {
    return {.epoch = lifetime.epoch, .uptime = std::chrono::floor<std::chrono::milliseconds>(now - lifetime.began)};
}

}  // namespace

Topology::Topology(Instant now, const StationConfig& config, std::size_t root_radios, bool plans, Random& random,
                   Offers::Summarise summarise_down)
    : self_(config.address),
      is_root_(root_radios > 0),
      plans_(plans),
      sensitivity_dbm_(config.hardware.sensitivity_dbm),
      random_(random),
      neighbours_(config.hardware.neighbours, is_root_ ? root_routes : device_routes, config.hardware.clock_ppm),
      uplinks_(config.address, neighbours_, random),
      downlinks_(neighbours_, is_root_ ? root_routes : device_routes),
      offers_(neighbours_, uplinks_, downlinks_, random, std::move(summarise_down)),
      choice_(config.hardware, plans, random),
      beacons_(to_set(choice_.homes()), random),
      probes_(now, neighbours_, uplinks_, random),
      survey_(neighbours_, config.hardware.channels, random),
      standby_(self_, neighbours_, survey_, random),
      ear_check_(neighbours_, config.hardware.clock_ppm),
      corrections_(config.hardware.clock_ppm),
      listening_(is_root_ ? spread_channels(choice_.homes(), root_radios - (root_radios >= radios_to_spare_one ? 1 : 0),
                                            config.address)
                          : std::vector{choice_.choose({}, nullptr)}),
      attached_at_(now),
      unrest_(now),
      jam_watch_(now) {
    if (plans) uplinks_.count_on_the_band();
    if (!is_root_ && !to_survey()) beacons_.search(now);
}

void Topology::set_serving(Instant now, bool serving) {
    if (serving == announced_) return;
    announced_ = serving;
    serving ? beacons_.announce(now) : beacons_.announce_loss(now);
    probes_.restart(now);
}

void Topology::set_own_flow(Instant now, FlowId flow, bool own) {
    downlinks_.set_own(flow, own);
    if (announced_) offers_.hurry(now);
}

void Topology::on_energy(Instant now, Channel channel, float dbm) {
    choice_.on_energy(channel, dbm);
    if (to_survey()) return;
    listening_ = {choice_.choose({}, nullptr)};
    beacons_.search(now);
    refresh(now);
}

Instant Topology::watch_due() const {
    if (is_root_ || !settled_ || choice_.homes().size() == 1) return never;
    return choice_.to_survey_again() ? watched_at_ + resurvey_gap : jam_watch_.due();
}

void Topology::on_watched(Instant now, Channel channel, float dbm) {
    watched_at_ = now;
    if (!choice_.to_survey_again()) {
        if (jam_watch_.on_sample(now, choice_.is_busy(dbm))) choice_.survey_again();
        return;
    }
    choice_.on_energy(channel, dbm);
    if (!choice_.to_survey_again() && choice_.is_jammed(listening_.front())) move_channel(now);
}

bool Topology::is_stranded(Instant now, const Neighbour& parent, bool appointed) const {
    return (jam_watch_.suspects(now) && (appointed || parent.link.outage() > stranding_outage)) ||
           (stranding_.holds(now) && (appointed || parent.link.margin_db() < Stranding::weak_db));
}

void Topology::on_parent_silent(Instant now, const Neighbour& parent) {
    // A crowd explains a silence, and so does a gateway's death. Neither leaves slots to spare.
    if (!crowded_ && uplinks_.news().gone(now).empty()) stranding_.on_silence(now, parent.link.margin_db());
}

void Topology::on_advert(Instant now, Address sender, const Advert& advert, bool whole) {
    graph_changed_ |= uplinks_.on_pulse(now, advert);
    neighbours_.for_each(sender, [&](Neighbour& neighbour) {
        if (is_behind_the_news(now, neighbour, advert, uplinks_.is_gone(advert.pulse.gateway))) return;
        uplinks_.on_rank(now, neighbour, advert.rank);
        if (neighbour.link.failed_for() > 0s && now - neighbour.link.tried_at() > 1s && neighbour.child_until > now)
            neighbour.link.give_another_chance();
        graph_changed_ |= advert.rank != neighbour.advert.rank || !uplinks_.is_usable(neighbour);
        neighbour.advert.rank = advert.rank;
        if (!whole) return;
        const Pulse pulse = advert.pulse.gateway != 0 ? advert.pulse : neighbour.advert.pulse;
        graph_changed_ |= pulse.gateway != neighbour.advert.pulse.gateway;
        neighbour.advert = advert;
        neighbour.advert.pulse = pulse;
        neighbour.heard_at = now;
    });
}

void Topology::on_solicit(Instant now, Address sender, const Packet& packet, double margin_db) {
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        if (packet.hello->channels[bit]) beacons_.answer(now, static_cast<Channel>(first_channel + bit));
    }
    // A valve's commands depend on its channel, so it does not move for others.
    if (is_root_ || downlinks_.has_own() || packet.advert.rank != no_rank || margin_db > weak_margin_db) return;
    if (pleas_.on_solicit(now, sender, packet.hello->epoch)) move_channel(now);
}

/// Nobody else can, once its neighbours have stopped sending to it.
void Topology::deny_death(Instant now, const Hello& hello) {
    const auto is_of_self = [&](Pulse pulse) { return pulse.gateway >> byte_bits == number(self_) + 1U; };
    if (now < may_deny_at_ || !(is_of_self(hello.suspicion) || is_of_self(hello.gone))) return;
    may_deny_at_ = now + denial_gap;
    beacons_.announce(now);
}

void Topology::check_earshot(Instant now) {
    const Neighbour* parent = uplinks_.best();
    const bool faint = announced_ && parent != nullptr && parent->inward_margin_db < weak_margin_db;
    const bool at_risk = faint && !downlinks_.routes().empty();
    // It may have missed every beacon of a sound parent, and a relay has no flow of its own to fail.
    if (at_risk) unrest_.on_risk();
    const Earshot::Step step = earshot_.on_second(at_risk);
    if (step == Earshot::Step::ask) ask_for_beacon_at_ = now;
    if (step == Earshot::Step::move) move_channel(now);
}

void Topology::tell_commanders_the_time(Instant now) {
    for (const Address address : offers_.likely_commanders()) {
        const Neighbour* commander = neighbours_.likeliest(now, address);
        if (commander != nullptr && !corrections_.is_watched(now, *commander))
            beacons_.tell_time(now, commander->channel);
    }
}

void Topology::move_channel(Instant now) {
    choice_.dislike(listening_.front());
    move_to(now, choice_.choose(neighbours_.all(), uplinks_.best()));
}

void Topology::move_to(Instant now, Channel channel) {
    listening_ = {channel};
    if (!announced_) return;
    beacons_.announce(now);
    offers_.hurry(now);
}

/// An orphan's choice of channel is blind, and a cell full of such choices carries much less.
void Topology::return_home(Channel home) {
    listening_ = {home};
    home_.reset();
    choice_.dislike(0);
}

void Topology::on_packet(Instant now, const Reception& reception, const Packet& packet,
                         const FrameGuard::Opened& opened) {
    const Channel own = listening_.front();
    learn_from(now, reception, packet, opened);
    if (is_root_ || reception.channel != own) return;
    const bool faint = signal_margin_db(reception.rssi_dbm, sensitivity_dbm_) < weak_margin_db;
    ear_check_.on_heard(now, reception.frame.source, own, faint);
}

void Topology::learn_from(Instant now, const Reception& reception, const Packet& packet,
                          const FrameGuard::Opened& opened) {
    const Address sender = reception.frame.source;
    if (packet.expected_rank ? !packet.returned : packet.advert.rank < uplinks_.rank()) earshot_.on_heard_from_above();
    if (const auto channel = corrections_.on_packet(now, packet, opened.clock_error)) beacons_.tell_time(now, *channel);
    if (packet.tells_only_time()) return neighbours_.on_time(sender, packet, opened.built_at);
    if (packet.hello) {
        const double margin_db = signal_margin_db(reception.rssi_dbm, sensitivity_dbm_);
        // One that has a route wants to hear only of a better one.
        const bool wanted = reception.frame.destination != broadcast || rank() + rank_per_hop < packet.advert.rank;
        // One that is no further out and yet dearer lives on a weak link. A beacon to it would often be lost.
        if (packet.solicits && announced_ && !is_root_ && margin_db > weak_margin_db && packet.advert.rank != no_rank &&
            packet.advert.hops <= uplinks_.hops() && rank() + rank_per_hop / 2 <= packet.advert.rank)
            greeting_ = {sender, now + random_.between(greeting_wait / 4, greeting_wait), greeting_tries};
        if (packet.solicits && announced_ && wanted) on_solicit(now, sender, packet, margin_db);
        if (is_root_ && announced_) deny_death(now, *packet.hello);
        const Need need = downlinks_.need_for(now, packet);
        const Neighbour* entry = neighbours_.find(sender);
        const bool known = entry != nullptr;
        const bool fresh = reception.frame.destination != broadcast && !packet.is_for_senders_life();
        const bool replaced = fresh && neighbours_.on_fresh_hello(sender, packet, opened.built_at);
        if (replaced || (known && epoch_after(packet.hello->epoch, entry->lifetime.epoch))) {
            offers_.on_restart(now, sender);
            downlinks_.on_restart(now, sender);
        }
        // A gateway has no use for a neighbour that offers no valve.
        if (!known && need == Need::none && (is_root_ || packet.advert.rank == no_rank)) return;
        const bool way_out = standby_.would_gain_by(packet, margin_db);
        if (!neighbours_.greet(now, sender, packet, opened.built_at, margin_db, need, way_out)) return;
        uplinks_.on_hello(now, sender, *packet.hello);
        graph_changed_ = true;
        if (!known) probes_.wake(now);
    } else if (reception.frame.destination == broadcast) {
        return;
    } else if (!is_root_ && reception.channel == listening_.front()) {
        neighbours_.on_heard(now, sender, signal_margin_db(reception.rssi_dbm, sensitivity_dbm_));
    }
    if (packet.expected_rank && packet.returned) return;
    if (packet.expected_rank) {
        neighbours_.for_each(sender, [&](Neighbour& commander) { commander.commanded_at = now; });
        return offers_.check_expectation(now, sender, packet.messages.front().flow, *packet.expected_rank);
    }
    on_advert(now, sender, packet.advert, packet.has_advert);
    if (Neighbour* child = packet.messages.empty() ? nullptr : neighbours_.find(sender)) {
        child->took_from_at = now;
        if (packet.advert.rank >= uplinks_.rank()) child->child_until = now + child_memory;
    }
    if (packet.upkeep && packet.upkeep->demand.value_or(Demand{}).planned > 0)
        graph_changed_ |= uplinks_.on_child(now, sender);
    if (Neighbour* greeter = packet.hello ? neighbours_.find(sender) : nullptr) standby_.on_hello(now, *greeter);
    downlinks_.on_offers(now, sender, packet);
    if (!packet.offers.empty()) offers_.check_changes(now);
    if (graph_changed_) refresh(now);
}

void Topology::on_try(Instant now, const Try& ended) {
    if (ended.load == Try::Load::offers && ended.went) offers_.on_try(now, ended.arrived);
    if (std::exchange(greeting_.under_way, false) && ended.arrived) greeting_ = {};
    if (const auto channel =
            is_root_ ? std::nullopt : ear_check_.on_try(now, ended, listening_.front(), uplinks_.best()))
        move_to(now, *channel);
    uplinks_.turnover().on_try(ended.arrived);
    if (ended.arrived) ended.to->answered_at = now;
    if (ended.arrived && ended.valve) downlinks_.on_taken(now, *ended.valve, ended.to->address);
    if (survey_.on_try(now, ended) || standby_.on_try(ended)) return;
    if (ended.to == nullptr || ended.to->stranger) return;
    // The neighbour may not have been listening there.
    if ((ended.on_second || ended.appointed) && !ended.arrived) return;
    if (!ended.went) return ended.to->link.on_channel_busy(now, ended.load == Try::Load::commands);
    // A bare acknowledgement may be another's, and must not pass for a silent gateway's sign of life.
    const bool bare = ended.arrived && !ended.advert && !ended.appointed;
    if (bare && ended.to->advert.rank == 0 && uplinks_.doubts(now, *ended.to)) return;
    if (!ended.appointed) ended.to->link.on_try_time(ended.took_with_waits);
    learn_from(now, *ended.to, ended);
}

void Topology::learn_from(Instant now, Neighbour& neighbour, const Try& ended) {
    const bool acknowledged = ended.arrived;
    const std::optional<Advert>& advert = ended.advert;
    LinkEstimate& link = neighbour.link;
    const bool was_broken = link.broken();
    // An appointment is on another channel than the one that the estimate is of.
    if (!ended.appointed) acknowledged ? link.on_success(now, ended.margin_db) : link.on_failure(now);

    if (advert) {
        if (advert->rank == neighbour.advert.rank && advert->pulse.gateway == neighbour.advert.pulse.gateway &&
            uplinks_.is_usable(neighbour)) {
            graph_changed_ |= uplinks_.on_pulse(now, *advert);
            neighbour.advert = *advert;
            neighbour.heard_at = now;
        } else {
            on_advert(now, neighbour.address, *advert, true);
        }
    }
    // A gateway that acknowledges without a word is serving, and its rank is known.
    if (acknowledged && neighbour.advert.rank == 0) neighbour.heard_at = now;
    if (graph_changed_ || link.broken() != was_broken) refresh(now);
    if (is_root_) return;
    // Its other radios may have lost their places meanwhile.
    if (was_broken && acknowledged && &neighbour == uplinks_.best() && neighbour.advert.rank == 0 && neighbours_.full())
        ask_for_beacon_at_ = now;
    uplinks_.on_try(now, neighbour, acknowledged);
    if (uplinks_.attached() != announced_) refresh(now);
}

void Topology::on_second(Instant now, bool crowded) {
    crowded_ = crowded;
    if (crowded && !is_root_) beacons_.put_off(crowded_beacon_delay);
    if (announced_ || is_root_) {
        attached_at_ = now;
    } else if (now - attached_at_ >= orphan_patience && !uplinks_.attached()) {
        // A link may work on some channels only.
        attached_at_ = now;
        if (settled_ && !home_) home_ = listening_.front();
        move_channel(now);
    }
    check_earshot(now);
    if (corrections_.on_second() && announced_) tell_commanders_the_time(now);
    if (unrest_.on_second(now, crowded) && announced_) {
        if (uplinks_.rank() > rank_per_hop + 1) beacons_.solicit_once(now);
        probes_.restart(now);
        if (downlinks_.has_own()) offers_.repeat(now);
    }
    neighbours_.forgive_idle_links(now);
    downlinks_.tidy(now);
    refresh(now);
    review_standby(now);
    if (plans_ && !is_root_ && (stranding_.holds(now) || jam_watch_.suspects(now)))
        survey_.rescue(now, stranding_.holds(now) ? rescuing_outage : stranding_outage);
    offers_.check_parent(now);
    offers_.check_changes(now);
}

void Topology::review_standby(Instant now) {
    const bool calm = announced_ && !crowded_ && uplinks_.news().gone(now).empty() && !uplinks_.is_upset(now);
    if (is_root_ || !plans_ || !calm) return standby_.rest();
    if (standby_.review(now, {.rank = rank(), .pulse = {gateway_}})) beacons_.sweep_once(now);
    uplinks_.turnover().plan(gateway_, standby_.told());
}

void Topology::refresh(Instant now) {
    graph_changed_ = false;
    if (is_root_ || to_survey()) return;
    uplinks_.refresh(now);
    if (!settled_) {
        if (uplinks_.attached() && settle_at_ == never)
            settle_at_ = now + random_.between(settling_time / 4, settling_time);
        return;
    }
    if (uplinks_.attached() && home_) return_home(*home_);
    const Turnover& turnover = uplinks_.turnover();
    const bool turns = std::exchange(turned_at_, turnover.began()) != turnover.began() && uplinks_.attached();
    const bool uprooted = turns || (announced_ && uplinks_.is_gone(gateway_));
    // Ranks settle in steps meanwhile, and each would cost a sweep.
    if (turnover.keeps_to_plan(now)) announced_rank_ = std::min(announced_rank_, uplinks_.rank());
    if (uprooted) offers_.on_uprooted(now);
    gateway_ = uplinks_.pulse(now).gateway;
    if (uplinks_.attached() == announced_ && uplinks_.rank() + news_ranks > announced_rank_ && !uprooted) return;
    unrest_.on_upset(now);
    announced_ = uplinks_.attached();
    announced_rank_ = uplinks_.rank();
    if (announced_) {
        beacons_.announce(now);
        if (turns) beacons_.alert(now);
        offers_.hurry(now);
    } else {
        const bool common = uplinks_.news().to_pass_on(now).gateway != 0;
        beacons_.announce_loss(now + (common ? random_.between(0ms, gone_news_spread) : 0ms));
    }
    probes_.restart(now);
}

Instant Topology::chore_due() const {
    return std::min({uplinks_.question().due, beacons_.due(), offers_.due(), probes_.due(), survey_.due(),
                     standby_.due(), standby_.hello_due(), uplinks_.turnover().hello_due(), settle_at_,
                     ask_for_beacon_at_, greeting_.due, ear_check_.due()});
}

bool Topology::chore_is_urgent(Instant now) const {
    const Uplinks::Question& question = uplinks_.question();
    return (beacons_.urgent() && beacons_.due() <= now) || (question.urgent && question.due <= now) ||
           survey_.is_urgent() || uplinks_.turnover().hello_due() <= now || chore_due() <= now - chore_patience;
}

Pulse Topology::pulse(Instant now, const Lifetime& lifetime) const {
    if (is_root_) return pulse_of(self_, lifetime, now);
    return announced_ ? uplinks_.pulse(now) : uplinks_.news().to_pass_on(now);
}

Hello Topology::hello(Instant now, const Lifetime& lifetime) const {
    const ChannelSet channels = to_set(listening_);
    const Neighbour* parent = uplinks_.best();
    Hello whole = bare_hello(now, lifetime);
    whole.channels = channels;
    whole.root_channels = is_root_ ? channels : (parent != nullptr ? parent->root_channels : ChannelSet());
    whole.suspicion = uplinks_.news().own_suspicion(now);
    whole.gone = uplinks_.news().to_pass_on(now);
    whole.way_out = standby_.told();
    return whole;
}

std::optional<Chore> Topology::take_chore(Instant now, const Lifetime& lifetime, Packet& packet) {
    if (now >= settle_at_) {
        settle_at_ = never;
        settled_ = true;
        // A lone parent is known to be heard on this channel, and may not be on another.
        if (neighbours_.all().size() > few_neighbours)
            listening_ = {choice_.choose(neighbours_.all(), uplinks_.best())};
        refresh(now);
    }
    const auto unicast = [](Chore::Kind kind, Neighbour* to) { return Chore{kind, to->channel, to}; };
    const auto greeting = [&](Neighbour* to) {
        packet.hello = hello(now, lifetime);
        return unicast(Chore::Kind::probe, to);
    };
    if (now >= standby_.due()) review_standby(now);
    if (const auto probe = now >= survey_.due() ? survey_.take(now) : std::nullopt) {
        packet.upkeep = {.visit = probe->visit};
        return Chore{Chore::Kind::visit, probe->channel, probe->to};
    }
    if (Turnover& turnover = uplinks_.turnover(); now >= turnover.hello_due() && turnover.take_hello(now))
        return greeting(uplinks_.ways().front().next);
    if (const Uplinks::Question& question = uplinks_.question();
        now >= question.due && !(beacons_.urgent() && now >= beacons_.due())) {
        return unicast(Chore::Kind::probe, question.neighbour);
    }
    if (beacons_.urgent() && !is_root_ && uplinks_.news().hearings(now) >= enough_hearings) {
        beacons_.leave_to_others(now);
    }
    if (now >= beacons_.due()) {
        const bool solicits = beacons_.solicits() && !is_root_;
        const Beacons::Beacon beacon = beacons_.take(now);
        packet.solicits = solicits && !beacon.only_time;
        packet.hello = beacon.only_time ? bare_hello(now, lifetime) : hello(now, lifetime);
        return Chore{.kind = beacon.only_time ? Chore::Kind::time : Chore::Kind::beacon, .channel = beacon.channel};
    }
    if (now >= greeting_.due) {
        Neighbour* to = announced_ ? neighbours_.find(greeting_.to) : nullptr;
        greeting_.under_way = to != nullptr;
        greeting_.due =
            to != nullptr && --greeting_.tries > 0 ? now + random_.between(greeting_wait / 4, greeting_wait) : never;
        if (to != nullptr) return greeting(to);
    }
    if (now >= ask_for_beacon_at_) {
        ask_for_beacon_at_ = never;
        if (uplinks_.attached()) {
            packet.solicits = true;
            return greeting(uplinks_.ways().front().next);
        }
    }
    if (Neighbour* unheard = now >= ear_check_.due() ? ear_check_.take(now) : nullptr) {
        packet.solicits = true;
        return greeting(unheard);
    }
    if (Neighbour* mistaken = offers_.fill_correction(now, packet)) return unicast(Chore::Kind::probe, mistaken);
    if (Neighbour* parent = now >= offers_.round_due() ? offers_.fill(now, packet) : nullptr) {
        packet.hello = hello(now, lifetime);
        return unicast(Chore::Kind::offer, parent);
    }
    if (Neighbour* unaware = now >= standby_.hello_due() ? standby_.take_hello(now) : nullptr) return greeting(unaware);
    if (Neighbour* unknown = now >= probes_.due() ? probes_.take(now) : nullptr) {
        return unicast(Chore::Kind::probe, unknown);
    }
    return std::nullopt;
}

}  // namespace punctual::mesh::old
