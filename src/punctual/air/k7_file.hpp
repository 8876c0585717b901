#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "punctual/radio/radio.hpp"

namespace punctual {

struct ChannelRange {
    Channel first = 11;
    Channel last = 26;

    [[nodiscard]] bool contains(Channel channel) const { return first <= channel && channel <= last; }
    auto operator<=>(const ChannelRange&) const = default;
};

/// A k7 trace as written: a JSON line, then CSV rows of how well one node heard another.
struct K7File {
    struct Row {
        Duration time{};                      ///< Since the earliest row.
        std::optional<std::size_t> sender;    ///< Absent for all of the receiver's neighbours.
        std::optional<std::size_t> receiver;  ///< Absent for all of the sender's neighbours.
        ChannelRange channels;
        std::optional<float> rssi_dbm;
        float delivery_ratio = 0;
    };

    /// The names that senders and receivers count. Those of the header's `node_count` are here even without a row.
    std::vector<std::string> nodes;
    std::vector<Row> rows;        ///< In time order, and not empty.
    bool health_reports = false;  ///< Its header says that it is made of SmartMesh's reports on neighbours.
};

/// Gzipped or not. Throws BadInput, with every mistake.
K7File read_k7(const std::filesystem::path& file);

}  // namespace punctual
