#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "punctual/controller/flow_table.hpp"

namespace punctual::control {

/// Gives the flows each list of checkpoints once, however many gateways have it.
///
/// A gateway offers its lists by their digests. A list that has not come is asked for from one gateway, and from the
/// next if that one fails. What a gateway says after an offer counts only once the lists have come, from anywhere. So
/// the controller knows as much at each step as if every gateway had sent every list.
class CheckpointReader {
public:
    CheckpointReader(Surroundings& around, FlowTable& flows) : around_(around), flows_(flows) {}

    void on_checkpoints(const wire::Checkpoints& list);
    void on_offer(GatewayLink& from, const wire::CheckpointsOffered& offer);
    void on_custody(GatewayLink& from, const wire::Custody& custody);
    /// Takes this step as soon as all that the gateway has offered so far has come, or never if its link goes first.
    void after_offers(GatewayLink& from, std::function<void(GatewayLink&)> step);
    /// Asks other gateways for what is overdue. Call it at each beat, and when a link has gone.
    void ask_again();

private:
    using Digest = wire::CheckpointDigest;

    /// A list that a gateway has offered and that has yet to come, with the steps that followed the offer.
    struct Awaited {
        std::optional<Digest> digest;  ///< None once it has come, or a later offer has taken its place.
        bool asked = false;            ///< Of this gateway.
        std::vector<std::function<void(GatewayLink&)>> steps;
    };
    struct Request {
        LinkId link{};
        Instant at;
    };

    /// Asks this gateway for those of its lists that no other is about to send.
    void ask(LinkId link, std::deque<Awaited>& awaited);
    void take_steps(GatewayLink& from);

    Surroundings& around_;
    FlowTable& flows_;
    std::map<LinkId, std::deque<Awaited>> awaited_;
    std::map<Digest, Request> requests_;  ///< The last for each list.
    std::set<Digest> taken_;
    std::deque<Digest> taken_in_order_;
};

}  // namespace punctual::control
