#pragma once

#include <boost/container/flat_set.hpp>

#include "punctual/mesh/link/hop_watch.hpp"
#include "punctual/mesh/old/forward/step.hpp"
#include "punctual/mesh/old/graph/topology.hpp"
#include "punctual/mesh/old/link/radios.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {

/// Whether any of these ways down is not failing at the moment.
bool has_open_way(Instant now, const Ways& ways);

/// Sends a node's commands on: each try goes where the router says, when both ends are free, with all others that can
/// go the same way. From a dead end a command goes back up.
class Descent {
public:
    Descent(Topology& topology, Radios& radios, HopWatch& watch, Router& router, Queue& queue)
        : topology_(topology),
          radios_(radios),
          watch_(watch),
          router_(router),
          ration_(router.ration()),
          queue_(queue) {}

    /// Tries to send the waiting command at this place in the queue. `advert` is this node's way up.
    Step send(Instant now, std::size_t place, const Advert& advert);
    /// Call this while the queue still has the try's commands.
    void on_try(Instant now, const Try& ended);
    /// But for the one through `avoid`.
    [[nodiscard]] Ways ways(Instant now, FlowId flow, Address avoid = broadcast) const;
    /// Such a command has no vigil, takes no appointment and holds no other up.
    [[nodiscard]] bool is_lesser(Instant now, const Message& command) const;

private:
    [[nodiscard]] std::optional<Radios::Chance> chance_for(Instant now, Channel channel, const Neighbour& to,
                                                           const Queued& item, Waived waived) const;
    /// With the wait for each, if this node gives up the `waived` appointments.
    [[nodiscard]] Ways timed_ways(Instant now, const Queued& item, Waived waived) const;
    [[nodiscard]] Outlook outlook(Instant now, const Ways& ways) const;
    const Way* choose(Instant now, const Queued& item, const Ways& ways);
    /// Whether appointments keep the command from the only way: the neighbour is alive, the cycle has hardly any room
    /// for a try, and more have failed than it has room for. Then it takes this node's appointments.
    [[nodiscard]] bool is_shut_out(Instant now, const Message& command, const Ways& ways) const;
    /// As far as this node can tell from the flows that it sends there.
    [[nodiscard]] bool keeps_vigils(const Neighbour& next) const;
    Step insist(Instant now, std::size_t place, const Advert& advert, const Way& way);
    Step transmit(Instant now, std::size_t first, const Neighbour& to, Channel channel, const Radios::Chance& chance,
                  Waived waived, Packet packet);
    Neighbour* way_back(Instant now, const Queued& item, const Ways& ways, bool shut_out);
    bool would_join(Instant now, const Queued& item, const Neighbour& to, Waived waived);
    void pack(Instant now, std::size_t first, const Neighbour& to, const Radios::Chance& chance, Waived waived,
              Packet& packet);

    Topology& topology_;
    Radios& radios_;
    HopWatch& watch_;
    Router& router_;
    const Ration* ration_;
    Queue& queue_;
    boost::container::flat_set<FlowId> lesser_;  ///< No vigil is kept for their commands.
};

}  // namespace punctual::mesh::old
