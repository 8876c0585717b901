#include "punctual/mesh/old/link/radios.hpp"

#include <algorithm>
#include <utility>

#include "punctual/mesh/frame/traffic_share.hpp"
#include "punctual/mesh/old/link/signal_margin.hpp"

namespace punctual::mesh::old {
namespace {

/// A longer time means that this host was frozen, which says nothing of the link.
constexpr Duration longest_try = 25ms;
/// Commands give way last: only where three tries in four fail, and then for less long.
constexpr double failed_commands_per_success = 3;
constexpr double command_pause_share = 0.25;
/// A node that gets more frames of commands a second than these stays at home. Their senders would find it away.
constexpr double most_commands_for_calls = 6;
constexpr double most_commands_for_turns = 18;
constexpr Duration busy_pause = 1000us;
/// Senders that wait for the same opening spread out over this much of it.
constexpr double opening_spread_ms = 4.5;
/// An appointment goes with no more power than gives this margin.
constexpr double appointed_margin_db = 14;

Try::Load load_of(const Packet& packet) {
    if (!packet.messages.empty())
        return packet.messages.front().goes_down() ? Try::Load::commands : Try::Load::readings;
    if (packet.asks_again) return Try::Load::request;
    if (!packet.grants.empty()) return Try::Load::grants;
    return !packet.offers.empty() && packet.hello ? Try::Load::offers : Try::Load::other;
}

std::uint8_t message_bytes(const Packet& packet) {
    BitCounter all;
    put_list(all, packet, {});
    std::size_t bits = all.bits;
    for (const Message& message : packet.messages) {
        if (!message.is_reading() && !message.goes_down()) bits -= std::min(bits, message_bits(message));
    }
    return static_cast<std::uint8_t>(bits / byte_bits);
}

void take(Instant now, Address self, const Ack& ack, Try& ended) {
    ended.advert = ack.advert;
    ended.answer = ack.answer;
    if (ack.objection && ack.objection->relay == self) ended.objection = ack.objection;
    if (ack.grant && ack.grant->child == self) ended.grant = ack.grant->grant;
    if (ack.answer || ack.prospect || ack.objection || ack.grant)
        ended.advert->pulse = {ended.to->advert.pulse.gateway};
    if (!ack.prospect) return;
    ended.to->prospect = *ack.prospect;
    ended.to->prospected_at = now;
}

}  // namespace

Radios::Radios(const std::vector<Radio*>& radios, const Hardware& hardware, const Key& frame_key, FrameGuard& guard,
               Random& random)
    : guard_(guard),
      random_(random),
      backoffs_{Backoff(), Backoff(failed_commands_per_success)},
      band_(hardware.channels),
      sensitivity_dbm_(hardware.sensitivity_dbm),
      calendar_(hardware, radios.size()),
      idle_(radios.size()) {
    for (Radio* radio : radios) {
        radio->load_key(frame_key);
        transmitters_.push_back({.radio = radio, .contention = Contention(hardware)});
    }
}

std::optional<std::uint8_t> Radios::free_for(Channel channel) const {
    // Best is the radio that listens there anyway, then one that does not listen, then each in turn.
    // Where all listen and all frames contend, half stay at home, so that senders have a radio to count on.
    const std::size_t stay_home = contends() && transmitters_.back().listens ? transmitters_.size() / 2 : 0;
    std::optional<std::uint8_t> chosen;
    for (std::size_t step = 1; step <= transmitters_.size(); ++step) {
        const auto radio = static_cast<std::uint8_t>((last_used_ + step) % transmitters_.size());
        const Transmitter& transmitter = transmitters_[radio];
        if (transmitter.busy && (transmitter.channel == channel || transmitter.listens == channel)) return std::nullopt;
        if (radio < stay_home && transmitter.listens != channel) continue;
        if (transmitter.busy || (chosen && transmitters_[*chosen].listens == channel)) continue;
        if (!chosen || transmitter.listens == channel || !transmitter.listens) chosen = radio;
    }
    return chosen;
}

std::optional<Radios::Chance> Radios::chance_for(Instant now, Channel channel, const Neighbour* to,
                                                 std::size_t body_bytes, bool hurried, Waived waived) const {
    const std::optional<std::uint8_t> usual = free_for(channel);
    if (!usual) return std::nullopt;
    Chance best{*usual, calendar_.opening(now, *usual, to, body_bytes, waived)};
    for (std::size_t radio = 0; radio < transmitters_.size() && best.opening.at > now; ++radio) {
        if (radio == *usual || transmitters_[radio].busy) continue;
        const Calendar::Opening opening = calendar_.opening(now, radio, to, body_bytes, waived);
        if (opening.at < best.opening.at) best = {static_cast<std::uint8_t>(radio), opening};
    }
    if (best.opening.at > now)
        best.opening.at += scaled(std::min(best.opening.spare, from_ms(hurried ? 0.2 : opening_spread_ms)), jitter_);
    return best;
}

Channel Radios::channel_to(Instant now, const Neighbour& to, bool only_way) const {
    if (!only_way) return to.channel;
    const Duration uptime = now - to.lifetime.began;
    if (now < to.listens_out_until && to.voice.is_lost(now) && is_call_time(uptime)) return call_channel(band_, uptime);
    return to.voice.uses_second(now) ? to.voice.turns().second(now, band_, to.channel) : to.channel;
}

void Radios::transmit(Instant now, std::uint8_t radio, Channel channel, const Neighbour* to, Packet& packet,
                      const std::optional<Appointed>& appointed) {
    Transmitter& transmitter = transmitters_[radio];
    transmitter.busy = true;
    transmitter.load = load_of(packet);
    transmitter.to = to != nullptr ? to->address : broadcast;
    transmitter.channel = channel;
    transmitter.home = to != nullptr ? to->channel : channel;
    transmitter.only_way = packet.only_way;
    transmitter.valve = transmitter.load == Try::Load::commands && !packet.returned
                            ? std::optional(packet.messages.front().flow)
                            : std::nullopt;
    transmitter.messages = packet.messages.size();
    transmitter.since = now;
    --idle_;
    last_used_ = radio;
    const Contention& contention = transmitter.contention;
    const bool saves_power = to != nullptr && !packet.messages.empty();
    Transmission transmission{
        .frame = {.destination = transmitter.to},
        .channel = channel,
        .power_dbm = saves_power ? contention.power_dbm(now, to->link) : contention.full_power_dbm(),
        .wants_ack = to != nullptr,
        .csma = contention.csma(transmitter.load == Try::Load::commands)};
    transmitter.appointed = appointed.has_value();
    transmitter.bounded = false;
    if (appointed) {
        transmission.csma.reset();
        transmission.at = appointed->at;
        transmission.power_dbm =
            contention.full_power_dbm() - static_cast<float>(std::max(0.0, appointed->margin_db - appointed_margin_db));
    } else if (calendar_.clock().name() != 0) {
        Calendar::Opening opening = calendar_.opening(now, radio, to, bytes_for(encoded_bits(packet)));
        // The radio takes one frame at a time, so this one must not wait across an appointment.
        if (opening.at > now && calendar_.departure_after(now) < opening.at) opening.at = now;
        if (opening.at > now + longest_stamp / 2 || transmitter.load == Try::Load::commands) opening.at = now;
        if (opening.bounded) transmission.csma->min_exponent = transmission.csma->backoffs = 0;
        if (opening.at > now)
            transmitter.since =
                *(transmission.at = opening.at + scaled(std::min<Duration>(opening.spare, 4ms), jitter_));
        transmitter.bounded = opening.bounded;
        jitter_ = random_.uniform();
    }
    transmission.message_bytes = message_bytes(packet);
    transmission.traffic_share = traffic_share(packet.messages);
    guard_.seal(now, packet, to != nullptr ? &to->lifetime : nullptr, transmission);
    transmitter.built_at = transmission.seal.value().stamp_base;
    transmitter.counter = packet.counter;
    transmitter.ticket = ticket_of(transmission.frame.source, transmission.frame.sequence);
    transmitter.radio->transmit(transmission);
}

Try Radios::on_done(Instant now, std::size_t radio, const TransmitResult& result, Neighbours& neighbours) {
    using enum TransmitResult::Outcome;
    Transmitter& transmitter = transmitters_.at(radio);
    transmitter.busy = false;
    ++idle_;
    Try ended{.radio = static_cast<std::uint8_t>(radio), .load = transmitter.load};
    ended.appointed = transmitter.appointed;
    ended.too_late = result.outcome == too_late;
    if (result.outcome == cancelled || ended.too_late) return ended;
    if (!ended.appointed) transmitter.contention.on_outcome(result.outcome);
    ended.ticket = transmitter.ticket;
    ended.started_at = result.started_at;
    ended.to = neighbours.find(transmitter.to, transmitter.home);
    ended.channel = transmitter.channel;
    ended.valve = transmitter.valve;
    ended.on_second = !ended.appointed && transmitter.channel != transmitter.home;
    ended.went = result.outcome != channel_busy;
    ended.refused = ended.went && result.started_at - transmitter.built_at > longest_stamp;
    ended.took = std::min(now - transmitter.since, longest_try);
    ended.took_with_waits = std::min(transmitter.waited + ended.took, longest_try);
    transmitter.waited = ended.went ? Duration{} : ended.took_with_waits;
    if (ended.to != nullptr && result.outcome == acknowledged) {
        if (!result.ack_body.empty()) {
            if (const auto ack = guard_.open_ack(now, ended.to->address, ended.to->lifetime, result.ack_body))
                take(now, guard_.self(), *ack, ended);
            ended.to->doubted = ended.ack_damaged = !ended.advert;
        }
        ended.arrived = !ended.to->doubted;
        // A node that has had to refuse a frame sends no bare acknowledgements, so it soon gets a whole counter.
        ended.to->taken = {transmitter.counter, ended.arrived && !ended.advert ? now : Instant::min()};
        ended.rssi_dbm = result.ack_rssi_dbm;
        ended.margin_db = signal_margin_db(ended.rssi_dbm, sensitivity_dbm_);
    }
    if (ended.appointed) return ended;
    if (ended.to != nullptr && transmitter.only_way) on_only_way(now, ended);
    if (!ended.arrived && transmitter.to != broadcast && ended.load != Try::Load::commands) {
        ended.rest = transmitter.contention.rest(random_);
    }
    if (ended.to != nullptr || !ended.went) {
        const Duration pause = back_off(now, ended, transmitter.messages);
        if (ended.load == Try::Load::readings) ended.rest += pause;
    }
    return ended;
}

Duration Radios::back_off(Instant now, const Try& ended, std::size_t messages) {
    const bool commands = ended.load == Try::Load::commands;
    Backoff& backoff = backoffs_.at(number(commands ? Direction::down : Direction::up));
    if (ended.arrived) {
        backoff.on_success(now);
        return {};
    }
    // A radio that is kept for sending loses nothing by asking again, and a pause would outlast a burst of noise.
    if (commands && !ended.went && !transmitters_[ended.radio].listens) return {};
    // One that listens is deaf while it asks.
    if (commands && !ended.went && contends())
        backoff.pause_until(now + random_.between(busy_pause / 2, busy_pause * 3 / 2));
    ended.went ? backoff.on_no_answer(now, ended.to->link.failures()) : backoff.on_busy_channel(now);
    // A relay speaks for many, and its full frames are the best use of the air.
    return backoff.pause(now, commands ? command_pause_share : 1.0 / std::max(1.0, static_cast<double>(messages)),
                         random_);
}

void Radios::on_only_way(Instant now, Try& ended) const {
    ended.in_turns = ended.on_second || ended.to->voice.takes_turns(now);
    if (!ended.arrived) return ended.to->voice.on_failure(ended.on_second);
    const double margin_db = signal_margin_db(ended.rssi_dbm, sensitivity_dbm_);
    ended.at_risk = margin_db < safe_margin_db;
    // A gateway has too many senders to leave its channel for one.
    const bool stays = ended.to->advert.rank == 0 || (in_crowd() && !ended.on_second);
    if (stays) {
        ended.to->voice = {};
    } else {
        ended.to->voice.on_success(now, ended.on_second, margin_db);
        if (ended.on_second) ended.to->voice.turns().on_away(now, ended.channel);
    }
}

void Radios::on_frame(Instant now, const Reception& reception, const Packet& packet) {
    // A frame that waited for this one to end may no longer fit its opening.
    if (transmitters_.front().bounded) call_back();
    if (packet.expected_rank) commands_.add(now, 1);
    // It came by appointment.
    if (now < calendar_.page(0).done_until) return;
    if (const std::optional<Visit> visit = packet.upkeep ? packet.upkeep->visit : std::nullopt) {
        if (std::ranges::count(band_, visit->next) > 0) call_ear_.on_visit(now, *visit);
        return;
    }
    const Address sender = reception.frame.source;
    if (!packet.messages.empty()) ear_.on_messages(now, sender);
    if (in_crowd()) return ear_.stop();
    if (!packet.only_way) return;
    const bool away = reception.channel != transmitters_.front().listens;
    if (away) ear_.turns().on_away(now, reception.channel);
    ear_.on_only_way(now, sender, away, signal_margin_db(reception.rssi_dbm, sensitivity_dbm_));
}

Instant Radios::tune(Instant now, std::optional<bool> on_second) {
    const Transmitter& only = transmitters_.front();
    if (!only.listens) return never;
    const Turns& turns = ear_.turns();
    const CallEar::Tuning call = call_ear_.tuning(now, band_, now - guard_.lifetime().began);
    Channel channel =
        call.channel.value_or(turns.on_second(now) ? turns.second(now, band_, *only.listens) : *only.listens);
    const double commands_per_s = 1000 * commands_.at(now);
    if (commands_per_s > (call.channel ? most_commands_for_calls : most_commands_for_turns) && !call_ear_.meets(now))
        channel = *only.listens;
    if (on_second) channel = *on_second ? second_channel(band_, *only.listens) : *only.listens;
    if (channel != tuned_) {
        // Turning would end a receive window.
        if (const Instant free = calendar_.receives_until(now); free > now) return free;
        only.radio->listen(tuned_ = channel);
    }
    return call.channel ? call.until : std::min(call.until, turns.next_change(now));
}

void Radios::make_way_for_command() {
    const Transmitter& only = transmitters_.front();
    if (only.load != Try::Load::commands) call_back();
}

void Radios::call_back() {
    const Transmitter& only = transmitters_.front();
    if (only.busy && !only.appointed) only.radio->cancel();
}

void Radios::load_ack(std::size_t radio, const AckBody& ack) {
    transmitters_[radio].radio->load_ack(ack, transmitters_[radio].contention.full_power_dbm());
}

void Radios::listen(const std::vector<Channel>& channels) {
    for (std::size_t i = 0; i < channels.size(); ++i) {
        Transmitter& transmitter = transmitters_[i];
        if (std::exchange(transmitter.listens, channels[i]) == channels[i]) continue;
        transmitter.radio->listen(channels[i]);
        if (i == 0) tuned_ = channels[i];
    }
}

}  // namespace punctual::mesh::old
