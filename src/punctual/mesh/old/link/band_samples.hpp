#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <optional>

#include "punctual/mesh/old/frame/upkeep.hpp"

namespace punctual::mesh::old {

/// A link's margin on channels that were picked blindly, so that their mean does not flatter it.
class BandSamples {
public:
    /// Nothing if the frame was lost.
    void add(Channel channel, std::optional<double> margin_db) {
        const double sample_db = std::min(margin_db.value_or(lost_db), most_db);
        channels_.at(channel - first_channel) = static_cast<std::uint8_t>(
            std::lround(sample_db + channel_db(channel).value_or(sample_db)) - unsampled_half_db);
        ++count_;
        mean_db_ += static_cast<float>((margin_db.value_or(lost_db) - mean_db_) / std::min(count_, longest_memory));
    }

    [[nodiscard]] std::uint32_t count() const { return count_; }
    [[nodiscard]] double mean_db() const { return mean_db_; }
    [[nodiscard]] std::optional<double> channel_db(Channel channel) const {
        const int kept = channels_.at(channel - first_channel);
        return kept == 0 ? std::nullopt : std::optional((kept + unsampled_half_db) / 2.0);
    }
    /// Whether it is seldom faded on any channel. A weak link's first few may all be among its best.
    [[nodiscard]] bool is_strong() const {
        return count_ >= enough / 4 && mean_db_ >= std::max(strong_db, surely_strong_db + doubt());
    }
    /// Whether it is faded on nearly all.
    [[nodiscard]] bool is_hopeless() const { return count_ >= enough / 2 && mean_db_ < hopeless_db; }
    [[nodiscard]] bool is_known() const { return count_ >= enough || is_strong() || is_hopeless(); }
    /// Whether more samples would tell little.
    [[nodiscard]] bool is_sure() const { return count_ >= longest_memory || is_strong(); }
    /// The most that the mean is likely to be.
    [[nodiscard]] double hoped_db() const { return mean_db_ + doubt(); }

private:
    [[nodiscard]] double doubt() const { return doubt_db / std::sqrt(count_); }

    /// The usual margin of a frame that is too weak to be heard.
    static constexpr double lost_db = -3.5;
    static constexpr double doubt_db = 7;
    static constexpr double strong_db = 7;
    static constexpr double surely_strong_db = 5.5;
    /// A channel's margin is kept in halves of a dB above this, up to the most.
    static constexpr int unsampled_half_db = -40;
    static constexpr double most_db = 40;
    static constexpr double hopeless_db = -2.4;
    /// These give the mean to about 1.2 dB.
    static constexpr std::uint32_t enough = 12;
    static constexpr std::uint32_t longest_memory = 32;

    std::array<std::uint8_t, channel_count> channels_{};
    float mean_db_ = 0;
    std::uint32_t count_ = 0;
};

}  // namespace punctual::mesh::old
