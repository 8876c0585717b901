#pragma once

#include <map>

#include "punctual/air/k7_file.hpp"

namespace punctual {

/// The rows of a trace that have one sender, receiver and range of channels.
struct LinkSeries {
    enum class Kind : std::uint8_t {
        /// Of a network at work, which hops channels. It reports on a link now and then, and a ratio counts the
        /// frames that were acknowledged, so it speaks for both directions.
        reports,
        /// Of test frames that one node sent on one channel, while the others listened.
        bursts,
        /// When a sender sent such a burst, as ratio 0: a node that has no row for one heard nothing of it.
        turns,
    };
    struct Step {
        Duration from{};
        std::optional<float> rssi_dbm;
        float delivery_ratio = 0;
    };

    Kind kind = Kind::reports;
    ChannelRange channels;
    std::vector<Step> steps;  ///< In time order, and not empty.
    bool heard = false;       ///< Some row has a strength, or a ratio over 0.
    double sum_dbm = 0;
    double strengths = 0;
    std::optional<float> strongest_dbm;

    void add(const Step& step);
};

/// A sender and a receiver as the rows have them, so that either may be absent.
using LinkEnds = std::pair<std::optional<std::size_t>, std::optional<std::size_t>>;
using SeriesByEnds = std::map<LinkEnds, std::vector<LinkSeries>>;

/// Holds each row once, however many links and channels it stands for. A burst's rows all get the time of its first.
/// A sender's turns have no receiver.
SeriesByEnds sort_into_series(const K7File& trace);

}  // namespace punctual
