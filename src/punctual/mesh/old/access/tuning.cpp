#include "punctual/mesh/old/access/tuning.hpp"

namespace punctual::mesh::old {
namespace {

/// What the guess at a channel's rivals counts for, in failures, and the most that its history does.
constexpr double rival_prior = 0.35;
constexpr double most_expected = 2;
constexpr double kept_per_try = 0.97;
constexpr Duration rival_memory = 20s;
/// What made a frame fail may well be there for the next. Each failure in a row leaves this share of the hope.
constexpr double hope_per_failure = 0.7;
constexpr Duration run_memory = 400ms;
/// A spare holds two readings less, so it must be this much safer.
constexpr double spare_cost = 0.08;
/// Where those would be left behind, one failure is no reason to change: the gateway may have been sending a command.
constexpr double tight_spare_cost = 0.35;
/// A change upsets others who have learnt to keep off this channel, so it must be for a plain gain.
constexpr double change_factor = 1.5;
constexpr double change_gain = 0.02;
constexpr int failures_to_change = 2;
constexpr double spare_gain = 0.03;
/// The share of unacknowledged frames that did arrive.
constexpr double lost_ack_share = 0.25;
constexpr Duration review_gap = 120ms;
constexpr Duration survey_patience = 250ms;

Berth spare_of(bool odd) { return odd ? Berth::odd_spare : Berth::even_spare; }

}  // namespace

double Tuning::spoiling(Instant now, const ChannelRecord& record, Channel channel, double margin_db) const {
    const Rivalry& rivalry = rivalries_.at(channel - first_channel);
    const double kept = rivalry.expected == 0 ? 0 : kept_after(now - rivalry.tried_at, rival_memory);
    return std::min(0.9, record.usual_spoiling(channel, margin_db) * (kept * rivalry.spoilt + rival_prior) /
                             (kept * rivalry.expected + rival_prior));
}

double Tuning::usual_loss(Instant now, const ChannelRecord& record, Channel channel) const {
    if (taken_[channel - first_channel]) return 1;
    const ChannelRecord::Forecast signal = record.forecast(now, channel);
    return 1 - (1 - signal.outage()) * (1 - spoiling(now, record, channel, signal.margin_db));
}

double Tuning::loss(Instant now, const ChannelRecord& record, Channel channel) const {
    const Rivalry& rivalry = rivalries_.at(channel - first_channel);
    const double doubt = rivalry.run == 0 ? 0
                                          : (1 - std::pow(hope_per_failure, rivalry.run)) *
                                                kept_after(now - rivalry.tried_at, rivalry.run * run_memory);
    return 1 - (1 - usual_loss(now, record, channel)) * (1 - doubt);
}

std::pair<Channel, double> Tuning::likeliest(Instant now, const ChannelRecord& record, Berth berth) const {
    const Listening& listening = at(berth);
    const double known = (1 - listening.chance) * (1 - loss(now, record, listening.known));
    const double maybe = listening.chance == 0 ? 0 : listening.chance * (1 - loss(now, record, listening.maybe));
    return maybe > known ? std::pair(listening.maybe, 1 - maybe) : std::pair(listening.known, 1 - known);
}

bool Tuning::beats_first(Instant now, const ChannelRecord& record, Channel channel) const {
    const Channel first = at(Berth::first).known;
    const double present = rivalries_.at(first - first_channel).run >= failures_to_change
                               ? loss(now, record, first)
                               : usual_loss(now, record, first);
    return channel != first && present > change_gain &&
           present > change_factor * loss(now, record, channel) + change_gain;
}

Tuning::Aim Tuning::aim(Instant now, const ChannelRecord& record, bool odd, bool can_wait, bool tight) {
    const auto [first, first_loss] = likeliest(now, record, Berth::first);
    const auto [spare, spare_loss] = likeliest(now, record, spare_of(odd));
    const bool better = beats_first(now, record, spare);
    const bool surveys = odd && can_wait && spare == surveyed_;
    if (!surveys && spare_loss + (better ? 0 : tight ? tight_spare_cost : spare_cost) >= first_loss)
        return {.channel = first, .retune = retune_spare(now, record, odd, can_wait)};
    Aim aim{.channel = spare, .berth = spare_of(odd), .surveys = surveys};
    // The frame that changes the first channel goes on the new one, so that is known to work.
    if (better || at(Berth::first).chance > 0) {
        aim.retune = {Berth::first, better ? spare : first};
    } else if (!surveys) {
        aim.retune = retune_spare(now, record, odd, can_wait);
    }
    return aim;
}

/// The spares are the two best channels but the first, unless one is needed for the survey.
std::optional<Retune> Tuning::retune_spare(Instant now, const ChannelRecord& record, bool odd, bool can_wait) {
    if (can_wait) could_wait_at_ = now;
    if (could_wait_at_ < now - survey_patience) surveyed_.reset();
    // A third channel in doubt would be one too many to find again.
    for (const Berth berth : {Berth::even_spare, Berth::odd_spare}) {
        if (at(berth).chance > 0) return Retune{berth, at(berth).maybe};
    }
    if (now < review_at_) return std::nullopt;
    ChannelSet others = record.band() & ~taken_;
    others.reset(at(Berth::first).known - first_channel);
    if (!surveyed_ && can_wait) surveyed_ = record.worth_surveying(now, others);
    if (surveyed_ && at(Berth::odd_spare).known != surveyed_) return Retune{Berth::odd_spare, *surveyed_};
    std::array<double, channel_count> losses{};
    for (std::size_t bit = 0; bit < channel_count; ++bit)
        losses.at(bit) = others[bit] ? loss(now, record, static_cast<Channel>(first_channel + bit)) : 2;
    for (const bool parity : {!odd, odd}) {
        if (parity && surveyed_) continue;
        const Listening& listening = at(spare_of(parity));
        std::array<double, channel_count> costs = losses;
        costs.at(at(spare_of(!parity)).known - first_channel) += 2 * spare_gain;
        const auto best = std::ranges::min_element(costs);
        if (*best < 2 && *best + spare_gain < costs.at(listening.known - first_channel))
            return Retune{spare_of(parity), static_cast<Channel>(first_channel + (best - costs.begin()))};
    }
    review_at_ = now + review_gap;
    return std::nullopt;
}

void Tuning::on_try(Instant now, const Aim& aim, std::optional<double> margin_db, ChannelRecord& record) {
    Listening& used = at(aim.berth);
    const ChannelRecord::Forecast signal = record.forecast(now, aim.channel);
    const double spoils = spoiling(now, record, aim.channel, signal.margin_db);
    const double listened = aim.channel == used.known ? 1 - used.chance : used.chance;
    const double fades = listened * signal.outage();
    const double rivals = (listened - fades) * spoils;
    const double fails = 1 - listened + fades + rivals;

    Rivalry& rivalry = rivalries_.at(aim.channel - first_channel);
    const double kept = rivalry.expected == 0
                            ? 0
                            : std::min(kept_per_try * kept_after(now - rivalry.tried_at, rival_memory),
                                       most_expected / rivalry.expected);
    const double tested = margin_db ? 1 : rivals / fails;
    rivalry.spoilt = static_cast<float>(kept * rivalry.spoilt + (margin_db ? 0 : tested));
    rivalry.expected = static_cast<float>(
        kept * rivalry.expected + tested * record.usual_spoiling(aim.channel, margin_db.value_or(signal.margin_db)));
    rivalry.tried_at = now;
    rivalry.run = margin_db ? 0 : std::min(rivalry.run + 1, 8);
    if (aim.channel == surveyed_) surveyed_.reset();
    if (!margin_db || (aim.retune && !aim.surveys)) review_at_ = now;

    if (margin_db) {
        record.on_success(now, aim.channel, *margin_db);
        used = {aim.channel};
        if (aim.retune) at(aim.retune->berth) = {aim.retune->channel};
        return;
    }
    record.on_failure(now, aim.channel, fades / fails);
    if (used.chance > 0) {
        const double still = std::clamp((fades + rivals) / fails, 0.1, 0.9);
        used.chance = static_cast<float>(aim.channel == used.known ? 1 - still : still);
    }
    if (aim.retune && aim.retune->channel != at(aim.retune->berth).known) {
        Listening& told = at(aim.retune->berth);
        const double before = told.maybe == aim.retune->channel ? told.chance : 0;
        told.maybe = aim.retune->channel;
        told.chance = static_cast<float>(before + (1 - before) * lost_ack_share * (fades / 2 + rivals) / fails);
    }
}

}  // namespace punctual::mesh::old
