#include "punctual/client/link_watch.hpp"

#include "punctual/host/entropy.hpp"

namespace punctual::client {
namespace {

constexpr Duration patience = 1s;

}  // namespace

LinkWatch::LinkWatch(net::Loop& loop, ControllerClient& plant, wire::LinkSweep::OnNode on_node)
    : plant_(plant),
      sweep_(std::move(on_node), host::random_value<std::uint16_t>()),
      timer_(loop, [this] { awaiting_ ? take({}) : ask(); }) {
    timer_.set_after(0s);
}

void LinkWatch::ask() {
    const std::vector<GatewayStatus> gateways = plant_.gateways();
    gateways_ = gateways.size();
    awaiting_ = std::make_shared<LinkWatch*>(this);
    timer_.set_after(patience);
    const auto answer = [request = std::weak_ptr(awaiting_)](const wire::LinkPage& page) {
        if (const auto watch = request.lock()) (*watch)->take(page);
    };
    if (gateways.empty() || !plant_.ask_links(gateways[sweep_.gateway(gateways_)].gateway, sweep_.request(), answer))
        take({});
}

void LinkWatch::take(const wire::LinkPage& page) {
    using enum wire::LinkSweep::Progress;
    awaiting_.reset();
    const wire::LinkSweep::Progress progress = sweep_.take(page, gateways_);
    has_all_ = has_all_ || progress == complete;
    timer_.set_after(progress == more ? wire::LinkSweep::page_gap : wire::LinkSweep::gap);
}

}  // namespace punctual::client
