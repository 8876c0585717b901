#pragma once

#include <bit>
#include <span>
#include <vector>

#include "punctual/mesh/old/frame/packet.hpp"
#include "punctual/mesh/old/link/frame_guard.hpp"
#include "punctual/mesh/old/link/link_estimate.hpp"
#include "punctual/mesh/old/link/second_channel.hpp"

namespace punctual::mesh::old {

/// How badly a neighbour is needed for commands, besides what its rank is worth.
enum class Need : std::uint8_t { none, spare_way_down, second_way_down, best_way_down };

/// A radio that this node can send to. Each of a gateway's radios takes an entry of its own.
struct Neighbour {
    /// Of a survey.
    struct Visits {
        Instant until = Instant::min();
        Instant due = Instant::min();
        int failures = 0;
        bool depends = false;
    };

    /// How it is heard on this node's own channel.
    struct Word {
        Instant since;  ///< Its last frame there, or else when this node began to wait for one.
        Channel channel = 0;
        bool heard = false;
        std::uint8_t doubt = 0;  ///< Rises with each ask for a beacon, and falls with each frame.
    };

    Address address{};
    Channel channel = 0;
    Need need = Need::none;           ///< Until `way_down_until`.
    Advert advert;                    ///< Its way up.
    bool keeps_appointments = false;  ///< With this node, as its parent.
    bool is_unaware = false;          ///< Of this node's way out, which is far better than its own.
    /// Its last acknowledgement with a tag had a wrong one: it may have restarted, and be refusing our frames.
    bool doubted = false;
    bool stranger = false;  ///< It has no place in the table, so `link` is a guess and stays one.
    Instant heard_at;       ///< When `advert` was.
    LinkEstimate link;
    SecondVoice voice;
    Prospect prospect{.utilisation = 0.2F};
    Instant prospected_at = Instant::min();
    Instant parent_until = Instant::min();  ///< It is this node's parent in the backbone.
    std::optional<float> band_margin_db;    ///< What appointments with it have shown.
    Instant blamed_at;
    float blame = 0;  ///< What it has lately cost as a parent, on top of its price.
    WayOut way_out;
    int hellos = 0;                           ///< Sent to it alone, since this node's way out last changed.
    Instant way_out_until = Instant::min();   ///< It is this node's way out, or may become that.
    Instant presumed_until = Instant::min();  ///< Its gateway has died, and `advert` is made from its way out.
    Instant listens_out_until = Instant::min();
    Instant answered_at = Instant::min();  ///< On any channel.
    Visits visits;
    Word word;
    Lifetime lifetime;
    ChannelSet root_channels;
    FrameGuard::Taken taken;
    std::uint32_t hello_counter = 0;          ///< Of the last frame that brought a hello.
    float inward_margin_db = 0;               ///< Of its frames to this node, which decides the way down.
    Instant measured_at = Instant::min();     ///< When a frame without a hello last added to that.
    Instant took_from_at = Instant::min();    ///< When this node last had messages from it.
    Instant relays_until = Instant::min();    ///< It is probably away, passing on a command that it had from here.
    Instant commanded_at = Instant::min();    ///< When this node last had a command from it.
    Instant child_until = Instant::min();     ///< It sends up through this node.
    Instant way_down_until = Instant::min();  ///< It is among the best ways to some valve.

    /// Of its time, what it last said that appointments take.
    [[nodiscard]] double busy_share() const { return std::popcount(prospect.busy) / double{ticks_per_cycle}; }
};

/// The slow cost of a link, in ranks. Outages weigh heavily, so that the graph rests on solid links and weak ones
/// remain as short cuts.
double rank_cost(double outage);
/// The same, where even the weakest links must be told apart.
double unbounded_rank_cost(double outage);
double rank_cost(const LinkEstimate& link);
/// If its latest failures were the doing of a fault that is over.
double hoped_rank_through(const Neighbour& neighbour);

/// A bounded table. When it is full, the entry that is worth least makes room for one that is worth more.
///
/// A valve must not go unreached for want of a place. So one that is the only way to some valve stays on as a
/// stranger: the node knows how to address it, which is part of the route, but keeps no state of its link.
///
/// An entry's place may be given to another neighbour by `greet`, so keep no pointer across that.
class Neighbours {
public:
    explicit Neighbours(std::size_t capacity, std::size_t most_strangers = 0, double clock_ppm = 0)
        : capacity_(capacity), most_strangers_(most_strangers), most_drift_(2.01e-6 * clock_ppm) {}

    /// Takes in a packet that has a hello. False if that is older than one already seen. A sender that offers a
    /// better `way_out` has a claim to a place.
    bool greet(Instant now, Address sender, const Packet& packet, Instant built_at, double margin_db, Need need,
               bool way_out = false);

    /// Call this before `greet` for a hello that was sealed for this node's clock, and so is no old one. True if the
    /// sender is in another life than the known one, though its boot counter has not gone on: it is new hardware.
    bool on_fresh_hello(Address sender, const Packet& packet, Instant built_at);

    /// Takes in a packet that tells only the time.
    void on_time(Address sender, const Packet& packet, Instant built_at);

    /// Any other frame has come on this node's own channel.
    void on_heard(Instant now, Address sender, double margin_db);

    /// For an empty table.
    void resume(std::span<const Neighbour> entries) {
        entries = entries.first(std::min(entries.size(), capacity_));
        entries_.assign(entries.begin(), entries.end());
        for (Neighbour& neighbour : entries_) neighbour.lifetime.most_drift = most_drift_;
    }

    Neighbour* find(Address address, std::optional<Channel> channel = std::nullopt);
    /// Of the node's radios, the one that a try is likeliest to reach now.
    Neighbour* likeliest(Instant now, Address address);
    /// Call this once a second. A link that failed during a fault or a crowd is not chosen again, so it would keep its
    /// bad name. While the links in use do well, the others are taken to do nearly as well.
    void forgive_idle_links(Instant now);
    [[nodiscard]] bool full() const { return entries_.size() == capacity_; }
    /// Without the strangers.
    std::span<Neighbour> all() { return entries_; }

    template <class Action>
    void for_each(Address address, Action action) {
        for (std::vector<Neighbour>* list : {&entries_, &strangers_}) {
            for (Neighbour& neighbour : *list) {
                if (neighbour.address == address) action(neighbour);
            }
        }
    }

private:
    [[nodiscard]] Lifetime lifetime_in(const Hello& hello, Instant built_at) const {
        return {.epoch = hello.epoch, .began = built_at - hello.uptime, .told_at = built_at, .most_drift = most_drift_};
    }
    void admit(Instant now, const Neighbour& newcomer);
    void turn_away(Instant now, Neighbour neighbour);

    std::size_t capacity_;
    std::size_t most_strangers_;
    double most_drift_;
    std::vector<Neighbour> entries_;
    std::vector<Neighbour> strangers_;
};

}  // namespace punctual::mesh::old
