#pragma once

#include <span>
#include <vector>

#include "punctual/mesh/join/join_frames.hpp"
#include "punctual/mesh/join/link_samples.hpp"

namespace punctual::mesh {

struct Neighbour {
    Address address{};
    Rank rank = no_rank;
    std::uint8_t outliers = 0;     ///< Its last beacons that were all far stronger than expected, or all far weaker.
    std::int16_t outliers_db = 0;  ///< The sum of their errors.
    Stamp stamp = 0;               ///< Of its last beacon.
    Rank cost = perfect_hop;       ///< Of the hop to it.
    std::optional<GatewayRadios> gateway;
    bool is_current = false;  ///< Heard in this epoch.
    bool has_plan = false;
    bool has_answered = false;  ///< A call of this node.
    bool is_unproven = false;   ///< It has displaced another in the survey, and may have had only a lucky beacon.
    std::uint8_t silences = 0;  ///< Frames in a row that it has not answered.
    std::uint16_t heard = 0;
    float mean_dbm = 0;
    Instant heard_at = Instant::min();
    Instant heard_well_at = Instant::min();  ///< Its last beacon that was strong enough for a frame.
    float trouble = 0;                       ///< Recent frames that did not get through to it. It fades.
    float queued = 0;                        ///< Its parcels, as it last told. This fades too.

    /// The mean, less what so few samples may have flattered it by.
    [[nodiscard]] float cautious_dbm() const;
    /// The rank that a way through it gives.
    [[nodiscard]] Rank way() const;
};

/// The neighbours that one radio has heard, up to the hardware's `neighbours`. A device keeps those through which a
/// gateway is cheapest, and a gateway the strongest.
class NeighbourTable {
public:
    NeighbourTable(const Hardware& hardware, bool at_gateway);

    void set_channels(const std::vector<Channel>& channels) { hardware_.channels = channels; }

    /// `is_due` marks the beacon of the round that was last begun, or one that was expected.
    /// True if it shows that the link's signal has taken a step, as behind a new obstacle. The figures then follow.
    bool on_beacon(const Reception& reception, const Beacon& beacon, bool is_due, bool is_answer);
    /// The neighbour is about to send a beacon, for which the radio listens.
    void expect(Address neighbour, Channel channel);
    /// The radio listens to all of a round of the survey.
    void begin_round(Channel channel);
    /// The node may have listened at the wrong times.
    void forget_misses();
    /// Forgets the ranks and the misses, and keeps the signals.
    void begin_epoch();

    /// Neighbours have no rank until their next beacons, unless their last ones had a later stamp.
    void forget_ranks_until(Stamp stamp);
    void on_rank(Address neighbour, Rank rank);
    void on_answer(Address neighbour);
    void on_silence(Address neighbour);

    [[nodiscard]] std::span<Neighbour> all() { return neighbours_; }
    [[nodiscard]] const Neighbour* find(Address address) const;
    Neighbour* find(Address address);
    /// The one with the cheapest way, if any has a way.
    [[nodiscard]] const Neighbour* best() const { return best_ ? &neighbours_[*best_] : nullptr; }
    [[nodiscard]] Rank rank() const { return best_ ? best()->way() : no_rank; }
    [[nodiscard]] std::size_t current() const;

    /// The tries that a frame to this one of `all` is expected to take.
    [[nodiscard]] float tries_on(const Neighbour& neighbour, Channel channel) const;
    /// The links of this epoch, with the most useful first. `collides` says whether beacons may have shared slots.
    [[nodiscard]] std::vector<HeardLink> links(const ByChannel<float>& noise_dbm, bool collides, Duration span) const;
    /// The median share that arrived on the links that are too strong to fade away.
    [[nodiscard]] float clear_share() const;
    /// Where the `most` useful neighbours have fewer than `wanted` samples.
    [[nodiscard]] std::vector<std::pair<const Neighbour*, Channel>> unsampled(std::size_t most,
                                                                              std::size_t wanted) const;

private:
    /// The places of this epoch's neighbours, with the most useful first.
    [[nodiscard]] std::vector<std::size_t> by_worth() const;
    /// Lower is better.
    [[nodiscard]] float worth(const Neighbour& neighbour) const;
    [[nodiscard]] float tries_at(float dbm) const;
    [[nodiscard]] float expected_dbm(std::size_t place, Channel channel) const;
    /// Takes a beacon's error, which is zero unless it is an outlier. True if the link's figures have been moved.
    bool follow_step(std::size_t place, int error_db);
    [[nodiscard]] float signal_in(float rssi_dbm) const;
    /// Null if it is worth less than all that the table has.
    Neighbour* admit(const Neighbour& newcomer);
    void find_best();

    Hardware hardware_;
    bool at_gateway_;
    std::vector<Neighbour> neighbours_;
    std::vector<LinkSamples> samples_;  ///< One for each neighbour.
    std::optional<std::size_t> best_;
};

}  // namespace punctual::mesh
