#include "punctual/mesh/old/link/acknowledgements.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "punctual/mesh/old/admission/standing.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration advert_gap = 25ms;
/// A change in the queue by this many messages is advertised at once.
constexpr std::size_t queue_step = 4;
constexpr Duration rate_memory = 250ms;
constexpr double busy_frames_per_s = 4;
constexpr double bare_share = 0.75;
/// Where the frames are commands. A long acknowledgement is lost twice as often, and the command is then sent again.
constexpr double needless_bare_share = 0.98;
constexpr double needless_gain = 0.1;
/// A gateway's state seldom changes.
constexpr double root_bare_share = 0.95;
/// After a change of rank, every acknowledgement tells it.
constexpr Duration news_time = 300ms;
/// Longer than a shed flow is silent.
constexpr Duration fall_news_time = 6s;
constexpr double priority_steps = priority_bands.back().to - priority_bands.back().from;
constexpr Duration refusal_time = 100ms;
constexpr double pulse_share = 0.25;
constexpr Duration probe_time = 15ms;
/// Time for every child to send, and so to learn from a tag that this is another life.
constexpr Duration restart_time = 3s;

}  // namespace

Acknowledgements::Acknowledgements(Instant now, bool is_root)
    : is_root_(is_root), updated_at_(now), news_until_(now + restart_time) {}

void Acknowledgements::on_frame(bool needs_state) {
    ++frames_;
    needless_share_ += needless_gain * ((needs_state ? 0 : 1) - needless_share_);
}

void Acknowledgements::on_refused(Instant now) {
    news_until_ = std::max(news_until_, now + restart_time);
    refused_until_ = now + refusal_time;
}

void Acknowledgements::on_probe(Instant now) { news_until_ = std::max(news_until_, now + probe_time); }

bool Acknowledgements::is_stale(Instant now, std::size_t queued) const {
    return now - updated_at_ >= advert_gap || (bare_ && now < news_until_) || queued / queue_step != queue_steps_;
}

/// A gateway's bare acknowledgement renews its last word, which would keep a flow that seldom sends shed for minutes.
void Acknowledgements::follow_level(Instant now, std::uint8_t level) {
    const bool sheds_no_more = level <= spare_band.from && peak_level_ > spare_band.from;
    const bool has_fallen = sheds_no_more || level + priority_steps <= peak_level_;
    if (has_fallen) news_until_ = std::max(news_until_, now + fall_news_time);
    peak_level_ = has_fallen ? level : std::max(peak_level_, level);
}

bool Acknowledgements::update(Instant now, const Advert& advert, std::size_t queued, Random& random) {
    const Duration elapsed = now - std::exchange(updated_at_, now);
    frames_per_s_ =
        (frames_per_s_ * to_seconds(rate_memory) + std::exchange(frames_, 0)) / to_seconds(rate_memory + elapsed);
    queue_steps_ = queued / queue_step;
    if (std::abs(advert.rank - advert_.rank) > rank_per_hop / 2) news_until_ = std::max(news_until_, now + news_time);
    if (is_root_) follow_level(now, advert.state[2]);
    const double share = is_root_ ? root_bare_share : std::lerp(bare_share, needless_bare_share, needless_share_);
    const bool bare = now > news_until_ && advert.rank != no_rank &&
                      frames_per_s_ > (1 - needless_share_) * busy_frames_per_s && random.chance(share);
    const bool changed = bare != bare_ || (!bare && advert != advert_);
    with_pulse_ = advert.rank == no_rank || random.chance(now < news_until_ ? 2 * pulse_share : pulse_share);
    bare_ = bare;
    advert_ = advert;
    return changed;
}

}  // namespace punctual::mesh::old
