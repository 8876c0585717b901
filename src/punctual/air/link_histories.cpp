#include "punctual/air/link_histories.hpp"

#include <algorithm>

#include "punctual/plant/limits.hpp"

namespace punctual {
namespace {

using Kind = LinkSeries::Kind;
using Sources = std::vector<const LinkSeries*>;

/// For a link whose rows never give its strength: the weakest that IEEE 802.15.4 requires a radio to receive.
constexpr float assumed_rssi_dbm = -85;

bool any_heard(const Sources& sources) { return std::ranges::any_of(sources, &LinkSeries::heard); }

/// Works out which links the rows stand for.
class LinkFinder {
public:
    LinkFinder(const SeriesByEnds& series, const std::set<std::size_t>& nodes) : series_(series), nodes_(nodes) {}

    std::optional<LinkHistories> find() {
        std::set<std::size_t> unplaced = nodes_;
        for (const auto& [ends, list] : series_) {
            if (!ends.first || !ends.second || !std::ranges::any_of(list, &LinkSeries::heard)) continue;
            unplaced.erase(*ends.first);
            unplaced.erase(*ends.second);
            if (!add_neighbours(*ends.first, *ends.second)) return std::nullopt;
        }
        // Where no row names a node's neighbours, a row on all of them can only mean every node.
        for (const std::size_t node : unplaced) {
            if (!any_heard(series_of({{node, {}}, {{}, node}, {}}))) continue;
            for (const std::size_t other : nodes_) {
                if (!add_neighbours(node, other)) return std::nullopt;
            }
        }
        return std::move(links_);
    }

private:
    bool add_neighbours(std::size_t one, std::size_t other) {
        if (one == other || !nodes_.contains(one) || !nodes_.contains(other)) return true;
        add_link(one, other);
        add_link(other, one);
        return links_.size() <= limits::measured_links;
    }

    void add_link(std::size_t from, std::size_t to) {
        Sources sources = series_between(from, to);
        if (std::ranges::all_of(sources, [](const LinkSeries* series) { return series->kind == Kind::turns; })) {
            std::ranges::copy_if(series_between(to, from), std::back_inserter(sources),
                                 [](const LinkSeries* series) { return series->kind == Kind::reports; });
        }
        std::stable_partition(sources.begin(), sources.end(),
                              [](const LinkSeries* series) { return series->kind != Kind::turns; });
        if (any_heard(sources)) links_[{from, to}] = {std::move(sources)};
    }

    [[nodiscard]] Sources series_between(std::size_t from, std::size_t to) const {
        return series_of({{from, to}, {from, {}}, {{}, to}, {}});
    }

    /// In the order of `wanted`, and then from the fewest channels to the most.
    [[nodiscard]] Sources series_of(std::initializer_list<LinkEnds> wanted) const {
        Sources sources;
        for (const LinkEnds& ends : wanted) {
            const auto found = series_.find(ends);
            if (found == series_.end()) continue;
            for (const LinkSeries& series : found->second) sources.push_back(&series);
            std::ranges::stable_sort(
                sources.end() - std::ssize(found->second), sources.end(), {},
                [](const LinkSeries* series) { return series->channels.last - series->channels.first; });
        }
        return sources;
    }

    const SeriesByEnds& series_;
    const std::set<std::size_t>& nodes_;
    LinkHistories links_;
};

}  // namespace

std::optional<float> LinkHistory::mean_rssi_dbm(Channel channel) const {
    bool heard = false;
    double sum_dbm = 0;
    double strengths = 0;
    for (const LinkSeries* series : sources) {
        if (!series->channels.contains(channel)) continue;
        heard |= series->heard;
        sum_dbm += series->sum_dbm;
        strengths += series->strengths;
    }
    if (!heard) return std::nullopt;
    return strengths > 0 ? static_cast<float>(sum_dbm / strengths) : assumed_rssi_dbm;
}

std::optional<LinkHistory::State> LinkHistory::at(Channel channel, Duration time) const {
    const std::optional<float> mean_dbm = mean_rssi_dbm(channel);
    if (!mean_dbm) return std::nullopt;
    // The last step that has begun, or else the first that will.
    const auto distance = [time](const LinkSeries::Step& step) {
        return std::pair(step.from > time, std::chrono::abs(step.from - time));
    };
    std::optional<LinkSeries::Step> nearest;
    for (const LinkSeries* series : sources) {
        if (!series->channels.contains(channel)) continue;
        const auto& steps = series->steps;
        const auto step =
            std::prev(std::ranges::upper_bound(steps.begin() + 1, steps.end(), time, {}, &LinkSeries::Step::from));
        if (!nearest || distance(*step) < distance(*nearest)) nearest = *step;
    }
    if (!nearest) return std::nullopt;
    return State{nearest->rssi_dbm.value_or(*mean_dbm), nearest->delivery_ratio};
}

float LinkHistory::strongest_dbm() const {
    float strongest = std::numeric_limits<float>::lowest();
    for (const LinkSeries* series : sources) {
        if (series->heard) strongest = std::max(strongest, series->strongest_dbm.value_or(assumed_rssi_dbm));
    }
    return strongest;
}

std::optional<LinkHistories> link_histories(const SeriesByEnds& series, const std::set<std::size_t>& nodes) {
    return LinkFinder(series, nodes).find();
}

}  // namespace punctual
