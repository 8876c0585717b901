#include "punctual/mesh/scheduler/link_model.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numbers>

namespace punctual::mesh::scheduler {
namespace {

constexpr float silent_dbm = -200;
/// The noise floor is this far under a radio's sensitivity.
constexpr float lock_db = 1;
/// Taken off a path to a gateway's radio that is known only from its other radios, whose multipath differs.
constexpr float unmeasured_radio_db = 1.5F;
/// Receivers and the survey's errors explain this much of a difference between a link's two directions.
constexpr float usual_asymmetry_db = 4;
/// For a link that one end did not hear although its table had room. It is one-way, unless a part of that end's report
/// was lost, so it serves only as a last resort. A weak one may just have faded.
constexpr float one_way_delivery = 0.1F;
constexpr float faded_link_delivery = 0.7F;
constexpr float strong_margin_db = 6;
/// Under this a link fails five tries in six.
constexpr float least_margin_db = -3;
/// Links get more than fading needs, to outlast weak collisions. Full power throughout cost an overloaded `skid` 0.1.
constexpr float reading_margin_db = 19;
constexpr float command_margin_db = 21;
/// A link's best channels are often taken by its neighbours.
constexpr float taken_channel_db = 3.2F;

/// Not a number counts as the least.
float within(float value, float least, float most) { return value > least ? std::min(value, most) : least; }

class MeanPath {
public:
    void add(const HeardLink& link) {
        for (std::size_t channel = 0; channel < sum_.signal_dbm.size(); ++channel)
            sum_.signal_dbm[channel] += within(link.signal_dbm.values[channel], silent_dbm, 0);
        sum_.delivery += within(link.delivery, 0, 1);
        ++count_;
    }
    [[nodiscard]] bool empty() const { return count_ == 0; }
    [[nodiscard]] float delivery() const { return empty() ? 1 : sum_.delivery / count_; }
    [[nodiscard]] float over(std::span<const ChannelIndex> band) const {
        float sum = 0;
        for (const ChannelIndex channel : band) sum += sum_.signal_dbm[channel];
        return sum / count_ / static_cast<float>(band.size());
    }
    [[nodiscard]] PerChannel less(float doubt_db) const {
        PerChannel signal = sum_.signal_dbm;
        for (float& dbm : signal) dbm = dbm / count_ - doubt_db;
        return signal;
    }

private:
    Path sum_{.delivery = 0};
    float count_ = 0;
};

Path flat_path(float dbm) {
    Path path;
    path.signal_dbm.fill(dbm);
    return path;
}

}  // namespace

const NormalCdf& NormalCdf::shared() {
    static const NormalCdf cdf;
    return cdf;
}

NormalCdf::NormalCdf() {
    for (std::size_t step = 0; step < table_.size(); ++step)
        table_[step] = std::erfc((reach - static_cast<double>(step) / steps) / std::numbers::sqrt2) / 2;
}

/// Fading, and a survey's error of 2.7 dB. With fading alone, plans rest on links that were only measured well.
constexpr float margin_deviation_db = 4;

float failure_at(float margin_db, float delivery) { return 1 - delivery * normal_cdf(margin_db / margin_deviation_db); }

/// One radio's word of one neighbour.
struct LinkModel::Hearing {
    std::pair<RadioIndex, RadioIndex> nodes;  ///< The lower first.
    RadioIndex hearer = 0;                    ///< A node.
    std::uint8_t radio = 0;                   ///< It may be one that the model leaves unused.
    const HeardLink* link = nullptr;
    bool heard_node_had_room = false;  ///< It has reported, and its table was not full.
};

LinkModel::LinkModel(const PlanningTask& task) : paths_{flat_path(silent_dbm)} {
    for (const Channel channel : task.hardware.channels) band_.push_back(channel - first_channel);
    std::ranges::sort(band_);

    const auto floor_dbm = static_cast<float>(task.hardware.sensitivity_dbm) - lock_db;
    std::map<Address, const PlannedGateway*> nodes;
    for (const Address device : task.devices) nodes[device] = nullptr;
    for (const PlannedGateway& gateway : task.gateways) nodes[gateway.address] = &gateway;
    for (const auto& [address, gateway] : nodes) add_node(address, gateway, floor_dbm);

    std::vector<std::pair<RadioIndex, const RadioSurvey*>> reports;
    std::vector<bool> had_room(size());
    for (const RadioSurvey& report : task.survey) {
        const auto node = find(report.at.node);
        if (!node) continue;
        reports.emplace_back(*node, &report);
        // A full table's report is shorter than the table, since it leaves out the links that were hardly heard.
        if (!report.heard.empty() && report.heard.size() * 2 < task.hardware.neighbours) had_room[*node] = true;
        if (report.at.radio >= radios_[*node].node_radios) continue;
        for (const ChannelIndex channel : band_)
            radios_[*node + report.at.radio].noise_dbm[channel] =
                within(report.noise_dbm.values[channel], floor_dbm, 0);
    }
    std::vector<Hearing> hearings;
    for (const auto& [node, report] : reports) {
        for (const HeardLink& link : report->heard) {
            if (const auto heard = find(link.from); heard && *heard != node)
                hearings.push_back(
                    {std::minmax(*heard, node), node, report->at.radio, &link, had_room[*heard] && !link.is_two_way});
        }
    }
    std::ranges::stable_sort(hearings, {}, &Hearing::nodes);
    for (auto first = hearings.begin(); first != hearings.end();) {
        const auto last =
            std::find_if(first, hearings.end(), [&](const Hearing& next) { return next.nodes != first->nodes; });
        add_paths({first, last});
        first = last;
    }

    const Path within_gateway =
        flat_path(static_cast<float>(task.hardware.tx_power_dbm) - usual::loss_between_gateway_radios_db);
    for (const RadioIndex radio : all()) {
        for (RadioIndex other = radios_[radio].node; other < radio; ++other) connect(radio, other, within_gateway);
    }
    for (Radio& radio : radios_) std::ranges::sort(radio.neighbours, {}, &Neighbour::radio);
}

void LinkModel::add_node(Address address, const PlannedGateway* gateway, float noise_dbm) {
    Radio radio{.id = {address}, .node = size()};
    if (gateway != nullptr) {
        radio.gateway = gateway->group;
        radio.node_radios = static_cast<std::uint8_t>(std::min<std::size_t>(gateway->radios, band_.size()));
        radio.heard_as_mixture = gateway->radios > 1;
    }
    radio.noise_dbm.fill(noise_dbm);
    for (; radio.id.radio < radio.node_radios; ++radio.id.radio) radios_.push_back(radio);
}

void LinkModel::add_paths(std::span<const Hearing> of_one_pair) {
    const auto [low, high] = of_one_pair.front().nodes;
    MeanPath both_ways;
    MeanPath at_low;
    MeanPath at_high;
    for (const Hearing& hearing : of_one_pair) {
        both_ways.add(*hearing.link);
        (hearing.hearer == low ? at_low : at_high).add(*hearing.link);
    }
    float delivery = std::min(at_low.delivery(), at_high.delivery());
    float doubt_db = 0;
    if (!at_low.empty() && !at_high.empty()) {
        doubt_db = std::max(std::abs(at_low.over(band_) - at_high.over(band_)) - usual_asymmetry_db, 0.0F) / 2;
    } else if (of_one_pair.front().heard_node_had_room) {
        const float margin_db = both_ways.over(band_) - radios_[low].noise_dbm[band_.front()] - usual::decoding_db;
        delivery *= margin_db > strong_margin_db ? one_way_delivery : faded_link_delivery;
    }
    for (const RadioIndex one : radios_of(low)) {
        for (const RadioIndex other : radios_of(high)) {
            MeanPath exact;
            for (const Hearing& hearing : of_one_pair) {
                const auto [near, far] = hearing.hearer == low ? std::pair(one, other) : std::pair(other, one);
                if (hearing.radio == radios_[near].id.radio && !radios_[far].heard_as_mixture) exact.add(*hearing.link);
            }
            connect(one, other,
                    {exact.empty() ? both_ways.less(doubt_db + unmeasured_radio_db) : exact.less(doubt_db), delivery});
        }
    }
}

void LinkModel::connect(RadioIndex one, RadioIndex other, const Path& path) {
    const auto index = static_cast<std::uint32_t>(paths_.size());
    paths_.push_back(path);
    radios_[one].neighbours.push_back({other, index});
    radios_[other].neighbours.push_back({one, index});
}

std::optional<RadioIndex> LinkModel::find(Address node) const {
    const auto found = std::ranges::lower_bound(radios_, RadioId{node}, {}, &Radio::id);
    return found != radios_.end() && found->id.node == node ? std::optional(found->node) : std::nullopt;
}

const Path& LinkModel::path(RadioIndex one, RadioIndex other) const {
    const std::vector<Neighbour>& neighbours = radios_[one].neighbours;
    const auto found = std::ranges::lower_bound(neighbours, other, {}, &Neighbour::radio);
    return found != neighbours.end() && found->radio == other ? path(*found) : silence();
}

PerChannel LinkModel::margins_db(RadioIndex one, RadioIndex other) const {
    PerChannel margins = path(one, other).signal_dbm;
    for (std::size_t channel = 0; channel < margins.size(); ++channel)
        margins[channel] -=
            std::max(radios_[one].noise_dbm[channel], radios_[other].noise_dbm[channel]) + usual::decoding_db;
    return margins;
}

PerChannel LinkModel::failures(RadioIndex one, RadioIndex other) const {
    const float delivery = path(one, other).delivery;
    PerChannel values = margins_db(one, other);
    for (float& value : values) value = failure_at(value, delivery);
    return values;
}

PerChannel LinkModel::power_cuts_db(RadioIndex one, RadioIndex other, Direction direction) const {
    const float wanted_db = direction == Direction::up ? reading_margin_db : command_margin_db;
    PerChannel values = margins_db(one, other);
    for (float& value : values) value = std::clamp(std::floor(value - wanted_db), 0.0F, deepest_power_cut_db);
    return values;
}

std::optional<LinkQuality> LinkModel::quality(RadioIndex one, RadioIndex other) const {
    const PerChannel margins = margins_db(one, other);
    const float delivery = path(one, other).delivery;
    std::array<float, 3> best{silent_dbm, silent_dbm, silent_dbm};
    for (const ChannelIndex channel : band_) {
        float margin = margins[channel];
        for (float& place : best) {
            if (margin > place) std::swap(margin, place);
        }
    }
    if (best[0] < least_margin_db || delivery <= 0) return std::nullopt;
    for (std::size_t place = band_.size(); place < best.size(); ++place) best[place] = best[place - 1];

    const auto failure = [&](float margin_db) { return failure_at(margin_db - taken_channel_db, delivery); };
    const float first = failure(best[0]);
    const float second = failure(best[1]);
    // A link's range grows with its power, which falls dB for dB with its margin. An area is the square of a range.
    constexpr float reference_margin_db = 8;
    const float area = std::pow(10.0F, (reference_margin_db - (best[0] + best[1]) / 2) * 2 / usual::loss_per_decade_db);
    return LinkQuality{// An appointment moves off a channel that fails, so it is worst when two fade at once.
                       .appointment_failure = 0.25F * first + 0.1F * second + 2 * first * second,
                       .window_failure = (first + second + failure(best[2])) / 3,
                       .footprint = std::clamp(area, 0.1F, 2.0F),
                       .delivery = delivery};
}

}  // namespace punctual::mesh::scheduler
