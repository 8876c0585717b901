#pragma once

#include "punctual/mesh/old/graph/beacons.hpp"
#include "punctual/mesh/old/graph/channel_choice.hpp"
#include "punctual/mesh/old/graph/clock_corrections.hpp"
#include "punctual/mesh/old/graph/ear_check.hpp"
#include "punctual/mesh/old/graph/earshot.hpp"
#include "punctual/mesh/old/graph/jam_watch.hpp"
#include "punctual/mesh/old/graph/offers.hpp"
#include "punctual/mesh/old/graph/pleas.hpp"
#include "punctual/mesh/old/graph/probes.hpp"
#include "punctual/mesh/old/graph/standby.hpp"
#include "punctual/mesh/old/graph/stranding.hpp"
#include "punctual/mesh/old/graph/unrest.hpp"
#include "punctual/mesh/old/link/radios.hpp"

namespace punctual::mesh::old {

/// A frame that keeps the graph up: a beacon, one with only the time, an offer of routes, a probe or a survey's visit.
struct Chore {
    enum class Kind : std::uint8_t { beacon, time, offer, probe, visit };
    Kind kind = Kind::beacon;
    Channel channel = 0;
    Neighbour* to = nullptr;  ///< None for a beacon.
};

/// All that a node knows of the mesh around it, and the chores that keep that knowledge fresh.
///
/// A device first surveys the channels, then solicits beacons. Once it has a parent it listens a little longer, picks
/// its channel and announces itself. A gateway is the end of the graph while it serves.
class Topology {
public:
    /// `root_radios` is 0 for a device. It `plans` if it is part of a backbone.
    Topology(Instant now, const StationConfig& config, std::size_t root_radios, bool plans, Random& random,
             Offers::Summarise summarise_down);

    void set_serving(Instant now, bool serving);
    void set_own_flow(Instant now, FlowId flow, bool own);

    /// Learns from an authentic frame.
    void on_packet(Instant now, const Reception& reception, const Packet& packet, const FrameGuard::Opened& opened);
    /// A frame for this node could not be opened.
    void on_refused(Instant now) { beacons_.repeat(now); }
    /// One of this node's own flows is failing.
    void on_trouble() { unrest_.on_trouble(); }
    void on_try(Instant now, const Try& ended);
    void on_energy(Instant now, Channel channel, float dbm);
    /// While the way up is `crowded`, routine beacons come less often.
    void on_second(Instant now, bool crowded);

    [[nodiscard]] std::optional<Channel> to_survey() const { return is_root_ ? std::nullopt : choice_.to_survey(); }
    /// Once it has started, a device keeps an eye on its own channel, and surveys again if that is jammed.
    [[nodiscard]] Instant watch_due() const;
    [[nodiscard]] Channel to_watch() const { return choice_.to_survey_again().value_or(listening_.front()); }
    void on_watched(Instant now, Channel channel, float dbm);
    Channel any_channel() { return choice_.any(); }
    [[nodiscard]] Instant chore_due() const;
    /// Whether the next chore goes before messages.
    [[nodiscard]] bool chore_is_urgent(Instant now) const;
    /// Does what is due. If that takes a frame, fills `packet` but for its advert.
    std::optional<Chore> take_chore(Instant now, const Lifetime& lifetime, Packet& packet);

    /// One channel for each radio that listens.
    [[nodiscard]] const std::vector<Channel>& listening() const { return listening_; }
    [[nodiscard]] Address address() const { return self_; }
    [[nodiscard]] bool is_root() const { return is_root_; }
    /// The rank that others are told: none until the node is ready to relay.
    [[nodiscard]] Rank rank() const { return announced_ ? (is_root_ ? 0 : uplinks_.rank()) : no_rank; }
    /// What goes with that rank.
    [[nodiscard]] Pulse pulse(Instant now, const Lifetime& lifetime) const;
    Neighbours& neighbours() { return neighbours_; }
    /// Whether the parent's own channel is bad for this link, so that even a light load needs an appointment, which
    /// picks its own. `appointed` if it has one.
    [[nodiscard]] bool is_stranded(Instant now, const Neighbour& parent, bool appointed) const;
    /// The parent in the backbone has long answered no try by contention.
    void on_parent_silent(Instant now, const Neighbour& parent);
    /// Others may have to call it on any channel, and can't ask for that first.
    [[nodiscard]] Instant listens_out_until() const {
        return std::max(uplinks_.turnover().listens_out_until(), standby_.listens_out_until());
    }
    Uplinks& uplinks() { return uplinks_; }
    Downlinks& downlinks() { return downlinks_; }

private:
    void learn_from(Instant now, const Reception& reception, const Packet& packet, const FrameGuard::Opened& opened);
    void on_advert(Instant now, Address sender, const Advert& advert, bool whole);
    void learn_from(Instant now, Neighbour& neighbour, const Try& ended);
    void refresh(Instant now);
    void review_standby(Instant now);
    void on_solicit(Instant now, Address sender, const Packet& packet, double margin_db);
    void deny_death(Instant now, const Hello& hello);
    void return_home(Channel home);
    void check_earshot(Instant now);
    void tell_commanders_the_time(Instant now);
    void move_channel(Instant now);
    void move_to(Instant now, Channel channel);
    [[nodiscard]] Hello hello(Instant now, const Lifetime& lifetime) const;

    Address self_;
    bool is_root_;
    bool plans_;
    double sensitivity_dbm_;
    Random& random_;
    Neighbours neighbours_;
    Uplinks uplinks_;
    Downlinks downlinks_;
    Offers offers_;
    ChannelChoice choice_;
    Beacons beacons_;
    Probes probes_;
    Survey survey_;
    Standby standby_;
    EarCheck ear_check_;
    ClockCorrections corrections_;
    std::vector<Channel> listening_;
    std::optional<Channel> home_;  ///< Where an orphan listened before it began to try other channels.
    /// A hello to one neighbour, which is tried until it is acknowledged.
    struct Greeting {
        Address to{};
        Instant due = never;
        int tries = 0;
        bool under_way = false;
    } greeting_;
    bool settled_ = false;  ///< The channel is final.
    Instant settle_at_ = never;
    bool announced_ = false;
    Rank announced_rank_ = no_rank;
    GatewayName gateway_ = 0;             ///< The one that the rank led to at the last `refresh`.
    Instant attached_at_;                 ///< When the node last had a route, or started.
    Instant turned_at_ = Instant::min();  ///< When the last turnover that was announced began.
    Unrest unrest_;
    JamWatch jam_watch_;
    Stranding stranding_;
    Instant watched_at_;
    Pleas pleas_;
    Earshot earshot_;
    Instant ask_for_beacon_at_ = never;
    Instant may_deny_at_ = Instant::min();
    bool graph_changed_ = false;
    bool crowded_ = false;
};

}  // namespace punctual::mesh::old
