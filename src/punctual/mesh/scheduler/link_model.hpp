#pragma once

#include <array>
#include <boost/range/irange.hpp>
#include <cstdint>
#include <optional>

#include <span>
#include <vector>

#include "punctual/mesh/scheduler/scheduler.hpp"

// What a survey says of a task's radios: how strong each link is on each channel, and how often a try on it fails.
namespace punctual::mesh::scheduler {

/// A radio's place in a `LinkModel`. A node goes by the place of its first radio.
using RadioIndex = std::uint32_t;
/// A channel's number less 11.
using ChannelIndex = std::uint8_t;
using PerChannel = std::array<float, 16>;

inline constexpr Channel first_channel = 11;
/// How far under its full power a radio can send.
inline constexpr float deepest_power_cut_db = 25;

/// What the scheduler assumes of the air, since no survey tells it.
namespace usual {
/// The deviation of a link's strength over time.
inline constexpr float fading_db = 3;
/// Over the noise, for half of the frames to arrive. It includes 1 dB for choosing links that the survey overrates.
inline constexpr float decoding_db = 2.7F;
/// Over another frame, for half of the frames to arrive.
inline constexpr float capture_db = 4.5F;
inline constexpr float adjacent_channel_loss_db = 35;
inline constexpr float loss_between_gateway_radios_db = 70;
/// Ten times the path loss exponent.
inline constexpr float loss_per_decade_db = 35;
}  // namespace usual

/// Four values that the processor works on at once.
using Four [[gnu::vector_size(16)]] = float;
using FourInts [[gnu::vector_size(16)]] = int;

/// The standard normal distribution function, from a table.
class NormalCdf {
public:
    static const NormalCdf& shared();

    Four operator()(Four deviations) const {
        deviations = deviations < -reach ? -reach : deviations;
        deviations = deviations > reach ? reach : deviations;
        const FourInts places = __builtin_convertvector((deviations + reach) * steps, FourInts);
        return Four{table_[places[0]], table_[places[1]], table_[places[2]], table_[places[3]]};
    }

private:
    static constexpr float reach = 6;
    static constexpr float steps = 64;  ///< For each deviation.

    NormalCdf();

    std::array<float, static_cast<std::size_t>(2 * reach * steps) + 1> table_{};
};

inline float normal_cdf(float deviations) { return NormalCdf::shared()(Four{deviations})[0]; }
/// The share of tries that fail without a collision. The margin is as in `LinkModel::margins_db`.
float failure_at(float margin_db, float delivery);

/// The air between two radios. It is taken to be the same both ways, since a frame needs its acknowledgement.
struct Path {
    PerChannel signal_dbm{};  ///< At full power.
    float delivery = 1;
};

/// A link in figures that don't depend on the channels that it will get.
struct LinkQuality {
    /// Fitted to how often an appointment holds its readings up. It may exceed 1.
    float appointment_failure = 0;
    float window_failure = 0;  ///< Of one try, on the best few channels.
    /// The area in which it disturbs others at its planned power, where a link with 8 dB of margin has 1.
    float footprint = 0;
    float delivery = 1;
};

/// For shortest paths: 1 for a link that never fails.
inline double hop_length(const LinkQuality& quality) { return 1 + 20.0 * quality.appointment_failure; }

class LinkModel {
public:
    struct Neighbour {
        RadioIndex radio = 0;
        std::uint32_t path = 0;
    };
    struct Radio {
        RadioId id;
        std::optional<RadioGroup> gateway;
        RadioIndex node = 0;
        std::uint8_t node_radios = 1;
        bool heard_as_mixture = false;  ///< Neighbours hear its node's radios as one, and so a mixture of their paths.
        PerChannel noise_dbm{};
        std::vector<Neighbour> neighbours;  ///< In the order of `radio`.
    };

    /// A gateway uses no more radios than the band has channels.
    explicit LinkModel(const PlanningTask& task);

    [[nodiscard]] RadioIndex size() const { return static_cast<RadioIndex>(radios_.size()); }
    [[nodiscard]] auto all() const { return boost::irange(size()); }
    [[nodiscard]] auto radios_of(RadioIndex node) const {
        return boost::irange(node, node + radios_[node].node_radios);
    }
    const Radio& operator[](RadioIndex radio) const { return radios_[radio]; }
    [[nodiscard]] std::optional<RadioIndex> find(Address node) const;
    [[nodiscard]] std::span<const ChannelIndex> band() const { return band_; }
    [[nodiscard]] std::size_t paths() const { return paths_.size(); }

    [[nodiscard]] const Path& path(Neighbour neighbour) const { return paths_[neighbour.path]; }
    /// A silent one if the survey tells of none.
    [[nodiscard]] const Path& path(RadioIndex one, RadioIndex other) const;
    [[nodiscard]] const Path& silence() const { return paths_.front(); }

    /// For each channel, how much the signal at full power can fall before half of the tries fail.
    [[nodiscard]] PerChannel margins_db(RadioIndex one, RadioIndex other) const;
    /// For each channel, the share of tries that fail without a collision.
    [[nodiscard]] PerChannel failures(RadioIndex one, RadioIndex other) const;
    /// For each channel, how far under full power to send, in whole dB.
    [[nodiscard]] PerChannel power_cuts_db(RadioIndex one, RadioIndex other, Direction direction) const;
    /// None if the link is too weak to be anyone's way.
    [[nodiscard]] std::optional<LinkQuality> quality(RadioIndex one, RadioIndex other) const;

private:
    struct Hearing;

    void add_node(Address address, const PlannedGateway* gateway, float noise_dbm);
    void add_paths(std::span<const Hearing> of_one_pair);
    void connect(RadioIndex one, RadioIndex other, const Path& path);

    std::vector<ChannelIndex> band_;
    std::vector<Radio> radios_;  ///< In the order of their ids.
    std::vector<Path> paths_;
};

}  // namespace punctual::mesh::scheduler
