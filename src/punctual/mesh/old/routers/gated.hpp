#pragma once

#include "punctual/mesh/old/admission/gate.hpp"
#include "punctual/mesh/old/forward/holding.hpp"

namespace punctual::mesh::old {

/// What `punctual` and `contention` have in common: the order of the queue, admission, holding and the way down.
/// They differ in how readings go up.
class GatedRouter : public Router {
public:
    Ration* ration() final { return &ration_; }
    [[nodiscard]] Instant turn(Instant now, const Message& message) const final;
    [[nodiscard]] bool yields(const Message& message) const final { return gate_.yields(message); }
    void on_arrival(Instant now, const Message& message, bool own) override;
    void on_late(Late messages) final { gate_.on_late(messages); }
    void on_received(Instant now, Duration time) final { gate_.reserve().on_received(now, time); }
    void on_sent(Instant now, Duration time) override { gate_.on_sent(now, time); }
    void on_delivered(Instant now, const Message& command) final { gate_.on_message(now, command); }
    void on_wasted(Instant now, Duration time) override { gate_.on_wasted(now, time); }
    [[nodiscard]] bool must_listen(Instant now) const final { return gate_.reserve().is_hurried(now); }
    [[nodiscard]] bool is_crowded() const final { return gate_.is_crowded(); }
    [[nodiscard]] double needed_capacity() const final { return gate_.intake().needs(); }

    Instant hold_until(const Outlook& outlook) override;
    /// Only if the neighbour's bound, at `forwarding_q`, is within the time that the message has left.
    [[nodiscard]] bool fits(Instant now, const Way& way, const Message& message) const final;
    const Way* choose(const Outlook& outlook, const Queued& item) final;
    RouterState summarise(const Outlook& outlook) final;
    RouterState summarise_end(Instant now, std::size_t radios) final;
    PathReport assess(const Outlook& outlook, const FlowSpec& flow) final;

protected:
    Gate& gate() { return gate_; }

private:
    /// What a message needs from when this node lets it go.
    [[nodiscard]] virtual Duration time_needed(const Outlook& outlook) const = 0;
    /// The neighbour whose level is that of the path ahead.
    [[nodiscard]] virtual const Neighbour& leader(const Outlook& outlook) const { return *outlook.ways.front().next; }
    /// From `way`'s neighbour until the controller has the message.
    [[nodiscard]] virtual Duration bound_up(const Way& way, const Message& message) const = 0;
    /// All of the outlook's ways fit.
    virtual const Way* choose_up(const Outlook& outlook, const Queued& item) = 0;
    /// The gate adds the last byte, and the top bit of the first.
    virtual RouterState summarise_up(const Outlook& outlook) = 0;
    [[nodiscard]] virtual PathReport forecast_up(const Outlook& outlook, const FlowSpec& flow) const = 0;

    Holding holding_;
    Gate gate_;
    Ration ration_;
};

}  // namespace punctual::mesh::old
