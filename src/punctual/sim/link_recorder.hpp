#pragma once

#include "punctual/record/rows.hpp"
#include "punctual/sim/gateway_node.hpp"
#include "punctual/wire/link_sweep.hpp"

namespace punctual::sim {

/// Writes down what the gateways would tell a client of their survey and plan. It asks them directly, since a message
/// on the simulated wire would make a recorded run differ from one that is not.
class LinkRecorder {
public:
    LinkRecorder(Agenda& agenda, std::vector<const GatewayNode*> gateways, RowSink& rows)
        : agenda_(agenda),
          gateways_(std::move(gateways)),
          sweep_([&agenda, &rows](const wire::NodeLinks& node) { rows.add_links(agenda.now(), node); }) {
        timer_.set(agenda.now());
    }

private:
    void sweep() {
        timer_.set(agenda_.now() + wire::LinkSweep::gap);
        for (bool more = !gateways_.empty(); more;) {
            const GatewayNode& node = *gateways_[sweep_.gateway(gateways_.size())];
            const auto page = node.running() ? node.gateway().links(node.now(), sweep_.request()) : wire::LinkPage{};
            more = sweep_.take(page, gateways_.size()) == wire::LinkSweep::Progress::more;
        }
    }

    Agenda& agenda_;
    std::vector<const GatewayNode*> gateways_;
    wire::LinkSweep sweep_;
    Timer timer_{agenda_, [this] { sweep(); }};
};

}  // namespace punctual::sim
