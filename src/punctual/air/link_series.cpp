#include "punctual/air/link_series.hpp"

#include <algorithm>

namespace punctual {
namespace {

using Kind = LinkSeries::Kind;

/// The receivers of one burst report it at different times: up to 11 s apart in the Grenoble trace.
constexpr Duration burst_spread = 30s;

/// When each burst began, by sender and channel.
using Turns = std::map<std::pair<std::size_t, Channel>, std::vector<Duration>>;

LinkSeries& series_for(std::vector<LinkSeries>& list, Kind kind, ChannelRange channels) {
    const auto found = std::ranges::find_if(
        list, [&](const LinkSeries& series) { return series.kind == kind && series.channels == channels; });
    return found != list.end() ? *found : list.emplace_back(LinkSeries{.kind = kind, .channels = channels});
}

/// Returns when the burst began, to which the next row of `series` belongs.
Duration join_burst(std::vector<Duration>& starts, const LinkSeries& series, Duration time) {
    if (starts.empty() || time - starts.back() > burst_spread ||
        (time > starts.back() && !series.steps.empty() && series.steps.back().from == starts.back())) {
        starts.push_back(time);
    }
    return starts.back();
}

/// The usual time until a sender's next turn on a channel, if most senders had more than one.
std::optional<Duration> sweep_period(const Turns& turns) {
    std::vector<Duration> gaps;
    std::size_t repeated = 0;
    for (const auto& [key, starts] : turns) {
        if (starts.size() > 1) ++repeated;
        for (std::size_t i = 1; i < starts.size(); ++i) gaps.push_back(starts[i] - starts[i - 1]);
    }
    if (2 * repeated <= turns.size()) return std::nullopt;
    std::ranges::sort(gaps);
    return gaps[gaps.size() / 2];
}

/// A burst that nobody heard shows only as a missed turn.
std::vector<Duration> with_unheard_bursts(const std::vector<Duration>& starts, Duration period, Duration trace_end) {
    std::vector<Duration> whole;
    if (starts.front() >= period) whole.push_back(0us);
    for (std::size_t i = 0; i < starts.size(); ++i) {
        const Duration due = starts[i] + period;
        const Duration next = i + 1 < starts.size() ? starts[i + 1] : trace_end;
        whole.push_back(starts[i]);
        if (next > due + period / 2) whole.push_back(due);
    }
    return whole;
}

}  // namespace

void LinkSeries::add(const Step& step) {
    steps.push_back(step);
    heard |= step.rssi_dbm || step.delivery_ratio > 0;
    if (!step.rssi_dbm) return;
    sum_dbm += *step.rssi_dbm;
    ++strengths;
    strongest_dbm = std::max(strongest_dbm, step.rssi_dbm);
}

SeriesByEnds sort_into_series(const K7File& trace) {
    SeriesByEnds all;
    Turns turns;
    for (const K7File::Row& row : trace.rows) {
        const bool of_burst = !trace.health_reports && row.sender && row.channels.first == row.channels.last;
        LinkSeries& series =
            series_for(all[{row.sender, row.receiver}], of_burst ? Kind::bursts : Kind::reports, row.channels);
        const Duration from =
            of_burst ? join_burst(turns[{*row.sender, row.channels.first}], series, row.time) : row.time;
        series.add({from, row.rssi_dbm, row.delivery_ratio});
    }
    const std::optional<Duration> period = sweep_period(turns);
    for (const auto& [key, starts] : turns) {
        const auto [sender, channel] = key;
        LinkSeries& series = series_for(all[{sender, std::nullopt}], Kind::turns, {channel, channel});
        for (const Duration start : period ? with_unheard_bursts(starts, *period, trace.rows.back().time) : starts) {
            series.add({.from = start});
        }
    }
    return all;
}

}  // namespace punctual
