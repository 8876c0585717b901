#pragma once

#include <map>

#include "punctual/air/timing.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::time_spent {

/// One frame's time on the air, with the wait for its acknowledgement.
struct Try {
    RadioPlace sender;
    Address destination{};  ///< A device, or one radio of a gateway.
    Span air;
    bool is_acknowledged = false;
    std::vector<mesh::Message> messages;
};

/// Sees every try and every row of a simulated run whose plant was numbered by `load_plant`.
class Watcher : public sim::Tap, public RowSink {
public:
    explicit Watcher(const Plant& plant) : timing_(plant.radio) {}

    void on_transmit(TrueTime /*now*/, RadioPlace place, const Transmission& transmission) final {
        ordered_[{place.device, place.radio}] = {transmission.frame.destination, transmission.frame.body.size(), {}};
    }
    void on_hop(TrueTime /*now*/, RadioPlace place, Address /*to*/, const mesh::Message& message) final {
        ordered_[{place.device, place.radio}].messages.push_back(message);
    }
    void on_transmit_done(TrueTime now, RadioPlace place, TransmitResult& result) final {
        if (result.transmissions == 0) return;
        Order& order = ordered_[{place.device, place.radio}];
        const bool is_acknowledged = result.outcome == TransmitResult::Outcome::acknowledged;
        Duration air = timing_.on_air(mac_overhead_bytes + order.bytes);
        if (is_acknowledged) {
            const std::size_t body = result.ack_body.size();
            air += timing_.turnaround + timing_.on_air(body == 0 ? short_ack_bytes : mac_overhead_bytes + body);
        } else if (result.outcome == TransmitResult::Outcome::no_ack) {
            air += timing_.ack_wait;
        }
        on_try({place, order.destination, {now - air, now}, is_acknowledged, std::move(order.messages)});
    }

    void add(const MessageRow& /*row*/) override {}
    void add(const StatusRow& /*row*/) override {}
    void add(const PathRow& /*row*/) final {}
    void add(const StoredRow& /*row*/) final {}

protected:
    virtual void on_try(const Try& attempt) = 0;

private:
    struct Order {
        Address destination{};
        std::size_t bytes = 0;
        std::vector<mesh::Message> messages;
    };

    Timing timing_;
    std::map<std::pair<std::size_t, std::size_t>, Order> ordered_;  ///< By device and radio.
};

}  // namespace punctual::time_spent
