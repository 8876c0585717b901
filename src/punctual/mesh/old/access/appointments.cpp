#include "punctual/mesh/old/access/appointments.hpp"

#include "punctual/mesh/old/graph/channel_choice.hpp"

namespace punctual::mesh::old {
namespace {

/// A frame's header and seal, and its first message's form.
constexpr std::size_t overhead_bits = 84;
/// In cycles.
constexpr int keep_alive_gap = 10;
constexpr double failure_gain = 0.02;
/// The parent's state is asked for less often while the room that it takes is needed. Its time is asked for now and
/// then.
constexpr int state_gap = 9;
constexpr int backlog_state_gap = 14;
constexpr int time_gap = 12;
/// An appointment is given up after so many failures running, unless the link's usual rate gives them this chance.
constexpr int failures_to_give_up = 10;
constexpr double chance_of_bad_luck = 1e-5;
constexpr int failures_to_doubt = 4;
/// On a weaker link that has not been surveyed, a first appointment is on the one channel that is known to work.
constexpr double blind_start_db = 6;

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
      surveyed_(parent.link.band().is_known()),
      record_(band_margin_db_of(parent), band, crowded_channels(parent, band), random) {
    const BandSamples& surveyed = parent.link.band();
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const auto channel = static_cast<Channel>(first_channel + bit);
        const std::optional<double> margin_db = surveyed.channel_db(channel);
        if (margin_db && surveyed.is_sure()) record_.on_success(now - 40s, channel, *margin_db);
        if (margin_db) record_.on_success(now - 30s, channel, *margin_db);
    }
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

std::optional<Appointments::Turn> Appointments::next(std::int64_t position, Ticks receives, bool only_owed) const {
    std::optional<Turn> first;
    for (const Held& held : held_) {
        if ((ticks_of(held.stretch) & receives) != 0) continue;
        const std::int64_t from = std::max({position, held.last + 1, only_owed ? held.owed : 0});
        const std::int64_t at = from + wrapped(held.stretch.start - static_cast<int>(from % ticks_per_cycle));
        if (!first || at < first->position) first = {held.stretch.start, at, held.stretch.length};
    }
    return first;
}

void Appointments::aim(Instant now, Turn& turn, bool can_wait, bool tight) {
    Held& held = *find(turn.start);
    turn.aim = held.tuning.aim(now, record_, spare_berth(turn.position) == Berth::odd_spare,
                               can_wait && held.failures == 0 && held.proven && !held.ends && !held.moves_to, tight);
    turn.body_bytes = body_bytes_in(held.stretch.length, (held.long_ack ? long_ack_bytes : bare_ack_bytes) +
                                                             (turn.aim.berth == Berth::first ? 0 : spare_delay_bytes));
}

void Appointments::fill(Instant /*now*/, const Turn& turn, bool backlog, Upkeep& upkeep) {
    Held& held = *find(turn.start);
    held.last = turn.position;
    upkeep.retune = turn.aim.retune;
    upkeep.ends = held.ends;
    const int gap = backlog ? backlog_state_gap : state_gap;
    if (upkeep.ask == Upkeep::Ask::nothing && turn.position - held.told >= gap * std::int64_t{ticks_per_cycle}) {
        const bool wants_time = turn.position - held.answered >= time_gap * std::int64_t{ticks_per_cycle};
        upkeep.ask = wants_time ? Upkeep::Ask::answer : Upkeep::Ask::prospect;
    }
    if (upkeep.ask != Upkeep::Ask::nothing) held.told = turn.position;
}

void Appointments::on_try(Instant now, const Turn& turn, const Upkeep& sent, std::optional<double> margin_db) {
    Held* held = find(turn.start);
    if (held == nullptr) return;
    held->tuning.on_try(now, turn.aim, margin_db, record_);
    if (!turn.aim.surveys) failure_rate_ += failure_gain * ((margin_db ? 0 : 1) - failure_rate_);
    const bool asked = sent.ask != Upkeep::Ask::nothing;
    held->long_ack = asked || (held->long_ack && !margin_db);
    if (margin_db) {
        usual_rate_ = failure_rate_;
        held->failures = 0;
        held->proven = true;
    } else if (!turn.aim.surveys) {
        ++held->failures;
    }
    if (sent.ends ||
        (held->failures >= failures_to_give_up && std::pow(usual_rate_, held->failures) < chance_of_bad_luck)) {
        held_.erase(held_.begin() + (held - held_.data()));
        return;
    }
    const bool owes = !margin_db || asked || sent.retune || held->tuning.is_busy() || held->ends || held->moves_to;
    held->owed = turn.position + (owes ? 1 : keep_alive_gap) * ticks_per_cycle;
}

void Appointments::on_contact(Instant now, Channel channel, double margin_db) {
    record_.on_success(now, channel, margin_db);
    contact_ = channel;
}

bool Appointments::are_in_doubt() const { return failures() >= failures_to_doubt; }

void Appointments::on_end(const Turn& turn, double position) {
    if (Held* held = find(turn.start)) held->usual.add(position - static_cast<double>(turn.position));
}

void Appointments::on_order(std::uint8_t from, Stretch to) {
    Held* held = find(from);
    if (held == nullptr) return;
    held->ends |= to.length == 0;
    if (to.length > 0) held->moves_to = to;
    held->owed = 0;
}

void Appointments::follow_order(std::uint8_t from, Ticks receives) {
    Held* held = find(from);
    if (held == nullptr || !held->moves_to || held->ends || (ticks_of(*held->moves_to) & receives) != 0) return;
    held->stretch = *std::exchange(held->moves_to, std::nullopt);
    held->tuning.forget_rivals();
    held->owed = held->answered = 0;
}

void Appointments::on_answer(Instant /*now*/, const Answer& answer, const std::optional<Request>& request,
                             std::int64_t position) {
    const Stretch stretch = answer.appointment;
    if (stretch.length == 0) return;
    Held* held = find(stretch.start);
    if (request) {
        if (held == nullptr && held_.size() == held_.capacity()) return;
        const Channel channel = answer.taken[request->channel - first_channel] ? home_ : request->channel;
        const Held given{.stretch = stretch, .tuning = Tuning(channel, home_)};
        held = held != nullptr ? &(*held = given) : &held_.emplace_back(given);
    }
    if (held == nullptr) return;
    held->tuning.set_taken(answer.taken);
    held->wait = answer.wait;
    held->answered = position;
}

std::optional<Request> Appointments::wish(Instant now, std::size_t bits) const {
    // The parent would take one that it has not seen kept to be unheard of, and give it again.
    if (bits <= capacity_bits() || held_.size() >= most || !std::ranges::all_of(held_, &Held::proven))
        return std::nullopt;
    const bool wary = !surveyed_ && contact_ && held_.empty() && band_margin_db() < blind_start_db;
    return Request{.channel = wary ? *contact_ : record_.best(now, record_.band()).value_or(home_)};
}

void Appointments::trim(std::size_t bits) {
    while (capacity_bits() > 0) {
        Held& worst = *std::ranges::max_element(held_, {}, [](const Held& held) {
            return std::tuple(!held.ends, !held.proven, -held.stretch.length, held.wait);
        });
        if (capacity_bits() - bits_in(worst.stretch.length) < bits) break;
        worst.ends = true;
        worst.owed = 0;
    }
    const auto is_unused = [](const Held& held) { return held.ends && !held.proven; };
    held_.erase(std::remove_if(held_.begin(), held_.end(), is_unused), held_.end());
}

Ticks Appointments::ticks() const {
    Ticks ticks = 0;
    for (const Held& held : held_) ticks |= ticks_of(held.stretch) | ticks_of(held.moves_to.value_or(Stretch{}));
    return ticks;
}

Ticks Appointments::usual_ticks() const {
    Ticks ticks = 0;
    for (const Held& held : held_) ticks |= held.usual.of(held.stretch);
    return ticks;
}

Ticks Appointments::departures() const {
    Ticks ticks = 0;
    for (const Held& held : held_) ticks |= held.ends ? 0 : Ticks{1} << held.moves_to.value_or(held.stretch).start;
    return ticks;
}

std::size_t Appointments::capacity_bits(bool proven) const {
    std::size_t bits = 0;
    for (const Held& held : held_) bits += held.ends || (proven && !held.proven) ? 0 : bits_in(held.stretch.length);
    return bits;
}

std::size_t Appointments::largest_bits() const {
    std::size_t bits = 0;
    for (const Held& held : held_) bits = std::max(bits, bits_in(held.stretch.length));
    return bits;
}

double Appointments::carried(double message_bits) const {
    double messages = 0;
    for (const Held& held : held_)
        messages += std::max(1.0, static_cast<double>(bits_in(held.stretch.length)) / message_bits - 0.5);
    return (1 - failure_rate_) * messages;
}

double Appointments::wait() const {
    double sum = 0;
    for (const Held& held : held_) sum += held.wait;
    return sum / static_cast<double>(held_.size());
}

int Appointments::failures() const { return held_.empty() ? 0 : std::ranges::min(held_, {}, &Held::failures).failures; }

}  // namespace punctual::mesh::old
