#include "punctual/mesh/manage/survey_check.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/mesh/join/link_samples.hpp"

namespace punctual::mesh {
namespace {

/// A change counts from the first of these, plus three deviations of the mean of its samples: 11 dB for three of them,
/// and 7.5 dB for twelve. Each false alarm costs a small region a whole plan.
constexpr float least_change_db = 4;
constexpr float three_deviations_db = 12;
constexpr std::size_t least_samples = 3;
/// Within this of the sensitivity, only the lucky beacons are heard. A link that the survey never heard was as far
/// below it.
constexpr float fading_margin_db = 6;

float mean_dbm(std::span<const Sighting> samples) {
    float sum = 0;
    for (const Sighting& sample : samples) sum += sample.dbm;
    return sum / static_cast<float>(samples.size());
}

float notable_db(std::size_t samples) {
    return least_change_db + three_deviations_db / std::sqrt(static_cast<float>(samples));
}

}  // namespace

std::optional<float> SurveyCheck::surveyed_dbm(Address hearer, Address sender) const {
    float sum = 0;
    float count = 0;
    for (RadioId radio{hearer}; const RadioReport* report = survey_.find(radio); ++radio.radio) {
        const auto found = std::ranges::find(report->links, sender, &LinkReport::from);
        if (found == report->links.end()) continue;
        const HeardLink link = from_report(*found, hardware_);
        for (const Channel channel : hardware_.channels) sum += link.signal_dbm[channel];
        count += static_cast<float>(hardware_.channels.size());
    }
    return count > 0 ? std::optional(sum / count) : std::nullopt;
}

SurveyCheck::Samples SurveyCheck::proof_of_gain(Samples samples, float known_dbm) const {
    // The beacons that are heard of a link that hardly works have this mean, however weak it is.
    const auto lucky_dbm = static_cast<float>(hardware_.sensitivity_dbm) + fading_margin_db;
    known_dbm = std::max(known_dbm, lucky_dbm - least_change_db);
    for (; samples.size() >= least_samples; samples.erase(samples.begin())) {
        if (mean_dbm(samples) >= known_dbm + notable_db(samples.size())) return samples;
    }
    return {};
}

/// An obstacle that passes must not cost the survey its knowledge of the channels, so every sample has to be weak.
bool SurveyCheck::shows_decline(const Samples& samples, float known_dbm) {
    return samples.size() == most_samples &&
           std::ranges::max(samples, {}, &Sighting::dbm).dbm < known_dbm - least_change_db &&
           mean_dbm(samples) <= known_dbm - notable_db(most_samples);
}

/// A full table keeps the strongest, so its silence about a weaker device says nothing.
bool SurveyCheck::had_room_for(float dbm) const {
    const auto is_rival = [&](const LinkReport& link) { return link.best_dbm() + fading_margin_db >= dbm; };
    const auto rivals = static_cast<std::size_t>(std::ranges::count_if(survey_.links_of(gateway_), is_rival));
    return rivals < hardware_.neighbours * 7 / 8;
}

std::vector<RadioReport> SurveyCheck::corrections(const Samples& samples) const {
    const Address device = samples.front().from;
    if (!surveyed_dbm(gateway_, device) && !had_room_for(mean_dbm(samples))) return {};
    LinkSamples by_channel;
    for (const Sighting& sample : samples) by_channel[sample.channel].add(sample.dbm);
    LinkReport link = to_report(estimate_link(device, by_channel, {hardware_.channels}), hardware_);
    // An obstacle acts on both directions. Should the link work in one only, it breaks, and is then avoided.
    link.is_two_way = true;
    std::vector<RadioReport> reports;
    for (RadioId radio{gateway_}; survey_.find(radio) != nullptr; ++radio.radio)
        reports.push_back({gateway_, radio.radio, {}, {link}});
    link.from = gateway_;
    const std::optional<float> back_dbm = surveyed_dbm(device, gateway_);
    if (!back_dbm || std::abs(*back_dbm - mean_dbm(samples)) > least_change_db)
        reports.push_back({device, 0, {}, {link}});
    return reports;
}

std::vector<RadioReport> SurveyCheck::on_sighting(const Sighting& sighting) {
    // A newcomer makes its own survey.
    if (!survey_.has(sighting.from) || !survey_.has(gateway_)) return {};
    Samples& samples = heard_[sighting.from];
    if (samples.size() == most_samples) samples.erase(samples.begin());
    samples.push_back(sighting);
    const auto unheard_dbm = static_cast<float>(hardware_.sensitivity_dbm) - fading_margin_db;
    const float known_dbm = surveyed_dbm(gateway_, sighting.from).value_or(unheard_dbm);
    const Samples proof = shows_decline(samples, known_dbm) ? samples : proof_of_gain(samples, known_dbm);
    return proof.empty() ? std::vector<RadioReport>() : corrections(proof);
}

}  // namespace punctual::mesh
