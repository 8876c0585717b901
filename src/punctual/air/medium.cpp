#include "punctual/air/medium.hpp"

#include "punctual/air/decibels.hpp"
#include "punctual/air/mixing.hpp"

namespace punctual {
namespace {

constexpr std::uint32_t fcs_values = 65536;

std::vector<float> less_headroom(float lock_dbm, const Links& links, RadioId radios) {
    std::vector<float> levels(radios);
    for (RadioId radio = 0; radio < radios; ++radio) levels[radio] = lock_dbm - links.headroom_db(radio);
    return levels;
}

}  // namespace

Medium::Medium(const Site& site, const Layout& layout, const AirOptions& options)
    : timing_(site.radio()),
      full_power_dbm_(static_cast<float>(site.radio().hardware.tx_power_dbm)),
      ignored_dbm_(full_power_dbm_ + least_audible_gain_db(site.radio())),
      lock_db_(static_cast<float>(site.radio().lock_db)),
      interference_weight_(from_db(static_cast<float>(site.radio().capture_db))),
      locks_on_sinr_(options.locks_on_sinr),
      links_(make_links(site, layout, options.seed)),
      noise_(site, layout, options.seed),
      disturbances_(site, layout, options.seed, timing_.on_air(max_frame_bytes)),
      signals_(layout.radios(), timing_.assessment, timing_.on_air(max_frame_bytes)),
      random_(mix(options.seed, "bit errors")),
      least_lockable_dbm_(less_headroom(noise_.lowest_dbm() + lock_db_, *links_, layout.radios())),
      surroundings_(*links_, layout.radios(), least_audible_gain_db(site.radio()),
                    [&](RadioId to) { return least_lockable_dbm_[to] - full_power_dbm_; }) {}

// Entries are written in place: push_back would build each on the stack and stall when it reads it back whole.
std::span<const Hearer> Medium::hearers(const Signal& signal, std::span<const RadioId> listeners) {
    const TrueTime now = signal.during.from;
    probes_.clear();
    for (const RadioId radio : listeners)
        probes_.emplace_back() = {{signal.sender, radio, signal.channel},
                                  least_lockable_dbm_[radio] - signal.power_dbm};
    links_->answer(probes_, now);

    if (hearers_.size() < probes_.size()) hearers_.resize(probes_.size());
    std::size_t found = 0;
    for (const Probe& probe : probes_) {
        const Hearer hearer{probe.link.to, received_dbm(signal.power_dbm, probe, now)};
        hearers_[found] = hearer;
        found += hearer.dbm >= noise_.dbm(hearer.radio, signal.channel, now) + lock_db_ ? 1 : 0;
    }
    const auto over_noise = std::span(hearers_).first(found);
    if (!locks_on_sinr_) return over_noise;
    const auto drowned = [&](Hearer hearer) { return !stands_out(signal, hearer); };
    return {over_noise.begin(), std::remove_if(over_noise.begin(), over_noise.end(), drowned)};
}

bool Medium::stands_out(const Signal& signal, Hearer hearer) {
    const Span just_before{signal.during.from - 1us, signal.during.from};
    gather(hearer.radio, signal.channel, just_before, signal.sender);
    return hearer.dbm >= to_db(unwanted_milliwatts(just_before.from)) + lock_db_;
}

Decoded Medium::decode(const Signal& signal, RadioId receiver, float received_dbm) {
    const TrueTime now = signal.during.until;
    gather(receiver, signal.channel, signal.during, signal.sender);
    const float milliwatts = from_db(received_dbm);
    const double risk = hazard(signal.during, milliwatts);
    const bool damaged = risk > 0 && !random_.chance(std::exp(-risk));
    if (damaged && random_.below(fcs_values) != 0) return {Decoding::bit_errors};

    const float ratio =
        links_->delivery_ratio({signal.sender, receiver, signal.channel}, full_power_dbm_ - signal.power_dbm, now);
    if (ratio < 1 && !random_.chance(ratio)) return {Decoding::dropped};
    const Mishap mishap = disturbances_.draw_mishap(receiver, now);
    if (mishap == Mishap::dropped) return {Decoding::dropped};
    return {damaged || mishap == Mishap::corrupted ? Decoding::damaged_unnoticed : Decoding::intact,
            to_db(milliwatts + mean_milliwatts(signal.during))};
}

float Medium::energy_dbm(RadioId radio, Channel channel, Span during) {
    gather(radio, channel, during, radio);
    return to_db(mean_milliwatts(during));
}

float Medium::mean_milliwatts(Span during) const {
    float energy = 0;
    for (const Burst& burst : bursts_) energy += burst.milliwatts * static_cast<float>(burst.during.length().count());
    return energy / static_cast<float>(during.length().count());
}

void Medium::gather(RadioId radio, Channel channel, Span during, RadioId wanted) {
    signals_.find(surroundings_.audible(radio), channel, during);
    const Neighbours loud = surroundings_.loud(radio);
    if (channel_index(channel) > 0) signals_.find(loud, channel - 1, during);
    if (channel_index(channel) + 1 < channel_count) signals_.find(loud, channel + 1, during);
    probes_.clear();
    overlaps_.clear();
    signals_.take_found(during, [&](const Signal& signal) {
        if (signal.sender == wanted) return;
        const float sent_dbm = signal.power_dbm - (signal.channel == channel ? 0 : adjacent_rejection_db);
        overlaps_.emplace_back() = {signal.during.within(during), sent_dbm};
        probes_.emplace_back() = {{signal.sender, radio, signal.channel}, ignored_dbm_ - sent_dbm};
    });
    links_->answer(probes_, during.until);

    bursts_.clear();
    for (std::size_t i = 0; i < probes_.size(); ++i) {
        if (probes_[i].gain_db == silence_db) continue;
        const float milliwatts = from_db(received_dbm(overlaps_[i].sent_dbm, probes_[i], during.until));
        bursts_.emplace_back() = {overlaps_[i].during, milliwatts};
    }
    noise_.add_bursts(radio, channel, during, bursts_);
    disturbances_.add_bursts(radio, channel, during, bursts_);
}

float Medium::received_dbm(float sent_dbm, const Probe& probe, TrueTime now) const {
    return sent_dbm + probe.gain_db - disturbances_.obstruction_db(probe.link, now);
}

float Medium::unwanted_milliwatts(TrueTime time) const {
    float sum = 0;
    for (const Burst& burst : bursts_) {
        if (burst.during.holds(time)) sum += burst.milliwatts * (burst.is_noise ? 1 : interference_weight_);
    }
    return sum;
}

double Medium::hazard(Span during, float milliwatts) {
    float all_at_once = 0;
    for (const Burst& burst : bursts_) all_at_once += burst.milliwatts * (burst.is_noise ? 1 : interference_weight_);
    if (milliwatts >= BitErrorTable::clean_sinr * all_at_once) return 0;

    double sum = 0;
    for (TrueTime start = during.from; start < during.until;) {
        TrueTime end = during.until;
        for (const Burst& burst : bursts_) {
            if (burst.during.until > start) end = std::min(end, burst.during.until);
            if (burst.during.from > start) end = std::min(end, burst.during.from);
        }
        sum += timing_.bits(end - start) * bit_errors_.hazard(milliwatts / unwanted_milliwatts(start));
        start = end;
    }
    return sum;
}

}  // namespace punctual
