#include "punctual/mesh/access/appointments.hpp"

#include "punctual/mesh/graph/channel_choice.hpp"

namespace punctual::mesh {
namespace {

/// A frame's header and seal, and its first message's form.
constexpr std::size_t overhead_bits = 84;
/// In cycles.
constexpr int keep_alive_gap = 16;
constexpr double failure_gain = 0.02;
/// The parent's state is asked for less often while the room that it takes is needed. Its time is asked for now and
/// then.
constexpr int state_gap = 9;
constexpr int backlog_state_gap = 14;
constexpr int time_gap = 12;
/// In ticks. After a failure a frame must hold two cycles' messages, so a short appointment is a false saving.
constexpr int least_asked_length = 9;
constexpr int long_wait = 12;
constexpr int failures_to_give_up = 14;
/// A channel that is worth this much is kept. Otherwise another must be better by the gain.
constexpr double content_db = 6.4;
constexpr double retune_gain_db = 2.6;
/// Two channels are safer than one, since one that fails leaves a way to say so.
constexpr double alike_db = 3;

int length_for(std::size_t bits) {
    return std::clamp(ticks_for(bytes_for(bits + overhead_bits), bare_ack_bytes), least_asked_length,
                      longest_appointment);
}

ChannelSet crowded_channels(const Neighbour& parent, ChannelSet band) {
    std::vector<Channel> channels;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        if (band[bit]) channels.push_back(static_cast<Channel>(first_channel + bit));
    }
    if (can_be_halved(channels)) return to_set(home_channels(channels, true));
    return ChannelSet().set(parent.channel - first_channel) |
           (parent.advert.hops < 2 ? parent.root_channels : ChannelSet());
}

}  // namespace

std::size_t Appointments::bits_in(int length) {
    return std::max(byte_bits * body_bytes_in(length, bare_ack_bytes), overhead_bits) - overhead_bits;
}

Appointments::Appointments(Instant now, const Neighbour& parent, Channel home, ChannelSet band, Random& random)
    : home_(parent.channel),
      band_(band),
      last_hop_(parent.advert.rank == 0),
      record_(band_margin_db_of(parent), crowded_channels(parent, band), random) {
    // These two have been measured over many fades.
    for (const Duration ago : {20s, 10s}) {
        record_.on_success(now - ago, home_, parent.link.margin_db());
        if (parent.advert.rank > 0) record_.on_success(now - ago, home, parent.inward_margin_db);
    }
}

Appointments::Held* Appointments::find(std::uint8_t start) {
    const auto found = std::ranges::find_if(held_, [&](const Held& held) { return held.stretch.start == start; });
    return found == held_.end() ? nullptr : &*found;
}

std::optional<Appointments::Turn> Appointments::next(std::int64_t position, bool only_owed) const {
    std::optional<Turn> first;
    for (const Held& held : held_) {
        const std::int64_t from = std::max({position, held.last + 1, only_owed ? held.owed : 0});
        const std::int64_t at = from + wrapped(held.stretch.start - static_cast<int>(from % ticks_per_cycle));
        if (first && first->position <= at) continue;
        const bool odd = is_odd_cycle(at);
        const bool retuned = held.retune && held.retune->odd == odd && held.retuned_last;
        first = {held.stretch.start, at, retuned ? held.retune->channel : held.channels.at(odd ? 1 : 0),
                 body_bytes_in(held.stretch.length, held.long_ack ? long_ack_bytes : bare_ack_bytes)};
    }
    return first;
}

void Appointments::fill(Instant /*now*/, const Turn& turn, bool backlog, Upkeep& upkeep) {
    Held& held = *find(turn.start);
    held.last = turn.position;
    upkeep.retune = held.retune;
    if (held.wanted_length < held.stretch.length) upkeep.length = held.wanted_length;
    const int gap = backlog ? backlog_state_gap : state_gap;
    if (upkeep.ask == Upkeep::Ask::nothing && turn.position - held.told >= gap * std::int64_t{ticks_per_cycle}) {
        const bool wants_time =
            turn.position - held.answered >=
            (is_odd_cycle(turn.position) != held.answered_odd ? 1 : 2) * time_gap * std::int64_t{ticks_per_cycle};
        upkeep.ask = wants_time ? Upkeep::Ask::answer : Upkeep::Ask::prospect;
    }
    if (upkeep.ask != Upkeep::Ask::nothing) held.told = turn.position;
}

void Appointments::on_try(Instant now, const Turn& turn, const Upkeep& sent, std::optional<double> margin_db) {
    Held* held = find(turn.start);
    if (held == nullptr) return;
    failure_rate_ += failure_gain * ((margin_db ? 0 : 1) - failure_rate_);
    const bool asked = sent.ask != Upkeep::Ask::nothing;
    held->long_ack = asked || (held->long_ack && !margin_db);
    if (margin_db) {
        record_.on_success(now, turn.channel, *margin_db);
        held->failures = 0;
        if (sent.retune) held->channels.at(sent.retune->odd ? 1 : 0) = sent.retune->channel;
        held->retune.reset();
        held->retuned_last = false;
        if (sent.length) held->stretch.length = *sent.length;
    } else {
        record_.on_failure(now, turn.channel);
        ++held->failures;
        if (held->retune && held->retune->odd == is_odd_cycle(turn.position)) held->retuned_last = !held->retuned_last;
    }
    if (held->stretch.length == 0 || held->failures >= (held->wanted_length == 0 ? 1 : failures_to_give_up)) {
        held_.erase(held_.begin() + (held - held_.data()));
        return;
    }
    if (!held->retune) plan_retune(now, *held);
    const bool owes = !margin_db || sent.request || held->retune || held->wanted_length < held->stretch.length;
    held->owed = turn.position + (owes ? 1 : keep_alive_gap) * ticks_per_cycle;
}

void Appointments::plan_retune(Instant now, Held& held) {
    double gain = retune_gain_db;
    for (const std::size_t odd : {0, 1}) {
        const Channel own = held.channels.at(odd);
        const Channel other = held.channels.at(1 - odd);
        const double present = record_.worth(now, own) - (own == other ? alike_db : 0);
        if (present > content_db) continue;
        const ChannelSet allowed = band_ & ~held.taken.at(odd);
        const auto consider = [&](Channel channel, double worth) {
            if (worth - present > gain)
                std::tie(held.retune, gain) = std::pair(Retune{odd == 1, channel}, worth - present);
        };
        if (const auto best =
                record_.best(now, ChannelSet(allowed).reset(own - first_channel).reset(other - first_channel)))
            consider(*best, record_.worth(now, *best));
        if (allowed[other - first_channel]) consider(other, record_.worth(now, other) - alike_db);
    }
}

void Appointments::on_answer(Instant /*now*/, const Answer& answer, const std::optional<Request>& request,
                             std::int64_t position) {
    const Stretch stretch = answer.appointment;
    if (stretch.length == 0) return;
    Held* held = find(stretch.start);
    if (held == nullptr) {
        if (!request || held_.size() == held_.capacity()) return;
        if (Held* old = request->replaces ? find(*request->replaces) : nullptr) {
            old->wanted_length = 0;
            // The new one is first seen to work.
            old->owed = position + ticks_per_cycle;
        }
        const Channel channel = answer.taken[request->channel - first_channel] ? home_ : request->channel;
        held = &held_.emplace_back(Held{.channels = {channel, channel}});
    }
    if (request) held->wanted_length = (held->stretch = stretch).length;
    held->answered_odd = is_odd(answer.phase);
    held->taken.at(held->answered_odd ? 1 : 0) = answer.taken;
    if (request) held->taken = {answer.taken, answer.taken};
    held->wait = answer.wait;
    held->answered = position;
}

std::optional<Request> Appointments::wish(Instant now, std::size_t bits, bool whole) const {
    const std::size_t capacity = capacity_bits();
    if (bits <= capacity) return std::nullopt;
    const Channel channel = record_.best(now, band_).value_or(home_);
    for (const Held& held : held_) {
        if (!whole && held.wanted_length > 0 && held.wanted_length < longest_appointment) {
            return Request{
                .length = static_cast<std::uint8_t>(length_for(bits_in(held.wanted_length) + bits - capacity)),
                .channel = channel,
                .replaces = held.stretch.start};
        }
    }
    if (held_.size() >= most) return std::nullopt;
    return Request{.length = static_cast<std::uint8_t>(length_for(bits - capacity)), .channel = channel};
}

std::optional<Request> Appointments::wish_to_move(Instant now) const {
    const auto held =
        std::ranges::find_if(held_, [](const Held& some) { return some.wait >= long_wait && some.wanted_length > 0; });
    if (held == held_.end()) return std::nullopt;
    return Request{.length = held->stretch.length,
                   .channel = record_.best(now, band_).value_or(home_),
                   .replaces = held->stretch.start};
}

void Appointments::trim(std::size_t bits) {
    while (capacity_bits() > bits) {
        Held& shortest = *std::ranges::min_element(held_, {}, [](const Held& held) {
            return held.wanted_length == 0 ? longest_appointment + 1 : held.wanted_length;
        });
        const std::size_t others = capacity_bits() - bits_in(shortest.wanted_length);
        const auto length = static_cast<std::uint8_t>(others >= bits ? 0 : length_for(bits - others));
        if (length >= shortest.wanted_length || (length > 0 && last_hop_)) return;
        shortest.wanted_length = length;
        shortest.owed = 0;
    }
}

Ticks Appointments::ticks() const {
    Ticks ticks = 0;
    for (const Held& held : held_) ticks |= ticks_of(held.stretch);
    return ticks;
}

std::size_t Appointments::capacity_bits() const {
    std::size_t bits = 0;
    for (const Held& held : held_) bits += bits_in(held.wanted_length);
    return bits;
}

std::size_t Appointments::largest_bits() const {
    std::size_t bits = 0;
    for (const Held& held : held_) bits = std::max(bits, bits_in(held.stretch.length));
    return bits;
}

double Appointments::wait() const {
    double sum = 0;
    for (const Held& held : held_) sum += held.wait;
    return sum / static_cast<double>(held_.size());
}

int Appointments::failures() const { return held_.empty() ? 0 : std::ranges::min(held_, {}, &Held::failures).failures; }

}  // namespace punctual::mesh
