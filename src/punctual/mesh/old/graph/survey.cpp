#include "punctual/mesh/old/graph/survey.hpp"

namespace punctual::mesh::old {
namespace {

constexpr double channel_choice_db = 2;
constexpr double settled_samples = 12;
/// Past this outage even the best channels fail often, and each share of it costs so many ranks more.
constexpr double bearable_outage = 0.35;
constexpr double unbearable_ranks = 200;
/// A margin under this flatters a link that has not been surveyed by so much. A gateway's is that of its best radio.
constexpr double flattered_db = 5;
constexpr double flattery_db = 3;

constexpr Duration interest_time = 2s;
constexpr Duration sample_gap = 60ms;
/// A neighbour's own channel may be faded, so it is tried again after about this long, and then ever more seldom.
constexpr Duration retry_gap = 400ms;
constexpr int failures_to_double = 12;
constexpr Duration visit_gap = listening_out_life / 4;
/// A later probe might not begin before the neighbour has gone home.
constexpr Duration latest_order = meeting_time / 4;
/// A prime above any band's width, so that its multiples visit every channel.
constexpr std::size_t stride = 23;

}  // namespace

double band_cost(double margin_db) {
    const double outage = outage_of(margin_db + channel_choice_db, settled_samples);
    return unbounded_rank_cost(outage) + unbearable_ranks * std::max(0.0, outage - bearable_outage);
}

double band_cost(const Neighbour& neighbour) {
    const LinkEstimate& link = neighbour.link;
    if (link.band().is_known()) return band_cost(link.band().mean_db());
    return std::max(rank_cost(link), link.margin_db() < flattered_db ? band_cost(link.margin_db() - flattery_db) : 0);
}

void Survey::want(Instant now, Neighbour& neighbour, bool depends) {
    const BandSamples& band = neighbour.link.band();
    depends = depends && !band.is_strong();
    if (neighbour.advert.rank == 0 || (band.is_known() && !depends) || (band.is_sure() && band.is_hopeless())) return;
    visit(now, neighbour, depends);
}

void Survey::rescue(Instant now, double outage) {
    const auto hoped = [](const Neighbour& one) {
        const BandSamples& band = one.link.band();
        return one.advert.rank + band_cost(band.is_known() ? band.mean_db() : one.inward_margin_db);
    };
    const auto best = std::ranges::min_element(neighbours_.all(), {}, hoped);
    if (best != neighbours_.all().end() && best->advert.rank > 0 && best->advert.rank != no_rank &&
        best->link.outage() > outage)
        visit(now, *best, true);
}

void Survey::visit(Instant now, Neighbour& neighbour, bool depends) {
    const BandSamples& band = neighbour.link.band();
    neighbour.visits.until = now + (depends && band.is_sure() ? 2 * visit_gap : interest_time);
    neighbour.visits.depends = depends;
    due_ = std::min(due_, std::max(neighbour.visits.due, now + random_.between(0ms, sample_gap)));
}

Neighbour* Survey::next_to_visit(Instant now) {
    Neighbour* next = nullptr;
    due_ = never;
    for (Neighbour& neighbour : neighbours_.all()) {
        if (neighbour.visits.until > now && neighbour.visits.due < due_)
            std::tie(next, due_) = std::pair(&neighbour, neighbour.visits.due);
    }
    if (due_ > now) return nullptr;
    next->visits.due = now + sample_gap;
    return next;
}

/// Its own channel ends the visit.
Channel Survey::channel_after(const Neighbour& neighbour) const {
    const BandSamples& band = neighbour.link.band();
    if (kept_ && (neighbour.visits.depends ? band.is_sure() : band.is_known())) return neighbour.channel;
    const std::size_t place = (band.count() + (kept_ ? 1 : 0) + number(neighbour.address)) * stride;
    return band_[(place + (band_[place % band_.size()] == neighbour.channel ? 1 : 0)) % band_.size()];
}

std::optional<Survey::Probe> Survey::take(Instant now) {
    kept_ = std::exchange(meeting_, std::nullopt);
    Neighbour* to = kept_ && now <= kept_->from + latest_order ? neighbours_.find(kept_->with) : nullptr;
    if (to == nullptr) {
        kept_.reset();
        to = next_to_visit(now);
    }
    if (to == nullptr) return std::nullopt;
    visit_ = {channel_after(*to), to->visits.depends && to->link.band().is_known() && !to->link.band().is_hopeless()};
    // It may be listening out unasked.
    const bool calls = to->visits.failures % 2 == 1;
    return Probe{to,
                 kept_   ? kept_->channel
                 : calls ? call_channel(band_, now - to->lifetime.began)
                         : to->channel,
                 *visit_};
}

bool Survey::on_try(Instant now, const Try& ended) {
    const std::optional<Visit> visit = std::exchange(visit_, std::nullopt);
    if (!visit || ended.to == nullptr) return false;
    Neighbour& neighbour = *ended.to;
    Neighbour::Visits& visits = neighbour.visits;
    if (kept_ && ended.went && ended.started_at < kept_->from + meeting_time / 2)
        neighbour.link.band().add(kept_->channel, ended.arrived ? std::optional(ended.margin_db) : std::nullopt);
    if (ended.arrived) {
        visits.failures = 0;
        if (visit->depends) neighbour.listens_out_until = now + listening_out_life;
        if (visit->next != neighbour.channel) meeting_ = {neighbour.address, visit->next, now};
        const BandSamples& band = neighbour.link.band();
        const bool done = visits.depends ? band.is_sure() && visit->depends : band.is_known();
        visits.due = now + (done ? visit_gap : sample_gap);
    } else if (!kept_ && ++visits.failures % 2 == 1) {
        visits.due = now + until_call(now - neighbour.lifetime.began);
    } else if (!kept_) {
        const int doublings = std::clamp(visits.failures / failures_to_double - 2, 0, 6);
        visits.due = now + scaled(retry_gap * (1 << doublings), 0.5 + random_.uniform());
    }
    due_ = std::min(due_, visits.due);
    return ended.on_second || !ended.arrived;
}

}  // namespace punctual::mesh::old
