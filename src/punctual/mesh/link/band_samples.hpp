#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

namespace punctual::mesh {

/// A link's margin on channels that were picked blindly, so that their mean does not flatter it.
class BandSamples {
public:
    /// Nothing if the frame was lost.
    void add(std::optional<double> margin_db) {
        ++count_;
        mean_db_ += static_cast<float>((margin_db.value_or(lost_db) - mean_db_) / std::min(count_, longest_memory));
    }

    [[nodiscard]] std::uint32_t count() const { return count_; }
    [[nodiscard]] double mean_db() const { return mean_db_; }
    /// Whether it is seldom faded on any channel.
    [[nodiscard]] bool is_strong() const { return count_ >= enough / 4 && mean_db_ >= strong_db; }
    /// Whether it is faded on nearly all.
    [[nodiscard]] bool is_hopeless() const { return count_ >= enough / 2 && mean_db_ < hopeless_db; }
    [[nodiscard]] bool is_known() const { return count_ >= enough || is_strong() || is_hopeless(); }
    /// Whether more samples would tell little.
    [[nodiscard]] bool is_sure() const { return count_ >= longest_memory || is_strong(); }
    /// The most that the mean is likely to be.
    [[nodiscard]] double hoped_db() const { return mean_db_ + doubt_db / std::sqrt(count_); }

private:
    /// The usual margin of a frame that is too weak to be heard.
    static constexpr double lost_db = -3.5;
    static constexpr double doubt_db = 7;
    static constexpr double strong_db = 7;
    static constexpr double hopeless_db = -2.4;
    /// These give the mean to about 1.2 dB.
    static constexpr std::uint32_t enough = 12;
    static constexpr std::uint32_t longest_memory = 32;

    float mean_db_ = 0;
    std::uint32_t count_ = 0;
};

}  // namespace punctual::mesh
